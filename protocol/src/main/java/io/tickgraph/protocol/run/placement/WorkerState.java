package io.tickgraph.protocol.run.placement;

import io.tickgraph.protocol.message.ExecutorLimits;
import io.tickgraph.protocol.run.health.WorkerHealth;
import java.util.Map;

/**
 * One worker in a {@link ClusterView}.
 *
 * @param rack workers without a label count as one rack
 * @param isInPool whether the run spreads its shards over this worker. Others are used only when those do not suffice.
 * @param placementVersion the placement that the worker had when it reported {@code replicas}
 * @param replicas by shard, whether the worker is a member or not
 */
public record WorkerState(
        String name,
        String machine,
        String rack,
        boolean isInPool,
        WorkerHealth health,
        Resources resources,
        int placementVersion,
        Map<Integer, ReplicaState> replicas) {

    /**
     * What this run may use, after the use and the reservations of other runs.
     *
     * @param machineMemoryBytes the memory that the run's workers on the machine share
     * @param isWritable false during a storage error
     * @param isMemoryAwaited whether a primary of another run may need the memory of optional executors on this machine
     */
    public record Resources(
            int coreCount,
            long memoryBytes,
            long machineMemoryBytes,
            long heapBytes,
            long freeDiskBytes,
            boolean isWritable,
            boolean isMemoryAwaited,
            ExecutorLimits executorLimits) {
        public Resources(
                int coreCount,
                long memoryBytes,
                long machineMemoryBytes,
                long heapBytes,
                long freeDiskBytes,
                boolean isWritable) {
            this(
                    coreCount,
                    memoryBytes,
                    machineMemoryBytes,
                    heapBytes,
                    freeDiskBytes,
                    isWritable,
                    false,
                    ExecutorLimits.UNLIMITED);
        }
    }

    /**
     * One replica. {@code Report.ReplicaStatus} describes the components.
     *
     * @param durableTick {@link #NO_TICK} unless the run's history confirms the durable position
     * @param executorTick {@link #NO_TICK} without an executor
     */
    public record ReplicaState(
            int lastTick,
            int durableTick,
            int checkpointTick,
            int loadedTick,
            int executorTick,
            boolean hasInputs,
            boolean lacksMemory) {
        public static final int NO_TICK = Integer.MIN_VALUE;
        private static final ReplicaState EMPTY = new ReplicaState(-1, NO_TICK, -1, NO_TICK, NO_TICK, false, false);

        public boolean hasExecutor() {
            return executorTick != NO_TICK;
        }
    }

    /** Returns an empty replica if the worker has reported none. */
    public ReplicaState getReplica(int shard) {
        return replicas.getOrDefault(shard, ReplicaState.EMPTY);
    }
}
