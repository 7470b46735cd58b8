package io.tickgraph.protocol.worker.replica;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.RunFiles;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Changes the replicas of one run, and keeps their indexes consistent with their files. */
public final class ReplicaStore {
    /** The checkpoints of a run may hold output rows of this size, or this fraction of the free disk space. */
    private static final long MIN_ROW_LIMIT_BYTES = 1 << 20;

    private static final int FREE_BYTES_PER_ROW_BYTE = 8;

    private final Environment environment;
    private final RunSpec spec;
    private final long runKey;
    private final CoordinatorView coordinator;
    private final RunDirectory directory;
    private final Listener listener;
    private final Replica[] replicas;
    private final LogStore log;

    /** Observes the replicas. */
    public interface Listener {
        void handleAppend(int shard);

        /** The replica has a new checkpoint, or was dropped. */
        void handleRebase(int shard);
    }

    public ReplicaStore(
            Environment environment, CoordinatorView coordinator, ReplicaRecovery recovery, Listener listener) {
        this.environment = environment;
        this.coordinator = coordinator;
        this.listener = listener;
        spec = recovery.run.spec();
        runKey = recovery.run.runKey();
        directory = recovery.directory;
        replicas = recovery.replicas;
        log = new LogStore(
                environment, directory, recovery.run.runKey(), recovery.segments, recovery.firstFreeSegmentNumber);
        recovery.unconfirmedSegmentPath.ifPresent(log::confirmSegment);
        recovery.damageByShard.forEach((shard, detail) -> coordinator.reportCorruption(shard, -1, detail));
    }

    public Replica getReplica(int shard) {
        return replicas[shard];
    }

    public RunDirectory getDirectory() {
        return directory;
    }

    public LogStore getLog() {
        return log;
    }

    /** Returns the last position up to {@code maxTick} that would survive a power loss. */
    public LogPosition getDurablePosition(int shard, int maxTick) {
        return log.hasUnconfirmedSegment() ? replicas[shard].checkpoint : replicas[shard].getDurablePosition(maxTick);
    }

    /** Returns the log size at which {@code shard} is due for a checkpoint, which is lower on a nearly full disk. */
    public long computeLogLimitBytes(int shard) {
        return Math.min(spec.getLogLimitBytes(shard), 1 + directory.getFreeBytes() / (2L * countReplicas()));
    }

    /**
     * Returns whether a checkpoint of {@code shard} may hold {@code rowBytes} of unsealed output rows. It keeps them beyond
     * their seal, so on a nearly full disk it waits for the seal, unless the log that it replaces is larger.
     */
    public boolean hasRoomForRows(int shard, long rowBytes) {
        long limitBytes = Math.max(MIN_ROW_LIMIT_BYTES, directory.getFreeBytes() / FREE_BYTES_PER_ROW_BYTE);
        return rowBytes <= Math.max(replicas[shard].logBytes, limitBytes / countReplicas());
    }

    private int countReplicas() {
        return Math.max(1, coordinator.getPlacement().memberShards.size());
    }

    public double computeLogFraction(int shard) {
        return (double) replicas[shard].logBytes / (double) computeLogLimitBytes(shard);
    }

    /**
     * Returns whether the replica spans the tick of {@code position} with another history. In a run that replays all ticks,
     * both histories are verified results, so this also reports a fault.
     */
    public boolean detectContradiction(int shard, LogPosition position) {
        boolean isContradicted = replicas[shard].contradicts(position);
        if (isContradicted && spec.getPolicy().checksDeterminism()) {
            coordinator.retainFault(Report.Fault.createDifference(
                    shard, position.tick(), "the logs of two executions differ at or before this tick"));
        }
        return isContradicted;
    }

    /** Appends {@code record} if it extends the shard's chain, so two executors cannot fork a log. */
    public boolean appendRecord(LogRecord record, LogRecord.Header header) {
        Replica replica = replicas[header.shard()];
        if (!replica.getLastPosition().equals(header.previous())) {
            if (!detectContradiction(replica.shard, header.previous())) {
                detectContradiction(replica.shard, header.position());
            }
            return false;
        }
        replica.addEntry(log.appendRecord(record, header));
        listener.handleAppend(replica.shard);
        return true;
    }

    /** Pins the records after {@code tick}, up to {@code maxCount} or the one that reaches {@code maxBytes}. */
    public PinnedRecords pinRecords(int shard, int tick, int maxCount, long maxBytes) {
        return log.pinRecords(replicas[shard].getEntriesAfter(tick, maxCount, maxBytes));
    }

