package io.tickgraph.engine;

/** The run-wide state of a model exceeds what a coordinator may hold. The run fails, and no tick is suspect. */
public final class GlobalsLimitException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public GlobalsLimitException(String message) {
        super(message);
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }
}
