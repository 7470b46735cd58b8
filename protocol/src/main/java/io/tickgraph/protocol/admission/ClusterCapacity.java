package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Submission;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/** The usable machines, and what a run needs of them regardless of other runs. Immutable. */
final class ClusterCapacity {
    /** The JVM in which a worker executes a model jar. */
    static final long JAR_PROCESS_BYTES = 256L << 20;

    /** Logs stay shorter on nearly full disks, so an estimate alone must not exclude all other runs. */
    private static final double MAX_ESTIMATED_DISK_FRACTION = 0.6;

    /** After this many ticks a run has shown its traffic, and its use limits its reservation. */
    private static final int MEASURED_TICK_COUNT = 64;

    /** Logs overshoot their limits while checkpoints are paced. */
    private static final double DISK_SLACK_FACTOR = 1.25;

    /** A machine with less disk is not expected to hold a replica. */
    private static final long MIN_USABLE_DISK_BYTES = 1 << 20;

    private static final long MIN_LIMITED_OUTPUT_BYTES = 64L << 20;
    private static final int MAX_OUTPUT_TO_FREE_DISK_RATIO = 4;

    final List<Machine> machines;
    final long memoryBytes;
    final long diskBytes;
    final int slotCount;
    final ProcessMemory processes;

    private final long[] sortedDiskBytes;
    private final int diskMachineCount;
    private final Map<String, Integer> machineIndexesByWorker = new HashMap<>();

    ClusterCapacity(List<WorkerView> usableWorkers) {
        machines = Machine.listMachines(usableWorkers);
        processes = new ProcessMemory(usableWorkers);
        memoryBytes = machines.stream().mapToLong(Machine::memoryBytes).sum();
        sortedDiskBytes = machines.stream()
                .mapToLong(Machine::getDiskCapacityBytes)
                .sorted()
                .toArray();
        diskBytes = Arrays.stream(sortedDiskBytes).sum();
        slotCount = machines.stream().mapToInt(Machine::slotCount).sum();
        diskMachineCount = (int) machines.stream()
                .filter(machine -> machine.getDiskCapacityBytes() >= MIN_USABLE_DISK_BYTES)
                .count();
        for (int index = 0; index < machines.size(); index++) {
            for (String workerName : machines.get(index).workerNames()) {
                machineIndexesByWorker.put(workerName, index);
            }
        }
    }

    /** Returns -1 if the worker is not usable. */
    int getMachineIndex(String workerName) {
        return machineIndexesByWorker.getOrDefault(workerName, -1);
    }

    int[] getMachineIndexes(List<String> workerNames) {
        return workerNames.stream()
                .mapToInt(this::getMachineIndex)
                .filter(index -> index >= 0)
                .toArray();
    }

    int getCopyCount(RunRecord run) {
        Submission submission = run.submission();
        return Math.clamp(diskMachineCount, submission.getRequiredCopyCount(), submission.replicaCount());
    }

    long getMemoryDemand(RunRecord run, int machineCount) {
        long executorBytes = run.getSpec().getRequiredMemoryBytes();
        long processBytes = run.getSpec().modelJar().isPresent() ? JAR_PROCESS_BYTES * machineCount : 0;
        return Math.max(executorBytes, Math.min(executorBytes + processBytes, memoryBytes));
    }

    /** Returns the disk to reserve for one copy of the run's checkpoints and logs. */
    long getDiskDemand(RunRecord run) {
        long limitBytes = (long) (MAX_ESTIMATED_DISK_FRACTION * computeDiskBytesPerCopy(run));
        if (run.activity().timings().tickCount() >= MEASURED_TICK_COUNT
                && run.lifecycle().suspension() != Lifecycle.Suspension.REPLICAS) {
            // The final snapshot, and room for the files to double.
            limitBytes = Math.min(
                    limitBytes,
                    run.getSpec().sumStateBytes()
                            + 2 * Math.max(run.getSpec().sumStateBytes(), measureDiskBytes(run) / getCopyCount(run)));
        }
        return Math.max(
                Math.max(
                        run.submission().admission().minDiskBytes(),
                        run.getSpec().sumStateBytes()),
                Math.min((long) (DISK_SLACK_FACTOR * estimateDiskBytes(run)), limitBytes));
    }

    /** Returns the size to which one copy could grow on idle disks, also if only the copies that a commit requires fit. */
    private double computeDiskBytesPerCopy(RunRecord run) {
        int index = sortedDiskBytes.length - run.submission().getRequiredCopyCount();
        return Math.max((double) diskBytes / getCopyCount(run), index < 0 ? 0 : (double) sortedDiskBytes[index]);
    }