    /** Returns the size of the records in memory. */
    public long countResidentBytes() {
        return Arrays.stream(replicas).mapToLong(Replica::countResidentBytes).sum();
    }

    public void evictDurableRecords() {
        Arrays.stream(replicas).forEach(replica -> replica.evictRecords(Integer.MAX_VALUE));
    }

    /** Frees the memory of the durable records that no executor is about to replay. */
    public void evictRecords(int shard) {
        replicas[shard].evictRecords(
                coordinator.getPlacement().needsExecutor(shard) ? coordinator.getCommittedTick() : Integer.MAX_VALUE);
    }

    /**
     * Makes a synced file the shard's checkpoint, unless the present one is as recent, and truncates the log. The tick of
     * {@code position} must be committed.
     */
    public void installCheckpoint(int shard, TemporaryFile file, LogPosition position, CheckpointLayout layout) {
        Replica replica = replicas[shard];
        int resetCount = replica.resetCount;
        detectContradiction(shard, position);
        enqueueFileOperation(replica, () -> {
            if (replica.resetCount != resetCount || position.tick() <= replica.checkpoint.tick()) {
                file.discardFile();
                finishFileOperation(replica);
                return;
            }
            environment.submit(
                    Environment.Lane.DISK,
                    () -> renameCheckpoint(file, shard, layout),
                    _ -> {
                        if (replica.resetCount == resetCount) {
                            rebaseReplica(
                                    replica, position, layout, file.getLinkedSnapshot(), replica.contains(position));
                        }
                        finishFileOperation(replica);
                    },
                    failure -> {
                        // Either file may now be the checkpoint, and both are correct with the whole log.
                        // A reader that finds the new one drops the replica.
                        replica.isLayoutUncertain = true;
                        directory.recordWriteError(failure);
                        file.discardFile();
                        finishFileOperation(replica);
                    });
        });
    }

    public void dropDamagedReplica(int shard, Throwable cause) {
        coordinator.reportCorruption(shard, replicas[shard].checkpoint.tick(), cause.toString());
        dropReplica(shard);
    }

    public void dropReplica(int shard) {
        Replica replica = replicas[shard];
        enqueueFileOperation(
                replica,
                () -> environment.submit(
                        Environment.Lane.DISK,
                        () -> deleteCheckpoint(directory.getCheckpointPath(shard)),
                        _ -> finishFileOperation(replica),
                        _ -> finishFileOperation(replica)));
        rebaseReplica(replica, LogPosition.INITIAL, CheckpointLayout.EMPTY, Optional.empty(), false);
    }

    private String renameCheckpoint(TemporaryFile file, int shard, CheckpointLayout layout) throws IOException {
        if (layout.isSnapshot()) {
            // Without its marker, the file would replace a valid checkpoint with one that a recovery refuses.
            directory
                    .getDisk()
                    .createFile(directory.resolvePath(RunFiles.getSnapshotMarkerName(runKey, shard, layout)))
                    .close();
            directory.syncDirectory();
        }
        String path = directory.getCheckpointPath(shard);
        file.renameDurably(path);
        return path;
    }

    private String deleteCheckpoint(String path) throws IOException {
        directory.getDisk().deletePath(path);
        return path;
    }

    private void rebaseReplica(
            Replica replica,
            LogPosition checkpoint,
            CheckpointLayout layout,
            Optional<BlobRef> linkedSnapshot,
            boolean keepsHistory) {
        List<LogEntry> removed = replica.entries.subList(
                0, keepsHistory ? replica.countEntriesThrough(checkpoint.tick()) : replica.entries.size());
        for (LogEntry entry : removed) {
            replica.logBytes -= entry.sizeBytes;
            log.removeEntry(entry);
        }
        removed.clear();
        replica.resetCount += keepsHistory ? 0 : 1;
        replica.checkpoint = checkpoint;
        replica.layout = layout;
        replica.linkedSnapshot = linkedSnapshot;
        replica.isLayoutUncertain = false;
        listener.handleRebase(replica.shard);
    }

    private static void enqueueFileOperation(Replica replica, Runnable operation) {
        replica.fileOperations.add(operation);
        if (replica.fileOperations.size() == 1) {
            operation.run();
        }
    }

    private static void finishFileOperation(Replica replica) {
        replica.fileOperations.removeFirst();
        if (!replica.fileOperations.isEmpty()) {
            replica.fileOperations.getFirst().run();
        }
    }
}
