package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides whether the standbys of other runs have the memory that a run lacks. A standby that yields in vain verifies no tick. */
public final class StandbyMemory {
    private StandbyMemory() {}

    /** The memory that a run could have on one machine, and on the largest worker there. */
    private record FreeMemory(long machineBytes, long workerBytes) {}

    /** Returns false if {@code workers} cannot hold {@code run} beside the primaries of the other runs, however it is placed. */
    public static boolean mayEndShortage(ClusterState state, RunRecord run, Collection<WorkerView> workers) {
        Map<String, Long> primaryBytesByWorker = sumPrimaries(state, other -> other.id() != run.id());
        List<FreeMemory> machines =
                workers.stream()
                        .collect(Collectors.groupingBy(
                                worker -> worker.identity().machine()))
                        .values()
                        .stream()
                        .map(siblings -> computeFreeMemory(siblings, primaryBytesByWorker))
                        .toList();
        long largestShardBytes =
                Arrays.stream(run.getSpec().memoryBytes()).max().orElse(0);
        return machines.stream().anyMatch(machine -> machine.workerBytes() >= largestShardBytes)
                && ClusterCapacity.hasExecutorCapacity(
                        run.getSpec(), machines.stream().mapToLong(FreeMemory::machineBytes));
    }

    /**
     * Returns the workers of the executing runs that prefer standbys, if one of them cannot hold a standby beside each primary
     * of all runs. A run that its user has paused leaves them the memory of its own standbys.
     */
    public static Set<String> findContendedWorkers(ClusterState state, Collection<WorkerView> workers) {
        Set<String> names = state.getLiveRuns().stream()
                .filter(run -> run.lifecycle().getState() == RunState.RUNNING
                        && run.getSpec().prefersStandbys())
                .flatMap(run -> run.activity().workerNames().stream())
                .collect(Collectors.toSet());
        Map<String, Long> primaryBytesByWorker = sumPrimaries(state, _ -> true);
        boolean isContended = workers.stream()
                .filter(worker -> names.contains(worker.identity().name()))
                .anyMatch(worker ->
                        2 * primaryBytesByWorker.getOrDefault(worker.identity().name(), 0L)
                                > Math.min(
                                        worker.capacity().memoryLimitBytes(),
                                        worker.capacity().machineMemoryBytes()));
        return isContended ? names : Set.of();
    }

    private static Map<String, Long> sumPrimaries(ClusterState state, Predicate<RunRecord> isCounted) {
        var bytesByWorker = new HashMap<String, Long>();
        for (RunRecord other : state.getLiveRuns()) {
            if (isCounted.test(other) && other.lifecycle().isActive()) {
                List<Activity.ShardLayout> shards = other.activity().shards();
                for (int shard = 0; shard < shards.size(); shard++) {
                    bytesByWorker.merge(
                            shards.get(shard).worker(), other.getSpec().memoryBytes()[shard], Long::sum);
                }
            }
        }
        return bytesByWorker;
    }

    private static FreeMemory computeFreeMemory(List<WorkerView> siblings, Map<String, Long> primaryBytesByWorker) {
        long machineLimitBytes = 0;
        long primaryBytes = 0;
        long freeBytes = 0;
        long maxWorkerBytes = 0;
        for (WorkerView worker : siblings) {
            WorkerCapacity capacity = worker.capacity();
            long workerPrimaryBytes =
                    primaryBytesByWorker.getOrDefault(worker.identity().name(), 0L);
            long workerBytes = Math.max(0, capacity.memoryLimitBytes() - workerPrimaryBytes);
            machineLimitBytes = Math.max(machineLimitBytes, capacity.machineMemoryBytes());
            primaryBytes += workerPrimaryBytes;
            freeBytes += workerBytes;
            maxWorkerBytes = Math.max(maxWorkerBytes, workerBytes);
        }
        long machineBytes = Math.min(freeBytes, machineLimitBytes - primaryBytes);
        return new FreeMemory(machineBytes, Math.min(machineBytes, maxWorkerBytes));
    }
}
