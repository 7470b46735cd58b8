package io.tickgraph.protocol.admission;

import io.tickgraph.protocol.directory.WorkerSelector;
import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.Submission;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The memory, disk and run slots that the active runs of a state leave on each machine. Reservations are derived from the
 * runs' estimates and placements, so a new leader needs no record of them. Immutable.
 */
final class Reservations {
    /** The rest of the memory stays free for the shards of failed workers. */
    private static final double ADMITTED_MEMORY_FRACTION = 0.85;

    private final ClusterCapacity capacity;
    private final ClusterState state;
    private final long[] freeMemoryBytes;
    private final long[] freeDiskBytes;
    private final Map<String, Long> reservedProcessBytesByWorker = new HashMap<>();
    private int usedSlotCount;

    Reservations(ClusterCapacity capacity, ClusterState state) {
        this(capacity, state, state.getLiveRuns());
    }

    /** Reserves the resources of {@code liveRuns} only. */
    Reservations(ClusterCapacity capacity, ClusterState state, Collection<RunRecord> liveRuns) {
        this.capacity = capacity;
        this.state = state;
        freeMemoryBytes =
                capacity.machines.stream().mapToLong(Machine::memoryBytes).toArray();
        freeDiskBytes =
                capacity.machines.stream().mapToLong(Machine::freeDiskBytes).toArray();
        for (RunRecord run : liveRuns) {
            switch (run.lifecycle().suspension()) {
                case NONE -> reserveResources(run);
                case EXECUTORS -> {}
                case REPLICAS -> Arrays.setAll(freeDiskBytes, index -> getFreeDiskBytes(index, run));
            }
        }
    }

    /** Says which resource the cluster lacks for {@code run}, which is not active. */
    Optional<String> describeShortage(RunRecord run) {
        if (!hasSlot(run)) {
            return Optional.of("Waiting for CPU: all " + capacity.slotCount + " run slots of the machines are in use.");
        }
        int[] poolIndexes = capacity.getMachineIndexes(run.activity().workerNames());
        for (int index : poolIndexes) {
            long minBytes = getMinMachineBytes(run, index);
            if (minBytes > Math.max(0, freeMemoryBytes[index])) {
                String resource = "memory on the machine of "
                        + capacity.machines.get(index).workerName();
                return Optional.of(formatShortage(resource, minBytes, freeMemoryBytes[index]));
            }
        }
        long memoryBytes = capacity.getMemoryDemand(run, Math.max(poolIndexes.length, getMinMachineCount(run)));
        long availableBytes = getAvailableMemoryBytes(run, memoryBytes);
        int[] allIndexes = IntStream.range(0, freeMemoryBytes.length).toArray();
        if (memoryBytes > availableBytes) {
            return Optional.of(formatShortage("memory", memoryBytes, availableBytes));
        }
        if (!hasMemory(run, allIndexes)) {
            return Optional.of("Waiting for memory: the run needs " + ClusterCapacity.formatSize(memoryBytes)
                    + ", and its shards do not fit into the unreserved memory of the individual machines.");
        }
        if (hasTotalDisk(run, allIndexes) && !hasDiskForWholeReplicas(run, allIndexes)) {
            return Optional.of("Waiting for disk: the replicas of the run's shards do not fit into the unreserved disk"
                    + " space of the individual machines.");
        }
        return hasTotalDisk(run, allIndexes)
                ? capacity.processes.describeShortage(run, getMinMachineCount(run), reservedProcessBytesByWorker)
                : Optional.of(formatShortage(
                        "disk", getDiskDemand(run) * capacity.getCopyCount(run), sumUsableDiskBytes(run, allIndexes)));
    }

    /**
     * Returns on how many of {@code machineCount} machines the unreserved memory can hold the processes of the model jar of
     * {@code run}, which has no reservation here. It is at least the number for which {@link #describeShortage} checks.
     * Further machines only gain speed, so they must leave the memory with which another jar can start.
     */
    int limitMachineCount(RunRecord run, int machineCount) {
        if (run.getSpec().modelJar().isEmpty()) {
            return machineCount;
        }
        int count = machineCount;
        for (int minCount = getMinMachineCount(run); count > minCount; count--) {
            long memoryBytes = capacity.getMemoryDemand(run, count);
            long spareBytes = minCount * ClusterCapacity.JAR_PROCESS_BYTES;
            if (memoryBytes + spareBytes <= getAvailableMemoryBytes(run, memoryBytes)) {
                break;
            }
        }
        return count;
    }

