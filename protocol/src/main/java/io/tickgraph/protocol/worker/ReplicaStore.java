package io.tickgraph.protocol.worker;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.RunFiles;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.util.Map;

/** Changes the replicas of one run, and keeps their indexes consistent with their files. */
final class ReplicaStore {

    final LogStore log;

    private final RunContext context;
    private final Replica[] replicas;
    private final Listener listener;
    private long temporaryFileCount;

    /** Observes the replicas. */
    interface Listener {
        void handleAppend(int shard);

        /** The replica has a new checkpoint, or was dropped. */
        void handleRebase(int shard);
    }

    ReplicaStore(RunContext context, ReplicaRecovery recovery, Listener listener) {
        this.context = context;
        this.listener = listener;
        replicas = recovery.replicas;
        log = new LogStore(context);
        log.adoptSegments(recovery.segments, recovery.firstFreeSegmentNumber);
        recovery.unconfirmedSegmentPath.ifPresent(log::confirmSegment);
        recovery.damageByShard.forEach((shard, detail) -> context.reportCorruption(shard, -1, detail));
    }

    String createTemporaryPath() {
        return context.directory + "/" + RunFiles.TEMPORARY_PREFIX + temporaryFileCount++;
    }

    /** Returns the size of all logs relative to a quarter of the size at which ticks stop for checkpoints. */
    double computeLogFillFraction() {
        return 4.0 * (double) log.getSizeBytes() / (double) Math.max(1, context.worker.freeDiskBytes);
    }

    Replica getReplica(int shard) {
        return replicas[shard];
    }

    /** Appends {@code record} if it extends the shard's chain, so two executors cannot fork a log. */
    boolean appendRecord(LogRecord record, LogRecord.Header header) {
        Replica replica = replicas[header.shard()];
        if (!replica.getLastPosition().equals(header.previous())) {
            return false;
        }
        replica.addEntry(log.appendRecord(record, header));
        listener.handleAppend(replica.shard);
        return true;
    }

    /**
     * Makes a synced temporary file the shard's checkpoint, unless the present one is as recent, and truncates the log.
     * The tick of {@code position} must be committed.
     *
     * @param isDelta whether the file lacks the base of {@code layout}
     */
    void installCheckpoint(
            int shard, String temporaryPath, LogPosition position, CheckpointLayout layout, boolean isDelta) {
        Replica replica = replicas[shard];
        int dropCount = replica.dropCount;
        enqueueFileOperation(replica, () -> {
            if (replica.dropCount != dropCount
                    || position.tick() <= replica.checkpoint.tick()
                    || (isDelta && !replica.hasBase(layout.base()))) {
                context.discardFile(temporaryPath, null);
                finishFileOperation(replica);
                return;
            }
            context.scope.submit(
                    Environment.Lane.DISK,
                    () -> {
                        renameCheckpoint(temporaryPath, context.getCheckpointPath(shard), isDelta);
                        return position;
                    },
                    _ -> {
                        if (replica.dropCount == dropCount) {
                            rebaseReplica(
                                    replica,
                                    position,
                                    layout,
                                    replica.contains(position) ? position.tick() : Integer.MAX_VALUE);
                        }
                        finishFileOperation(replica);
                    },
                    failure -> {
                        // Either file may now be the checkpoint, and both are correct with the whole log.
                        // A reader that finds the new one drops the replica.
                        replica.isLayoutUncertain = true;
                        context.reportStorageError(failure);
                        context.discardFile(temporaryPath, null);
                        finishFileOperation(replica);
                    });
        });
    }

    private void renameCheckpoint(String temporaryPath, String path, boolean isDelta) throws IOException {
        context.worker.disk.renamePath(temporaryPath, isDelta ? StoredCheckpoint.getDeltaPath(path) : path);
        context.worker.disk.syncDirectory(context.directory);
        if (!isDelta) {
            StoredCheckpoint.deleteDeltaFile(context.worker.disk, context.directory, path);
        }
    }

    void dropDamagedReplica(int shard, Throwable cause) {
        context.reportCorruption(shard, replicas[shard].checkpoint.tick(), cause.toString());
        dropReplica(shard);
    }

    void dropReplica(int shard) {
        Replica replica = replicas[shard];
        replica.dropCount++;
        enqueueFileOperation(
                replica,
                () -> context.scope.submit(
                        Environment.Lane.DISK,
                        () -> {
                            String path = context.getCheckpointPath(shard);
                            context.worker.disk.deletePath(path);
                            context.worker.disk.deletePath(StoredCheckpoint.getDeltaPath(path));
                            return shard;
                        },
                        _ -> finishFileOperation(replica),
                        _ -> finishFileOperation(replica)));
        rebaseReplica(replica, LogPosition.INITIAL, CheckpointLayout.EMPTY, Integer.MAX_VALUE);
    }

    private void rebaseReplica(Replica replica, LogPosition checkpoint, CheckpointLayout layout, int lastRemovedTick) {
        Map<Integer, LogEntry> removed = replica.entries.headMap(lastRemovedTick, true);
        for (LogEntry entry : removed.values()) {
            replica.logBytes -= entry.sizeBytes;
            log.removeEntry(entry);
        }
        removed.clear();
        if (lastRemovedTick == Integer.MAX_VALUE) {
            replica.resetCount++;
        }
        replica.checkpoint = checkpoint;
        replica.layout = layout;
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
