package io.tickgraph.protocol.message;

/** What a worker does with its replica of a shard. */
public enum Role {
    /** Stores the checkpoint and the log. */
    STORAGE,
    /** Also replays the log for a short time, to verify it. */
    AUDITOR,
    /** Also replays the log continuously, ready to become the primary. */
    STANDBY,
    /** Executes released ticks, and is the source of the log. */
    PRIMARY;

    public boolean hasExecutor() {
        return this != STORAGE;
    }
}
