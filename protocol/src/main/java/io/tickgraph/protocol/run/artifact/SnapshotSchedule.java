package io.tickgraph.protocol.run.artifact;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.blob.BlobLocations;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.storage.BlobRef;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Decides when a run takes an automatic snapshot, and whether that is a backup; see journal/automatic-snapshots.md. Its clock
 * is the run's committed execution time, which continues across epochs.
 */
final class SnapshotSchedule {
    private static final long MIN_INTERVAL_NANOS = 5 * SECOND_NANOS;

    /** Gives the main job a snapshot every 20 s; the journal has the cost of one. */
    private static final long INTERVAL_CORE_NANOS_PER_BYTE = 10_000;

    /** The messages and fsyncs of a blob cost as much as this much content. */
    private static final long OVERHEAD_BYTES_PER_SHARD = 64 << 10;

    /** Captures are bit-packed, so the estimate of the state exceeds a snapshot by about this factor. */
    private static final int PACKING_FACTOR = 3;

    /** Leaves half of the checkpoint budget to checkpoints, since each of three copies takes as long as the first. */
    private static final int MIN_INTERVAL_PER_WRITE_TIME = 6;

    private static final int RETRY_INTERVAL_DIVISOR = 4;
    private static final long DISK_CHECK_INTERVAL_NANOS = SECOND_NANOS;

    /** A machine needs this multiple of its share of a snapshot free, or eviction would soon drop the snapshot. */
    private static final int FREE_DISK_FACTOR = 16;

    /** Limits backups to 256 KiB per second of execution, 3% of the rate at which a coordinator fetches them. */
    private static final long BACKUP_INTERVAL_NANOS_PER_BYTE = SECOND_NANOS / (256 << 10);

    /** The backups of a live run are never evicted, so a machine needs this multiple of a whole one free. */
    private static final int BACKUP_FREE_DISK_FACTOR = 32;

    private final BlobLocations locations;
    private final NodeDirectory directory;
    private final int firstCommittedTick;
    private long lastStartNanos;
    private long earliestStartNanos;
    private boolean wasRetry;

    /** An automatic snapshot that is due at {@code executionNanos}, and is repeated every {@code intervalNanos}. */
    record Plan(long executionNanos, long intervalNanos, boolean isBackup) {}

    SnapshotSchedule(RunRecord run, BlobLocations locations, NodeDirectory directory) {
        this.locations = locations;
        this.directory = directory;
        firstCommittedTick = run.getCommittedTick();
        lastStartNanos = findLastExecutionNanos(run, run.artifacts().snapshots());
    }

    /**
     * Returns the snapshot that the caller must start at the next tick, if one is due.
     *
     * @param hasLastFailed whether the previous snapshot lacks a shard, which makes one retry due early
     */
    Optional<Plan> pollDuePlan(RunRecord run, boolean hasLastFailed) {
        long executionNanos = run.activity().timings().sumExecutionNanos();
        long elapsedNanos = executionNanos - lastStartNanos;
        int divisor = hasLastFailed && !wasRetry ? RETRY_INTERVAL_DIVISOR : 1;
        // An epoch commits first, so that a run whose epochs end before any snapshot succeeds still advances.
        if (run.getCommittedTick() == firstCommittedTick
                || executionNanos < earliestStartNanos
                || elapsedNanos < MIN_INTERVAL_NANOS / divisor) {
            return Optional.empty();
        }
        Collection<WorkerView> machines = listOneWorkerPerMachine(run);
        long sizeBytes = estimateSizeBytes(run);
        long intervalNanos = computeIntervalNanos(run, sizeBytes, machines);
        if (elapsedNanos < intervalNanos / divisor) {
            return Optional.empty();
        }
        int copyCount = run.submission().replicaCount();
        if (!hasFreeDisk(machines, FREE_DISK_FACTOR * sizeBytes * copyCount / Math.max(copyCount, machines.size()))) {
            earliestStartNanos = executionNanos + DISK_CHECK_INTERVAL_NANOS;
            return Optional.empty();
        }
        wasRetry = elapsedNanos < intervalNanos;
        lastStartNanos = executionNanos;
        boolean isBackup = isBackupDue(run, executionNanos, sizeBytes)
                && hasFreeDisk(machines, BACKUP_FREE_DISK_FACTOR * sizeBytes);
        return Optional.of(new Plan(executionNanos, intervalNanos, isBackup));
    }

    /** Records that the primaries have spent {@code durationNanos} on capturing and writing the snapshot of {@code plan}. */
    void recordWriteTime(Plan plan, long durationNanos) {
        earliestStartNanos =
                Math.max(earliestStartNanos, plan.executionNanos() + MIN_INTERVAL_PER_WRITE_TIME * durationNanos);
    }

    private static long estimateSizeBytes(RunRecord run) {
        List<Artifacts.Snapshot> snapshots = run.artifacts().snapshots();
        return snapshots.isEmpty()
                ? run.getSpec().sumStateBytes() / PACKING_FACTOR
                : snapshots.getLast().sumSizeBytes();
    }

    private static long computeIntervalNanos(RunRecord run, long sizeBytes, Collection<WorkerView> machines) {
        long coreCount = machines.stream()
                .mapToLong(worker -> worker.capacity().coreCount())
                .sum();
        int shardCount = run.getSpec().getShardCount();
        long bytesPerCore = (sizeBytes + shardCount * OVERHEAD_BYTES_PER_SHARD) / Math.clamp(coreCount, 1, shardCount);
        return Math.max(MIN_INTERVAL_NANOS, bytesPerCore * INTERVAL_CORE_NANOS_PER_BYTE);
    }

    /** A new backup replaces the oldest, so the latest must have reached the coordinators, unless it is lost. */
    private boolean isBackupDue(RunRecord run, long executionNanos, long sizeBytes) {
        List<Artifacts.Snapshot> backups = run.artifacts().listBackups();
        return (executionNanos - findLastExecutionNanos(run, backups)) / BACKUP_INTERVAL_NANOS_PER_BYTE >= sizeBytes
                && (backups.isEmpty()
                        || backups.getLast().residentShards().stream().allMatch(this::hasCopyOnCoordinator)
                        || backups.getLast().residentShards().stream().anyMatch(locations::isMissing));
    }

    private boolean hasCopyOnCoordinator(BlobRef blob) {
        return locations.getHolderNames(blob).stream()
                .anyMatch(name -> directory.findWorker(name).isEmpty());
    }

    /** Ignores the snapshots that a fork has inherited, whose times are its parent's. */
    private static long findLastExecutionNanos(RunRecord run, List<Artifacts.Snapshot> snapshots) {
        return snapshots.stream()
                .filter(snapshot -> snapshot.getTick() > run.getSpec().getForkTick())
                .mapToLong(Artifacts.Snapshot::executionNanos)
                .max()
                .orElse(0);
    }

    private static boolean hasFreeDisk(Collection<WorkerView> machines, long requiredBytes) {
        return machines.stream().allMatch(worker -> worker.capacity().freeDiskBytes() > requiredBytes);
    }

    private Collection<WorkerView> listOneWorkerPerMachine(RunRecord run) {
        return run.activity().workerNames().stream()
                .flatMap(name -> directory.findWorker(name).stream())
                .collect(Collectors.toMap(
                        worker -> worker.identity().machine(), Function.identity(), (first, _) -> first))
                .values();
    }
}
