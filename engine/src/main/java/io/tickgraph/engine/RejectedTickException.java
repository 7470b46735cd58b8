package io.tickgraph.engine;

/** An executor has refused a tick that does not follow from its state, and is unchanged. */
public final class RejectedTickException extends IllegalArgumentException {
    private static final long serialVersionUID = 1L;

    public RejectedTickException(String message) {
        super(message);
    }
}
