package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.DiskStreams;
import io.tickgraph.storage.LogPosition;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;

/**
 * Checkpoints this worker's executors, one at a time and within the byte budget, most overdue first. A checkpoint is
 * installed only once its tick is committed, since it replaces the log before it.
 */
final class CheckpointWriter {
    /** Data is synced in steps of this size, so that the log's fsync never queues behind a whole checkpoint. */
    static final long SYNC_INTERVAL_BYTES = 8L << 20;

    private static final long TARGET_REPLAY_NANOS = 300 * MILLISECOND_NANOS;

    /** Keeps the cost of checkpoints, about 2 ns per byte, near 4% of the execution time of a heavy shard. */
    private static final long MIN_REPLAY_NANOS_PER_STATE_BYTE = 50;

    /** Bounds how long a shard that has gone to sleep keeps segments alive, and how long a bit flip stays unnoticed. */
    private static final long MAX_AGE_NANOS = 5 * SECOND_NANOS;

    private static final long RETRY_DELAY_NANOS = SECOND_NANOS;

    private final RunContext context;
    private final ReplicaStore store;
    private final IntFunction<ShardRunner> runners;
    private final IntPredicate isBeingDownloaded;
    private final Map<Integer, Written> uncommitted = new TreeMap<>();
    private final Map<Integer, Long> dirtySinceNanos = new HashMap<>();
    private final BitSet sealingShards = new BitSet();
    private boolean isWriting;

    private record Written(int shard, String path, LogPosition position, DiskFile file) {}

    CheckpointWriter(
            RunContext context, ReplicaStore store, IntFunction<ShardRunner> runners, IntPredicate isBeingDownloaded) {
        this.context = context;
        this.store = store;
        this.runners = runners;
        this.isBeingDownloaded = isBeingDownloaded;
    }

    /** Installs the checkpoints that have become committed, and starts the next one if a shard is due. */
    void advance() {
        uncommitted.values().removeIf(this::installIfCommitted);
        if (isWriting || context.committedTick == context.spec.finalTick()) {
            return;
        }
        ShardRunner mostOverdue = null;
        double highestUrgency = 1;
        for (int shard : context.placement.memberShards) {
            double urgency = computeUrgency(shard);
            if (urgency >= highestUrgency) {
                highestUrgency = urgency;
                mostOverdue = runners.apply(shard);
            }
        }
        if (mostOverdue != null) {
            isWriting = true;
            dirtySinceNanos.remove(mostOverdue.shard);
            mostOverdue.capture(false, this::writeCapture, () -> isWriting = false);
        }
    }

    /** A checkpoint yields the CPU to ticks, unless that has let the log outgrow its limit. */
    private Environment.Lane selectLane(int shard) {
        return store.getReplica(shard).logBytes > 2 * context.spec.getLogLimitBytes(shard)
                ? Environment.Lane.DISK
                : Environment.Lane.BACKGROUND;
    }

    /** Returns at least 1 if the shard is due. */
    private double computeUrgency(int shard) {
        ShardRunner runner = runners.apply(shard);
        LoadedShard loaded = runner.slot.getLoaded();
        Replica replica = store.getReplica(shard);
        if (loaded == null
                || !runner.canCapture()
                || context.placement.hasRole(shard, Role.AUDITOR)
                || uncommitted.containsKey(shard)
                || sealingShards.get(shard)
                || !replica.fileOperations.isEmpty()
                || loaded.position.tick() <= replica.checkpoint.tick()) {
            return 0;
        }
        long nowNanos = context.scope.getNanos();
        double targetNanos =
                Math.max(TARGET_REPLAY_NANOS, context.spec.stateBytes()[shard] * MIN_REPLAY_NANOS_PER_STATE_BYTE);
        long ageNanos = nowNanos - dirtySinceNanos.computeIfAbsent(shard, _ -> nowNanos);
        double logLimitBytes = Math.min(
                context.spec.getLogLimitBytes(shard),
                1 + context.worker.freeDiskBytes / (2L * context.placement.memberShards.size()));
        return Math.max(
                Math.max(loaded.busyNanosSinceCapture / targetNanos, replica.logBytes / logLimitBytes),
                ageNanos / (MAX_AGE_NANOS * targetNanos / TARGET_REPLAY_NANOS));
    }

    private void writeCapture(Capture capture) {
        String path = store.createTemporaryPath();
        int shard = capture.header().shard();
        context.scope.submit(
                selectLane(shard),
                () -> writeFile(capture, path),
                file -> {
                    capture.release().accept(Optional.empty());
                    uncommitted.put(
                            shard, new Written(shard, path, capture.header().position(), file));
                    isWriting = false;
                    advance();
                },
                failure -> {
                    capture.release().accept(Optional.of(failure));
                    context.reportStorageError(failure);
                    context.discardFile(path, null);
                    context.scope.schedule(RETRY_DELAY_NANOS, () -> isWriting = false);
                });
    }

    private DiskFile writeFile(Capture capture, String path) throws IOException {
        DiskFile file = context.worker.disk.create(path);
        try {
            capture.writeTo(new PacedOutput(file));
            return file;
        } catch (IOException exception) {
            file.close();
            throw exception;
        }
    }

    List<DiskFile> getOpenFiles() {
        return uncommitted.values().stream().map(Written::file).toList();
    }

    private boolean installIfCommitted(Written written) {
        if (!store.getReplica(written.shard()).contains(written.position())) {
            context.discardFile(written.path(), written.file());
            return true;
        }
        if (written.position().tick() > context.committedTick || isBeingDownloaded.test(written.shard())) {
            return false;
        }
        int shard = written.shard();
        sealingShards.set(shard);
        context.scope.submit(
                Environment.Lane.DISK,
                () -> {
                    try (DiskFile file = written.file()) {
                        return CheckpointFile.seal(file);
                    }
                },
                sizeBytes -> {
                    sealingShards.clear(shard);
                    if (store.getReplica(shard).contains(written.position())) {
                        store.installCheckpoint(shard, written.path(), written.position(), sizeBytes);
                    } else {
                        context.discardFile(written.path(), null);
                    }
                },
                failure -> {
                    sealingShards.clear(shard);
                    context.reportStorageError(failure);
                    context.discardFile(written.path(), null);
                });
        return true;
    }

    /** Appends to a file no faster than the budget allows. */
    private final class PacedOutput extends FilterOutputStream {
        private final DiskFile file;
        private long unsyncedBytes;

        PacedOutput(DiskFile file) {
            super(DiskStreams.openOutput(file));
            this.file = file;
        }

        @Override
        public void write(byte[] source, int offset, int length) throws IOException {
            if (context.scope.isClosed()) {
                throw new IOException("The run was closed while a checkpoint was being written");
            }
            context.scope.pauseTask(context.worker.checkpointBudget.reserve(length, context.scope.getNanos()));
            out.write(source, offset, length);
            unsyncedBytes += length;
            if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
                file.sync();
                unsyncedBytes = 0;
            }
        }
    }
}
