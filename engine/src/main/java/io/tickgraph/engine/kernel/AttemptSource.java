package io.tickgraph.engine.kernel;

import io.tickgraph.engine.memory.IndexSet;

/** The pending attempts of one shard, in the form that its program's hazards need. */
interface AttemptSource {
    /** Adds the attempts of the segments that contain {@code tick}, from that tick. */
    void scheduleAttempts(Windows windows, int count, int tick);

    void cancelAttempts(IndexSet senders);

    /** Sends the attempts of {@code tick}. */
    void sendAttempts(int tick);

    /** See {@link RecordCalendar#findNextTick}. */
    int findNextTick(int lastTick);

    /** Returns the memory that the pending attempts use. */
    long getSizeBytes();
}
