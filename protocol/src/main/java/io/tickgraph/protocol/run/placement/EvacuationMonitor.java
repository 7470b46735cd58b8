package io.tickgraph.protocol.run.placement;

import java.util.List;

/** Detects primaries that cannot leave an avoided worker for lack of memory, which the standbys of other runs may hold. */
public final class EvacuationMonitor {
    private boolean awaitsMemory;

    /** Stays true until the evacuation has ended, or those standbys would return before the successors have loaded. */
    public boolean awaitsMemory(ClusterView view, Placement placement) {
        List<ShardAssignment> evacuees = placement.shards().stream()
                .filter(assignment -> assignment
                        .findPrimary()
                        .filter(primary -> view.getHealth(primary).isAvoided())
                        .isPresent())
                .toList();
        awaitsMemory = !evacuees.isEmpty() && (awaitsMemory || lacksMemory(view, placement, evacuees));
        return awaitsMemory;
    }

    private static boolean lacksMemory(ClusterView view, Placement placement, List<ShardAssignment> evacuees) {
        var occupancy = new Occupancy(view, placement);
        return evacuees.stream().map(ShardAssignment::shard).anyMatch(shard -> {
            List<WorkerState> targets = view.getWorkers().stream()
                    .filter(worker -> worker.health().isHealthy() && occupancy.canStoreReplica(worker, shard))
                    .toList();
            return !targets.isEmpty()
                    && targets.stream().noneMatch(worker -> occupancy.hasMemoryForEvacuation(worker, shard));
        });
    }
}
