package io.tickgraph.engine;

/** A capture was aborted, because its old values exceeded {@link ShardExecutor#limitCaptureBytes}. The executor is intact. */
public final class CaptureLimitException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public CaptureLimitException(String message) {
        super(message);
    }
}
