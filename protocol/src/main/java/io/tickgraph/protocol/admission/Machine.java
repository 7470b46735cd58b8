package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.WorkerCapacity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.RunRecord;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The resources that the usable workers of one machine share.
 *
 * @param workerName the worker with the highest memory limit, which is {@code workerMemoryBytes}
 * @param killedRunIds the runs whose child processes the kernel has killed beside other runs
 */
record Machine(
        String workerName,
        Set<String> workerNames,
        int slotCount,
        long memoryBytes,
        long workerMemoryBytes,
        long freeDiskBytes,
        Map<Long, Long> diskBytesByRun,
        Map<Long, Long> memoryBytesByRun,
        Set<Long> killedRunIds,
        boolean hasWorkingDisk) {
    /** A few runs fill each other's barrier waits; more only delay the first results. */
    private static final int MIN_SLOT_COUNT = 4;

    static List<Machine> listMachines(List<WorkerView> workers) {
        return workers.stream()
                .collect(
                        Collectors.groupingBy(worker -> worker.identity().machine(), TreeMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(Machine::createMachine)
                .toList();
    }

    long getDiskBytes(RunRecord run) {
        return diskBytesByRun.getOrDefault(run.id(), 0L);
    }

    long getMemoryBytesOfOtherRuns(RunRecord run) {
        return memoryBytesByRun.values().stream().mapToLong(Long::longValue).sum()
                - memoryBytesByRun.getOrDefault(run.id(), 0L);
    }

    /** Returns the disk that would be free if no run were in progress. */
    long getDiskCapacityBytes() {
        return freeDiskBytes
                + diskBytesByRun.values().stream().mapToLong(Long::longValue).sum();
    }

    private static Machine createMachine(List<WorkerView> workers) {
        WorkerView largest = Collections.max(
                workers, Comparator.comparingLong(worker -> worker.capacity().memoryLimitBytes()));
        List<WorkerCapacity> capacities =
                workers.stream().map(WorkerView::capacity).toList();
        return new Machine(
                largest.identity().name(),
                workers.stream().map(worker -> worker.identity().name()).collect(Collectors.toSet()),
                Math.max(MIN_SLOT_COUNT, largest.capacity().coreCount()),
                Math.min(
                        largest.capacity().machineMemoryBytes(),
                        capacities.stream()
                                .mapToLong(WorkerCapacity::memoryLimitBytes)
                                .sum()),
                largest.capacity().memoryLimitBytes(),
                capacities.stream()
                        .mapToLong(WorkerCapacity::freeDiskBytes)
                        .max()
                        .orElseThrow(),
                sumByRun(capacities, WorkerCapacity.RunUsage::diskBytes),
                sumByRun(capacities, WorkerCapacity.RunUsage::memoryBytes),
                capacities.stream()
                        .filter(capacity -> capacity.processLimitBytes() == 0)
                        .flatMap(capacity -> capacity.runs().stream())
                        .filter(usage -> usage.processBytes() > 0)
                        .map(WorkerCapacity.RunUsage::runId)
                        .collect(Collectors.toSet()),
                capacities.stream().anyMatch(capacity -> !capacity.hasDiskFault()));
    }

    private static Map<Long, Long> sumByRun(
            List<WorkerCapacity> capacities, Function<WorkerCapacity.RunUsage, Long> sizeBytes) {
        return capacities.stream()
                .flatMap(capacity -> capacity.runs().stream())
                .collect(Collectors.toMap(WorkerCapacity.RunUsage::runId, sizeBytes, Long::sum));
    }
}
