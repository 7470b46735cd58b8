package io.tickgraph.engine;

/** The process that held an executor has ended. This casts no doubt on any earlier result. */
public final class ExecutorLostException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final boolean isRecurrent;

    public ExecutorLostException(String message, boolean isRecurrent) {
        super(message);
        this.isRecurrent = isRecurrent;
    }

    /** Returns whether the run must fail. Otherwise, the program creates the next executor in a new process. */
    public boolean isRecurrent() {
        return isRecurrent;
    }
}
