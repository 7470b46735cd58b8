package io.tickgraph.engine;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The process that held an executor has ended. This casts no doubt on any earlier result. */
public final class ExecutorLostException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final boolean isRecurrent;
    private final transient @Nullable Origin origin;

    /** The call that ended the process, which may be another executor's. */
    public record Origin(int shard, int tick) {}

    public ExecutorLostException(String message, boolean isRecurrent) {
        this(message, isRecurrent, null);
    }

    public ExecutorLostException(String message, boolean isRecurrent, @Nullable Origin origin) {
        super(message);
        this.origin = origin;
        this.isRecurrent = isRecurrent;
    }

    public Optional<Origin> findOrigin() {
        return Optional.ofNullable(origin);
    }

    /** Returns whether the run must fail. Otherwise, the program creates the next executor in a new process. */
    public boolean isRecurrent() {
        return isRecurrent;
    }
}
