package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;

/** The storage of a {@link TargetCache}: targets in no particular order, each owned by its source. */
sealed interface CachedTargets permits ChunkedTargets, FlatTargets {
    /**
     * Removes the targets of the sources outside {@code senders}, adds those of the ascending {@code addedSources}, and
     * delivers one signal to each target. Returns the number of signals. May modify {@code addedSources}.
     */
    long deliverSignals(IndexSet senders, IndexList addedSources, Inbox inbox, Workspace workspace);

    /** Removes all targets and frees their memory. */
    void clear();
}
