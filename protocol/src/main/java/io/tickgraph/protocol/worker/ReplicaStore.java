package io.tickgraph.protocol.worker;

import io.tickgraph.protocol.Environment;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.RunFiles;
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
        recovery.damageByShard.forEach((shard, detail) -> context.reportCorruption(shard, -1, detail));
    }

    String createTemporaryPath() {
        return context.directory + "/" + RunFiles.TEMPORARY_PREFIX + temporaryFileCount++;
    }

    Replica getReplica(int shard) {
        return replicas[shard];
    }

    /** Appends {@code record} if it extends the shard's chain, so two executors cannot fork a log. */
    boolean append(LogRecord record, LogRecord.Header header) {
        Replica replica = replicas[header.shard()];
        if (!replica.getLastPosition().equals(header.previous())) {
            return false;
        }
        replica.addEntry(log.append(record, header));
        listener.handleAppend(replica.shard);
        return true;
    }

    /**
     * Makes a synced temporary file the shard's checkpoint, unless the present one is as recent, and truncates the log.
     * The tick of {@code position} must be committed.
     */
    void installCheckpoint(int shard, String temporaryPath, LogPosition position, long sizeBytes) {
        Replica replica = replicas[shard];
        int dropCount = replica.dropCount;
        enqueueFileOperation(replica, () -> {
            if (replica.dropCount != dropCount || position.tick() <= replica.checkpoint.tick()) {
                context.discardFile(temporaryPath, null);
                finishFileOperation(replica);
                return;
            }
            context.scope.submit(
                    Environment.Lane.DISK,
                    () -> {
                        context.worker.disk.rename(temporaryPath, context.getCheckpointPath(shard));
                        context.worker.disk.syncDirectory(context.directory);
                        return position;
                    },
                    _ -> {
                        if (replica.dropCount == dropCount) {
                            rebase(
                                    replica,
                                    position,
                                    sizeBytes,
                                    replica.contains(position) ? position.tick() : Integer.MAX_VALUE);
                        }
                        finishFileOperation(replica);
                    },
                    failure -> {
                        // Either file may now be the checkpoint. The old one is still correct with the whole log, and
                        // so is the
                        // new one after a restart; a reader that finds the new one drops the replica.
                        context.reportStorageError(failure);
                        context.discardFile(temporaryPath, null);
                        finishFileOperation(replica);
                    });
        });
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
                            context.worker.disk.delete(context.getCheckpointPath(shard));
                            return shard;
                        },
                        _ -> finishFileOperation(replica),
                        _ -> finishFileOperation(replica)));
        rebase(replica, LogPosition.INITIAL, 0, Integer.MAX_VALUE);
    }

    private void rebase(Replica replica, LogPosition checkpoint, long sizeBytes, int lastRemovedTick) {
        Map<Integer, LogEntry> removed = replica.entries.headMap(lastRemovedTick, true);
        for (LogEntry entry : removed.values()) {
            replica.logBytes -= entry.sizeBytes;
            log.remove(entry);
        }
        removed.clear();
        replica.checkpoint = checkpoint;
        replica.checkpointBytes = sizeBytes;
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
