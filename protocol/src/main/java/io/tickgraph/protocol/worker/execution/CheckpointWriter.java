package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.CaptureLimitException;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.protocol.worker.replica.RunDirectory;
import io.tickgraph.protocol.worker.replica.TemporaryFile;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.LogPosition;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Checkpoints this worker's executors, one at a time and within the byte budget, most overdue first. A checkpoint is
 * installed only once its tick is committed and verified, since it replaces the log before it.
 */
public final class CheckpointWriter {
    private static final int FREE_BYTES_PER_DEFERRED_BYTE = 3;

    /** A heavy shard's write in idle time is starved once it has taken this multiple of the time that the budget allows. */
    private static final int STARVATION_FACTOR = 4;

    private final TaskScope scope;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final TransferScheduler transfers;
    private final IntFunction<ShardRunner> runners;
    private final IntPredicate isBeingDownloaded;
    private final RunDirectory directory;
    private final CheckpointSchedule schedule;
    private final Map<Integer, Pending> pendingByShard = new TreeMap<>();

    /** The shards that were due at the last scan, which is repeated after each poll instead of each checkpoint. */
    private final ArrayDeque<Integer> dueShards = new ArrayDeque<>();

    private long nextWriteNanos;

    /** Whether the cores have had too little idle time for a heavy shard's checkpoint. */
    private boolean hasStarved;

    /** The states of a checkpoint before its installation, in order. */
    private sealed interface Pending {}

    private record Writing(CheckpointOutput output, Environment.Lane lane, long startNanos) implements Pending {}

    private record Uncommitted(TemporaryFile file, LogPosition position) implements Pending {}

    private record Sealing() implements Pending {}

    public CheckpointWriter(
            TaskScope scope,
            RunDescription run,
            CoordinatorView coordinator,
            ReplicaStore store,
            TransferScheduler transfers,
            IntFunction<ShardRunner> runners,
            IntPredicate isBeingDownloaded,
            IntPredicate awaitsRebuild) {
        this.scope = scope;
        this.run = run;
        this.coordinator = coordinator;
        this.store = store;
        this.transfers = transfers;
        this.runners = runners;
        this.isBeingDownloaded = isBeingDownloaded;
        directory = store.getDirectory();
        schedule = new CheckpointSchedule(scope, run, coordinator, store, transfers, awaitsRebuild);
        nextWriteNanos = scope.getNanos();
    }

    /** Installs the checkpoints that have become committed, and starts the next one if a shard is due. */
    public void advanceCheckpoints() {
        dueShards.clear();
        continueCheckpoints();
    }

    private void continueCheckpoints() {
        boolean canWrite = scope.getNanos() - nextWriteNanos >= 0
                && coordinator.getCommittedTick() < run.spec().finalTick();
        for (int shard : List.copyOf(pendingByShard.keySet())) {
            Pending pending = pendingByShard.get(shard);
            if (pending instanceof Uncommitted written) {
                installIfCommitted(shard, written);
            } else if (pending instanceof Writing writing) {
                canWrite = false;
                CheckpointOutput output = writing.output();
                if (isStarved(shard, writing)) {
                    hasStarved = true;
                    output.cancelWrite();
                }
                LoadedShard loaded = runners.apply(shard).findLoaded();
                if (loaded != null) {
                    output.setBlocking(loaded.isAwaitingCapture()
                            && coordinator.getPlacement().hasRole(shard, Role.PRIMARY));
                } else {
                    // The capture would hold the memory of the discarded executor for as long as the paced write takes.
                    output.cancelWrite();
                }
            }
        }
        if (canWrite) {
            while (!dueShards.isEmpty() && findCandidate(dueShards.getFirst()) == null) {
                dueShards.removeFirst();
            }
            if (dueShards.isEmpty()) {
                dueShards.addAll(schedule.listDueShards(findCandidates()));
            }
            if (!dueShards.isEmpty()) {
                startCheckpoint(dueShards.removeFirst());
            }
        }
    }

    /** Ends the write of a checkpoint of {@code shard}, if there is one, so that its capture is released soon. */
    void cancelCheckpoint(int shard) {
        if (pendingByShard.get(shard) instanceof Writing writing) {
            writing.output().cancelWrite();
        }
    }

    /** Such a write is repeated at a higher priority, since the replay of the next takeover grows meanwhile. */
    private boolean isStarved(int shard, Writing writing) {
        return run.spec().isHeavy(shard)
                && writing.lane() == Environment.Lane.BACKGROUND
                && scope.getNanos() - writing.startNanos()
                        > STARVATION_FACTOR
                                * transfers.computeDurationNanos(run.spec().stateBytes()[shard]);
    }

    private Map<Integer, LoadedShard> findCandidates() {
        var candidates = new LinkedHashMap<Integer, LoadedShard>();
        for (int shard : coordinator.getPlacement().memberShards) {
            LoadedShard loaded = findCandidate(shard);
            if (loaded != null) {
                candidates.put(shard, loaded);
            }
        }
        return candidates;
    }

