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
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides whether the standbys of other runs have the memory that a run lacks. A standby that yields in vain verifies no tick. */
public final class StandbyMemory {
    private StandbyMemory() {}

    /** The memory that the primaries leave on one machine, and on the largest worker there. */
    private record FreeMemory(long machineBytes, long workerBytes, long primaryBytes) {}

    /**
     * Returns the machines of {@code workers} that could hold a shard of {@code run} beside the primaries of the other runs.
     * Returns none if together they cannot hold the run, however it is placed.
     */
    public static Set<String> findUsableMachines(ClusterState state, RunRecord run, Collection<WorkerView> workers) {
        Map<String, FreeMemory> memoryByMachine =
                mapFreeMemory(workers, sumPrimaries(state, other -> other.id() != run.id()));
        LongSummaryStatistics shardBytes =
                Arrays.stream(run.getSpec().memoryBytes()).summaryStatistics();
        boolean mayFit =
                memoryByMachine.values().stream().anyMatch(memory -> memory.workerBytes() >= shardBytes.getMax())
                        && ClusterCapacity.hasExecutorCapacity(
                                run.getSpec(), memoryByMachine.values().stream().mapToLong(FreeMemory::machineBytes));
        return memoryByMachine.entrySet().stream()
                .filter(entry -> mayFit && entry.getValue().workerBytes() >= shardBytes.getMin())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /**
     * Returns the machines of the executing runs that prefer standbys, if one of them cannot hold a standby beside each primary
     * of all runs. A run that its user has paused leaves them the memory of its own standbys.
     */
    public static Set<String> findContendedMachines(ClusterState state, Collection<WorkerView> workers) {
        Set<String> names = state.getLiveRuns().stream()
                .filter(run -> run.lifecycle().getState() == RunState.RUNNING
                        && run.getSpec().getPolicy().allowsDeferral())
                .flatMap(run -> run.activity().workerNames().stream())
                .collect(Collectors.toSet());
        List<WorkerView> usedWorkers = workers.stream()
                .filter(worker -> names.contains(worker.identity().name()))
                .toList();
        Set<String> machines =
                usedWorkers.stream().map(worker -> worker.identity().machine()).collect(Collectors.toSet());
        Map<String, Long> primaryBytesByWorker = sumPrimaries(state, _ -> true);
        boolean hasFullWorker = usedWorkers.stream()
                .anyMatch(worker ->
                        2 * primaryBytesByWorker.getOrDefault(worker.identity().name(), 0L)
                                > worker.capacity().memoryLimitBytes());
        boolean hasFullMachine = mapFreeMemory(workers, primaryBytesByWorker).entrySet().stream()
                .anyMatch(entry -> machines.contains(entry.getKey())
                        && entry.getValue().primaryBytes() > entry.getValue().machineBytes());
        return hasFullWorker || hasFullMachine ? machines : Set.of();
    }

    private static Map<String, FreeMemory> mapFreeMemory(
            Collection<WorkerView> workers, Map<String, Long> primaryBytesByWorker) {
        return workers.stream()
                .collect(Collectors.groupingBy(
                        worker -> worker.identity().machine(),
                        Collectors.collectingAndThen(
                                Collectors.toList(), siblings -> computeFreeMemory(siblings, primaryBytesByWorker))));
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
        return new FreeMemory(machineBytes, Math.min(machineBytes, maxWorkerBytes), primaryBytes);
    }
}
