package io.tickgraph.protocol;

import java.util.List;

/** A coordinator's view of the processes whose heartbeats it receives. Lists are sorted by name. */
public interface LiveNodes {
    List<NodeIdentity> getWorkers();

    /** Returns the live coordinators, including this one. */
    List<NodeIdentity> getCoordinators();

    /** Returns whether a live worker is being emptied: it may serve data, but is given none and counts as no copy. */
    default boolean isDrained(String workerName) {
        return false;
    }
}
