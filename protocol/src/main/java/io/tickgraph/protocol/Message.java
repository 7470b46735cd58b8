package io.tickgraph.protocol;

/** A record that one process sends to another. Neither side modifies it, or its arrays, after it is sent. */
public interface Message {
    long NO_RUN_ID = 0;

    /** Runs share a process's link equally for all classes except {@code TICK}. */
    default long getRunId() {
        return NO_RUN_ID;
    }

    /** Returns the traffic class. A message may overtake its run's messages of a later class, but not of its own. */
    default Priority getPriority() {
        return Priority.TICK;
    }

    /** Traffic classes, most urgent first. */
    enum Priority {
        /** Control messages, on whose delay failure detection depends. */
        TICK,
        /** Signal batches. */
        BATCH,
        /** Log replication. */
        LOG,
        /** Checkpoints and blobs. */
        BULK
    }
}