    /** Adds the machines with the most unreserved capacity to {@code workerNames}, until they can hold {@code run}. */
    List<String> extendPool(RunRecord run, List<String> workerNames) {
        var poolNames = new ArrayList<>(workerNames);
        for (int[] indexes = capacity.getMachineIndexes(poolNames);
                indexes.length < freeMemoryBytes.length && !(hasMemory(run, indexes) && hasDisk(run, indexes));
                indexes = capacity.getMachineIndexes(poolNames)) {
            long[] freeBytes = (hasMemory(run, indexes) ? freeDiskBytes : freeMemoryBytes).clone();
            Arrays.stream(indexes).forEach(index -> freeBytes[index] = Long.MIN_VALUE);
            int bestIndex = IntStream.range(0, freeBytes.length)
                    .reduce((best, index) -> freeBytes[index] > freeBytes[best] ? index : best)
                    .orElseThrow();
            poolNames.add(capacity.machines.get(bestIndex).workerName());
        }
        return poolNames;
    }

    /** Returns whether a machine of {@code run} has less free disk than the reservations on it have yet to use. */
    boolean isDiskOvercommitted(RunRecord run) {
        return Arrays.stream(capacity.getMachineIndexes(run.activity().workerNames()))
                .anyMatch(index -> freeDiskBytes[index] < 0);
    }

    private void reserveResources(RunRecord run) {
        int[] poolIndexes = capacity.getMachineIndexes(run.activity().workerNames());
        int[] indexes = poolIndexes.length > 0
                ? poolIndexes
                : IntStream.range(0, freeMemoryBytes.length).toArray();
        long unplacedBytes = capacity.getMemoryDemand(run, indexes.length);
        var placedBytes = new long[freeMemoryBytes.length];
        List<Activity.ShardLayout> layouts = run.activity().shards();
        for (int shard = 0; shard < layouts.size(); shard++) {
            int index = capacity.getMachineIndex(layouts.get(shard).worker());
            if (index >= 0) {
                freeMemoryBytes[index] -= run.getSpec().memoryBytes()[shard];
                placedBytes[index] += run.getSpec().memoryBytes()[shard];
                unplacedBytes -= run.getSpec().memoryBytes()[shard];
            }
        }
        long diskBytes = getDiskDemand(run) * Math.min(indexes.length, capacity.getCopyCount(run));
        for (int index : indexes) {
            freeMemoryBytes[index] -=
                    Math.max(unplacedBytes / indexes.length, getMinMachineBytes(run, index) - placedBytes[index]);
            freeDiskBytes[index] -= Math.max(
                    0, diskBytes / indexes.length - capacity.machines.get(index).getDiskBytes(run));
        }
        capacity.processes
                .mapDemands(run)
                .forEach((name, sizeBytes) -> reservedProcessBytesByWorker.merge(name, sizeBytes, Long::sum));
        if (holdsSlots(run)) {
            usedSlotCount += Math.min(indexes.length, run.getSpec().getShardCount());
        }
    }

    private long getMinMachineBytes(RunRecord run, int machineIndex) {
        return Math.min(
                run.submission().admission().minMachineBytes(),
                capacity.machines.get(machineIndex).memoryBytes());
    }

    /** A paused run keeps its slots until it is pre-empted, because it may resume at any time. */
    private boolean holdsSlots(RunRecord run) {
        boolean usesSlotsOfTarget = run.submission().hasGoal(Submission.Goal.RECOVERY)
                && state.findTarget(run)
                        .filter(target -> target.lifecycle().isActive())
                        .isPresent();
        return !run.lifecycle().phase().isTerminal() && !usesSlotsOfTarget;
    }

    /**
     * A recovery executes instead of its target, which was admitted. Exports and repairs share one spare slot per machine,
     * so that they need not wait for the end of a long run.
     */
    private boolean hasSlot(RunRecord run) {
        int spareCount = QueueOrder.isUrgent(state, run) ? capacity.machines.size() : 0;
        return run.submission().hasGoal(Submission.Goal.RECOVERY) || usedSlotCount < capacity.slotCount + spareCount;
    }

    private int getMinMachineCount(RunRecord run) {
        return Math.min(
                Submission.FULL_REPLICA_COUNT,
                Math.min(capacity.machines.size(), WorkerSelector.getUsefulMachineCount(getGraph(run))));
    }

    private long getAvailableMemoryBytes(RunRecord run, long demandBytes) {
        return Arrays.stream(freeMemoryBytes).sum() - getMemoryHeadroom(run, demandBytes);
    }

