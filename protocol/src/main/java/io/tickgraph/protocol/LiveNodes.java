package io.tickgraph.protocol;

import java.util.List;

/** A coordinator's view of the processes whose heartbeats it receives. Lists are sorted by name. */
public interface LiveNodes {
    List<NodeIdentity> getWorkers();

    /** Returns the live coordinators, including this one. */
    List<NodeIdentity> getCoordinators();

    /** Returns the workers that are being emptied: they may serve data, but are given none and count as no copy. */
    default List<String> getDrainedNames() {
        return List.of();
    }
}
