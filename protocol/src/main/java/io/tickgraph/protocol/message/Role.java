package io.tickgraph.protocol.message;

/** What a worker does with its replica of a shard. */
public enum Role {
    /** Stores the checkpoint and the log while another member is absent, and need not fetch the graph file. */
    SUBSTITUTE,
    /** Stores the checkpoint, the log and the graph file. */
    STORAGE,
    /** Also replays the log for a short time, to verify it. */
    AUDITOR,
    /** Also replays the log in idle time, ready to become the standby or the primary. */
    RESERVE,
    /** Also replays the log continuously, ready to become the primary. */
    STANDBY,
    /** Also replays the log urgently, because it is about to become the primary. */
    SUCCESSOR,
    /** Executes released ticks, and is the source of the log. */
    PRIMARY;

    public boolean hasExecutor() {
        return this != SUBSTITUTE && this != STORAGE;
    }
}
