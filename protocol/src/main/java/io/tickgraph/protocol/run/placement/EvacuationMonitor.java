package io.tickgraph.protocol.run.placement;

import java.util.List;

/** Detects primaries that cannot leave an avoided worker, because the polled workers lack the memory or the disk. */
public final class EvacuationMonitor {
    /** In this many maintenance intervals, the run polls further workers. An idle one costs other runs no standby. */
    private static final int SEARCH_INTERVAL_COUNT = 4;

    private boolean awaitsMemory;
    private boolean lacksMemory;
    private long shortageStartNanos;

    /** Returns whether a primary on an avoided worker has no successor after a plan that has tried to give it one. */
    public static boolean lacksTarget(ClusterView view, Placement placement) {
        return listEvacuees(view, placement).stream()
                .anyMatch(assignment ->
                        SuccessionRule.findSuccessor(view, assignment).isEmpty());
    }

    /**
     * Returns whether the standbys of other runs should yield. That stays true until the evacuation has ended, or they would
     * return before the successors have loaded.
     */
    public boolean awaitsMemory(ClusterView view, Placement placement) {
        List<ShardAssignment> evacuees = listEvacuees(view, placement);
        shortageStartNanos = lacksMemory ? shortageStartNanos : view.nowNanos();
        lacksMemory = !evacuees.isEmpty() && hasShardWithoutMemory(view, placement, evacuees);
        boolean hasSearched = view.nowNanos() - shortageStartNanos
                >= SEARCH_INTERVAL_COUNT * view.timing().maintenanceIntervalNanos();
        awaitsMemory = !evacuees.isEmpty() && (awaitsMemory || (lacksMemory && hasSearched));
        return awaitsMemory;
    }

    static List<ShardAssignment> listEvacuees(ClusterView view, Placement placement) {
        return placement.shards().stream()
                .filter(assignment -> assignment
                        .findPrimary()
                        .filter(primary -> view.getHealth(primary).isAvoided())
                        .isPresent())
                .toList();
    }

    private static boolean hasShardWithoutMemory(
            ClusterView view, Placement placement, List<ShardAssignment> evacuees) {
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
