package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.CheckpointLayout;
import io.tickgraph.storage.DeltaFile;
import io.tickgraph.storage.DiskFile;
import io.tickgraph.storage.LogPosition;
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
 * installed only once its tick is committed, since it replaces the log before it. A large state is first tried as a
 * delta, and captured again for a whole checkpoint if too much of it has changed.
 */
final class CheckpointWriter {

    private static final long TARGET_REPLAY_NANOS = 250 * MILLISECOND_NANOS;

    /** Keeps the cost of checkpoints, about 2 ns per byte, near 4% of the execution time of a heavy shard. */
    private static final long MIN_REPLAY_NANOS_PER_STATE_BYTE = 50;

    /** Bounds how long a shard that has gone to sleep keeps segments alive, and how long a bit flip stays unnoticed. */
    private static final long MAX_AGE_NANOS = 5 * SECOND_NANOS;

    private static final double MAX_STAGGER_FRACTION = 0.9;
    private static final double GOLDEN_RATIO = 1.618033988749895;
    private static final long RETRY_DELAY_NANOS = SECOND_NANOS;

    private final RunContext context;
    private final ReplicaStore store;
    private final IntFunction<ShardRunner> runners;
    private final IntPredicate isBeingDownloaded;
    private final Map<Integer, Written> uncommitted = new TreeMap<>();
    private final Map<Integer, Long> dirtySinceNanos = new HashMap<>();
    private final BitSet sealingShards = new BitSet();
    private final BitSet shardsWithUnusableBase = new BitSet();
    private boolean isWriting;
    private int writingShard;

    /** Read by the writing task. */
    private volatile boolean isWriteCancelled;

    private record Written(
            int shard, String path, LogPosition position, DiskFile file, Optional<CheckpointLayout.Base> deltaBase) {
        CheckpointLayout sealAndClose() throws IOException {
            try (file) {
                return deltaBase.isPresent()
                        ? DeltaFile.sealFile(file, position.tick(), deltaBase.get())
                        : CheckpointFile.sealFile(file);
            }
        }
    }

    CheckpointWriter(
            RunContext context, ReplicaStore store, IntFunction<ShardRunner> runners, IntPredicate isBeingDownloaded) {
        this.context = context;
        this.store = store;
        this.runners = runners;
        this.isBeingDownloaded = isBeingDownloaded;
    }

    /** Installs the checkpoints that have become committed, and starts the next one if a shard is due. */
    void advanceCheckpoints() {
        uncommitted.values().removeIf(this::installIfCommitted);
        if (isWriting && runners.apply(writingShard).slot.getLoaded() == null) {
            // The capture would hold the memory of the discarded executor for as long as the paced write takes.
            isWriteCancelled = true;
        }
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
            isWriteCancelled = false;
            writingShard = mostOverdue.shard;
            dirtySinceNanos.remove(mostOverdue.shard);
            mostOverdue.captureState(false, this::writeCapture, () -> isWriting = false);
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
        if (shardsWithUnusableBase.get(shard)) {
            return Double.MAX_VALUE;
        }
        long nowNanos = context.scope.getNanos();
        double targetNanos =
                Math.max(TARGET_REPLAY_NANOS, context.spec.stateBytes()[shard] * MIN_REPLAY_NANOS_PER_STATE_BYTE);
        long ageNanos = nowNanos - dirtySinceNanos.computeIfAbsent(shard, _ -> nowNanos);
        double logLimitBytes = context.computeLogLimitBytes(shard);
        return Math.max(
                        Math.max(loaded.busyNanosSinceCapture / targetNanos, replica.logBytes / logLimitBytes),
                        ageNanos / (MAX_AGE_NANOS * targetNanos / TARGET_REPLAY_NANOS))
                / computeIntervalFraction(replica);
    }

    /** Shortens the first interval by the golden-ratio sequence, so that equal shards are not due at the same tick. */
    private static double computeIntervalFraction(Replica replica) {
        return replica.checkpoint.tick() >= 0 ? 1 : 1 - MAX_STAGGER_FRACTION * (replica.shard * GOLDEN_RATIO % 1);
    }

    private void writeCapture(Capture capture) {
        String path = store.createTemporaryPath();
        int shard = capture.header().shard();
        Replica replica = store.getReplica(shard);
        int dropCount = replica.dropCount;
        boolean isDelta = shouldWriteDelta(shard);
        shardsWithUnusableBase.clear(shard);
        context.scope.submit(
                selectLane(shard),
                () -> writeFile(capture, path, isDelta),
                written -> {
                    capture.release().accept(Optional.empty());
                    uncommitted.put(shard, written);
                    isWriting = false;
                    advanceCheckpoints();
                },
                failure -> {
                    capture.release().accept(Optional.of(failure));
                    context.discardFile(path, null);
                    if (failure instanceof DeltaFile.UnusableBaseException) {
                        if (failure.getCause() != null && replica.dropCount == dropCount) {
                            context.reportCorruption(
                                    shard,
                                    replica.checkpoint.tick(),
                                    failure.getCause().toString());
                        }
                        shardsWithUnusableBase.set(shard);
                        isWriting = false;
                        advanceCheckpoints();
                    } else if (isWriteCancelled) {
                        isWriting = false;
                    } else {
                        context.reportStorageError(failure);
                        context.scope.schedule(RETRY_DELAY_NANOS, () -> isWriting = false);
                    }
                });
    }

    private boolean shouldWriteDelta(int shard) {
        Replica replica = store.getReplica(shard);
        long stateBytes = context.spec.stateBytes()[shard];
        // Admission reserves no disk for deltas, which add up to a quarter to each replica.
        long requiredDiskBytes = 2 * stateBytes + stateBytes / 4 * context.placement.memberShards.size();
        return stateBytes >= context.worker.settings.minDeltaStateBytes()
                && context.worker.freeDiskBytes >= requiredDiskBytes
                && replica.hasBase(replica.layout.base())
                && !shardsWithUnusableBase.get(shard);
    }

    private Written writeFile(Capture capture, String path, boolean isDelta) throws IOException {
        DiskFile file = context.worker.disk.createFile(path);
        try {
            var output =
                    new CheckpointOutput(context, CheckpointOutput.openSyncingStream(file), () -> isWriteCancelled);
            CheckpointFile.Header header = capture.header();
            Optional<CheckpointLayout.Base> deltaBase = Optional.empty();
            if (isDelta) {
                String basePath = context.getCheckpointPath(header.shard());
                deltaBase = Optional.of(DeltaFile.writeDelta(
                        output, header, capture::writeState, context.worker.disk, basePath, output::paceComparison));
            } else {
                capture.writeTo(output);
            }
            return new Written(header.shard(), path, header.position(), file, deltaBase);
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
                written::sealAndClose,
                layout -> {
                    sealingShards.clear(shard);
                    if (store.getReplica(shard).contains(written.position())) {
                        store.installCheckpoint(
                                shard,
                                written.path(),
                                written.position(),
                                layout,
                                written.deltaBase().isPresent());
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
}