    /** A recovery is what the headroom is for, and a run that needs part of it by itself may have small neighbours. */
    private long getMemoryHeadroom(RunRecord run, long memoryBytes) {
        double admittedBytes =
                Math.max(ADMITTED_MEMORY_FRACTION * capacity.memoryBytes, memoryBytes / ADMITTED_MEMORY_FRACTION);
        return run.submission().hasGoal(Submission.Goal.RECOVERY)
                ? 0
                : Math.max(0, capacity.memoryBytes - (long) admittedBytes);
    }

    /** A recovery uses the reservation of its target. A new run fetches the graph files that its machines lack. */
    private long getDiskDemand(RunRecord run) {
        double missingFraction = run.activity().timings().tickCount() > 0
                ? 0
                : Math.max(0, 1 - (double) Submission.FULL_REPLICA_COUNT / freeDiskBytes.length);
        return run.submission().hasGoal(Submission.Goal.RECOVERY)
                ? 0
                : capacity.getDiskDemand(run)
                        + (long) (missingFraction * getGraph(run).getSizeBytes());
    }

    private boolean hasMemory(RunRecord run, int[] machineIndexes) {
        return ClusterCapacity.hasExecutorCapacity(
                run.getSpec(), Arrays.stream(machineIndexes).mapToLong(index -> freeMemoryBytes[index]));
    }

    private boolean hasDisk(RunRecord run, int[] machineIndexes) {
        return hasTotalDisk(run, machineIndexes) && hasDiskForWholeReplicas(run, machineIndexes);
    }

    /** Placement cannot split a replica, and demands room for one more checkpoint beside it. */
    private boolean hasDiskForWholeReplicas(RunRecord run, int[] machineIndexes) {
        RunSpec spec = run.getSpec();
        int shardCount = spec.getShardCount();
        long smallestBytes = Math.min(
                getDiskDemand(run) / shardCount,
                Arrays.stream(DiskEstimate.estimateReplicaBytes(spec)).min().orElse(0)
                        + Arrays.stream(spec.stateBytes()).min().orElse(0));
        return smallestBytes == 0
                || Arrays.stream(machineIndexes)
                                .mapToLong(index -> Math.min(
                                        shardCount, sumUsableDiskBytes(run, new int[] {index}) / smallestBytes))
                                .sum()
                        >= (long) shardCount * Math.min(run.submission().getRequiredCopyCount(), freeDiskBytes.length);
    }

    private boolean hasTotalDisk(RunRecord run, int[] machineIndexes) {
        int copyCount = Math.min(capacity.getCopyCount(run), freeDiskBytes.length);
        long copyBytes = getDiskDemand(run);
        if (sumUsableDiskBytes(run, machineIndexes) >= copyBytes * copyCount) {
            return true;
        }
        // If no run's end would make room for all copies, those that a commit requires suffice, as they do for
        // placement.
        long idleBytes = capacity.machines.stream()
                .mapToLong(machine -> Math.min(copyBytes, machine.getDiskCapacityBytes()))
                .sum();
        return idleBytes < copyBytes * copyCount
                && Arrays.stream(machineIndexes)
                                .filter(index -> sumUsableDiskBytes(run, new int[] {index}) == copyBytes)
                                .count()
                        >= run.submission().getRequiredCopyCount();
    }

    /** A machine holds at most one copy of each shard. */
    private long sumUsableDiskBytes(RunRecord run, int[] machineIndexes) {
        long copyBytes = getDiskDemand(run);
        boolean areFilesCounted = run.lifecycle().suspension() == Lifecycle.Suspension.REPLICAS;
        return Arrays.stream(machineIndexes)
                .mapToLong(index ->
                        Math.clamp(areFilesCounted ? freeDiskBytes[index] : getFreeDiskBytes(index, run), 0, copyBytes))
                .sum();
    }

    /** Counts the files of {@code run} as free. */
    private long getFreeDiskBytes(int machineIndex, RunRecord run) {
        return freeDiskBytes[machineIndex] + capacity.machines.get(machineIndex).getDiskBytes(run);
    }

    private GraphRecord getGraph(RunRecord run) {
        return state.findGraph(run.getSpec().graphId()).orElseThrow();
    }

    /** Rounds {@code availableBytes} down, so that the two sizes never read the same. */
    private static String formatShortage(String resource, long requiredBytes, long availableBytes) {
        return "Waiting for " + resource + ": the run needs " + ClusterCapacity.formatSize(requiredBytes) + ", and "
                + ClusterCapacity.formatSize(availableBytes >> 20 << 20) + " are unreserved.";
    }
}