    /** Returns the executor of {@code shard} if it can be checkpointed now. */
    private @Nullable LoadedShard findCandidate(int shard) {
        ShardRunner runner = runners.apply(shard);
        LoadedShard loaded = runner.findLoaded();
        Replica replica = store.getReplica(shard);
        boolean isCandidate = loaded != null
                && runner.canCapture()
                && !isRebuildingHeavyShard(shard, loaded)
                && hasRoomForDeferredFile(shard)
                && !awaitsDownload(shard, loaded)
                && !coordinator.getPlacement().hasRole(shard, Role.AUDITOR)
                && !pendingByShard.containsKey(shard)
                && replica.hasStableCheckpoint(replica.getCheckpoint())
                && loaded.getPosition().tick() > replica.getCheckpoint().tick()
                && store.hasRoomForRows(shard, loaded.countUnsealedRowBytes());
        return isCandidate ? loaded : null;
    }

    /** The file of a shard with deferred ticks stays beside its predecessor for long, and the run has reserved disk for only one. */
    private boolean hasRoomForDeferredFile(int shard) {
        return !coordinator.hasDeferredTicks(shard)
                || pendingByShard.isEmpty()
                || directory.getFreeBytes()
                        > FREE_BYTES_PER_DEFERRED_BYTE * run.spec().stateBytes()[shard];
    }

    /** The file of a heavy shard would wait on the disk, and age, for the minutes in which its predecessor is downloaded. */
    private boolean awaitsDownload(int shard, LoadedShard loaded) {
        return run.spec().isHeavy(shard) && isBeingDownloaded.test(shard) && !schedule.isAwaited(shard, loaded);
    }

    /** A replay changes state far faster than a paced write drains the capture's undo logs; see journal/heavy-recovery.md. */
    private boolean isRebuildingHeavyShard(int shard, LoadedShard loaded) {
        int lastLogTick = store.getReplica(shard).getLastPosition().tick();
        return run.spec().isHeavy(shard)
                && loaded.getPosition().tick() < Math.min(lastLogTick, coordinator.getCommittedTick());
    }

    /** A checkpoint yields the CPU to ticks, unless it is awaited, would starve, or the log has outgrown its limit. */
    private void startCheckpoint(int shard) {
        TemporaryFile file = directory.createTemporaryFile();
        var output = new CheckpointOutput(scope, transfers, file);
        Environment.Lane lane = store.computeLogFraction(shard) > 2
                        || (hasStarved && run.spec().isHeavy(shard))
                        || schedule.isAwaited(
                                shard,
                                Objects.requireNonNull(runners.apply(shard).findLoaded()))
                ? Environment.Lane.DISK
                : Environment.Lane.BACKGROUND;
        int resetCount = store.getReplica(shard).getResetCount();
        var writing = new Writing(output, lane, scope.getNanos());
        pendingByShard.put(shard, writing);
        schedule.recordCapture(shard);
        Consumer<Capture> writeCapture = capture -> scope.submit(
                lane,
                () -> {
                    capture.writeTo(output);
                    return capture.results().position();
                },
                position -> {
                    pendingByShard.put(shard, new Uncommitted(file, position));
                    capture.release().accept(Optional.empty());
                    continueCheckpoints();
                },
                failure -> {
                    pendingByShard.remove(shard);
                    capture.release().accept(Optional.of(failure));
                    file.discardFile();
                    if (isStarved(shard, writing)) {
                        schedule.requestCheckpoint(shard);
                    }
                    if (!output.isCancelled() && store.getReplica(shard).getResetCount() == resetCount) {
                        handleWriteFailure(failure);
                    }
                });
        Consumer<Capture> checkRows = capture -> {
            // The capture may have waited for a further tick.
            if (!store.hasRoomForRows(
                    shard, RetainedRows.countBytes(capture.results().unsealedRows()))) {
                output.cancelWrite();
            }
        };
        runners.apply(shard)
                .captureState(run.runKey(), checkRows.andThen(writeCapture), () -> pendingByShard.remove(shard));
    }

    private void handleWriteFailure(Throwable failure) {
        if (!(failure instanceof CorruptStateException
                || failure instanceof ExecutorLostException
                || failure instanceof CaptureLimitException)) {
            directory.recordWriteError(failure);
            nextWriteNanos = scope.getNanos() + scope.getSettings().worker().failureBackoffNanos();
        }
    }

    private void installIfCommitted(int shard, Uncommitted written) {
        Replica replica = store.getReplica(shard);
        Runnable discard = () -> {
            pendingByShard.remove(shard);
            written.file().discardFile();
        };
        if (!replica.contains(written.position())) {
            discard.run();
        } else if (written.position().tick() <= coordinator.getVerifiedTick(shard) && !isBeingDownloaded.test(shard)) {
            pendingByShard.put(shard, new Sealing());
            scope.submit(
                    Environment.Lane.DISK,
                    () -> CheckpointFile.sealFile(written.file().getFile()),
                    layout -> {
                        if (replica.contains(written.position())) {
                            pendingByShard.remove(shard);
                            store.installCheckpoint(shard, written.file(), written.position(), layout);
                        } else {
                            discard.run();
                        }
                    },
                    failure -> {
                        directory.recordWriteError(failure);
                        discard.run();
                    });
        }
    }
}
