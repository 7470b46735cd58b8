package io.tickgraph.engine;

import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The process that held an executor has ended, or this machine cannot provide one. This casts no doubt on any earlier result. */
public final class ExecutorLostException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final Kind kind;
    private final transient @Nullable Origin origin;

    /** What follows from a loss. */
    public enum Kind {
        /** The program creates the next executor in a new process. */
        TRANSIENT,
        /** The run must fail. */
        RECURRENT,
        /** This machine cannot start, reach or restore the executor, whatever the model does. Another machine may be able to. */
        LOCAL
    }

    /** The call that ended the process, which may be another executor's. */
    public record Origin(int shard, int tick) {}

    public ExecutorLostException(String message, Kind kind) {
        this(message, kind, null);
    }

    public ExecutorLostException(String message, Kind kind, @Nullable Origin origin) {
        super(message);
        this.origin = origin;
        this.kind = kind;
    }

    public Optional<Origin> findOrigin() {
        return Optional.ofNullable(origin);
    }

    /** Returns whether the run must fail. Otherwise, the program creates the next executor in a new process. */
    public boolean isRecurrent() {
        return kind == Kind.RECURRENT;
    }

    public boolean isLocal() {
        return kind == Kind.LOCAL;
    }
}