    /** Returns the estimate for one copy. A run without workers may get all machines. */
    private long estimateDiskBytes(RunRecord run) {
        int poolSize = run.activity().workerNames().size();
        return DiskEstimate.estimateCopyBytes(
                run.getSpec(),
                poolSize > 0
                        ? poolSize
                        : Math.min(machines.size(), run.getSpec().getShardCount()));
    }

    long measureDiskBytes(RunRecord run) {
        return machines.stream().mapToLong(machine -> machine.getDiskBytes(run)).sum();
    }

    long measureOutputBytes(RunRecord run) {
        return getCopyCount(run)
                * run.artifacts().outputParts().stream()
                        .mapToLong(part -> part.blob().sizeBytes())
                        .sum();
    }

    /** Returns whether further output rows of {@code run} would take the last disk space from other runs. */
    boolean exceedsOutputLimit(RunRecord run) {
        long outputBytes = measureOutputBytes(run);
        return outputBytes > MIN_LIMITED_OUTPUT_BYTES
                && !run.lifecycle().phase().isTerminal()
                && outputBytes / MAX_OUTPUT_TO_FREE_DISK_RATIO
                        > machines.stream().mapToLong(Machine::freeDiskBytes).sum();
    }

    /** Says why the machines could not hold {@code run} even if they were idle. */
    Optional<String> describeExcess(RunRecord run) {
        return describeExcess(run, 0);
    }

    /** The same, after the deletion of {@code evictableBytes} of blobs. */
    Optional<String> describeExcess(RunRecord run, long evictableBytes) {
        RunSpec spec = run.getSpec();
        long shardBytes = Arrays.stream(spec.memoryBytes()).max().orElse(0);
        long workerBytes =
                machines.stream().mapToLong(Machine::workerMemoryBytes).max().orElse(0);
        return describeExcess("memory", spec.getRequiredMemoryBytes(), memoryBytes)
                .or(() -> describeExcess("memory on one worker", shardBytes, workerBytes))
                .or(() -> describeExcess(
                        "disk",
                        spec.sumStateBytes() * run.submission().getRequiredCopyCount(),
                        diskBytes + evictableBytes))
                .or(() -> Optional.of("its shards do not fit into the memory of the individual workers")
                        .filter(_ ->
                                !hasExecutorCapacity(spec, machines.stream().mapToLong(Machine::memoryBytes))))
                .map(cause -> "The cluster can never hold this run with its present workers: " + cause
                        + ". Add workers or cancel the run.");
    }

    /** Returns whether placement would find the disk for the replicas of {@code run} if no other run had files. */
    boolean canStoreWhenIdle(RunRecord run) {
        return canStoreReplicas(run, Machine::getDiskCapacityBytes);
    }

    /** The same, beside the present files of other runs. */
    boolean canStoreNow(RunRecord run) {
        return canStoreReplicas(run, machine -> machine.freeDiskBytes() + machine.getDiskBytes(run));
    }

    /** Placement gives each shard all its replicas in turn, so fewer copies suffice only if they are on as many machines. */
    private boolean canStoreReplicas(RunRecord run, ToLongFunction<Machine> availableBytes) {
        long copyBytes =
                Arrays.stream(DiskEstimate.estimateReplicaBytes(run.getSpec())).sum();
        long[] usableBytes = machines.stream()
                .mapToLong(machine -> Math.min(copyBytes, availableBytes.applyAsLong(machine)))
                .toArray();
        return Arrays.stream(usableBytes).sum() >= copyBytes * getCopyCount(run)
                || Arrays.stream(usableBytes)
                                .filter(bytes -> bytes == copyBytes)
                                .count()
                        >= run.submission().getRequiredCopyCount();
    }

    /** Returns false if machines with {@code freeMemoryBytes} cannot hold all executors, however they are placed. */
    static boolean hasExecutorCapacity(RunSpec spec, LongStream freeMemoryBytes) {
        long smallestBytes = Math.max(1, Arrays.stream(spec.memoryBytes()).min().orElse(1));
        long[] usableBytes =
                freeMemoryBytes.filter(freeBytes -> freeBytes >= smallestBytes).toArray();
        return Arrays.stream(usableBytes).sum() >= spec.getRequiredMemoryBytes()
                && Arrays.stream(usableBytes)
                                .map(freeBytes -> freeBytes / smallestBytes)
                                .sum()
                        >= spec.getShardCount() * (spec.getPolicy().requiresTwoMachines() ? 2L : 1L);
    }

    static String formatSize(long sizeBytes) {
        return Math.ceilDiv(Math.max(0, sizeBytes), 1L << 20) + " MiB";
    }

    private static Optional<String> describeExcess(String resource, long requiredBytes, long capacityBytes) {
        return requiredBytes <= capacityBytes
                ? Optional.empty()
                : Optional.of("it needs " + formatSize(requiredBytes) + " of " + resource + ", and the capacity is "
                        + formatSize(capacityBytes));
    }
}
