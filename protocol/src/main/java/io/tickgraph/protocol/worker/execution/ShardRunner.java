package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.replica.PinnedRecords;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.LogRecord;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives one shard's executor. In every role it loads the replica's checkpoint and replays the log, checking each
 * position; a primary then executes released ticks. Recovery, takeover, migration, standbys and audits all use this.
 */
public final class ShardRunner {
    /** A larger record fills packets of its own, so it gains nothing by waiting for later ones. */
    private static final int MAX_UNVERIFIED_RECORD_BYTES = 256 << 10;

    /** The batches of a shorter tick take less time than a task of their own. */
    private static final long MIN_EARLY_BATCHES_TICK_NANOS = 700_000;

    private static final int PRIMARY_SLICE_FACTOR = 12;
    private static final int MAX_SLICE_RECORDS = 256;
    private static final long MAX_SLICE_BYTES = 16L << 20;
    private static final int NO_DEADLINE = Integer.MAX_VALUE;

    private final Environment environment;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final SignalHeap heap;
    private final TickSource ticks;
    private final TickTasks tickTasks;
    private final VerificationQueue verifications;
    private final int shard;
    private final Replica replica;
    private final ExecutorSlot slot;
    private final ShardFaults faults;
    private final ArrayDeque<Operation> operations = new ArrayDeque<>();
    private long loadStartNanos;

    /** From the request of a capture until its release. */
    private boolean isCapturing;

    /** The executor verifies its state when it is idle, and at the latest after this tick. */
    private int verificationDeadlineTick = NO_DEADLINE;

    private record Operation(Consumer<LoadedShard> start, Runnable onAbort, long requestNanos) {}

    public ShardRunner(
            Environment environment,
            CoordinatorView coordinator,
            ReplicaStore store,
            ShardLoader loader,
            TickSource ticks,
            TickTasks tickTasks,
            VerificationQueue verifications,
            int shard) {
        this.environment = environment;
        this.coordinator = coordinator;
        this.store = store;
        this.ticks = ticks;
        this.tickTasks = tickTasks;
        this.verifications = verifications;
        this.shard = shard;
        run = loader.run;
        heap = loader.heap;
        replica = store.getReplica(shard);
        slot = new ExecutorSlot(environment, loader, shard, this::startNextTask);
        faults = new ShardFaults(coordinator, store, loader.topologies, shard);
    }

    public @Nullable LoadedShard findLoaded() {
        return slot.findLoaded();
    }

    public boolean lacksMemory() {
        return slot.lacksMemory();
    }

    public Report.@Nullable Fault findFault() {
        return faults.findFault();
    }

    /** Starts whatever the shard should do next. Called after every change that may enable something. */
    public void startNextTask() {
        faults.withdrawObsoleteMismatch();
        boolean needsExecutor = coordinator.getPlacement().needsExecutor(shard) && faults.findFault() == null;
        LoadedShard loaded = slot.findLoaded();
        if (!needsExecutor || (loaded != null && slot.isIdle() && !replica.contains(loaded.getVerifiedPosition()))) {
            slot.discardExecutor();
            loaded = null;
        }
        while (slot.findLoaded() == null && !operations.isEmpty()) {
            operations.removeFirst().onAbort().run();
        }
        if (needsExecutor && slot.canLoad() && !awaitsCheckpoint()) {
            loadExecutor();
        } else if (loaded != null && slot.isIdle()) {
            loaded.dropObsoleteResults(coordinator.getCommittedTick(), coordinator.getSealedTick());
            advanceExecutor(loaded);
        }
    }

    /** Asks for a verification in the executor's next idle time. */
    public void requestVerification() {
        LoadedShard loaded = slot.findLoaded();
        if (loaded != null && loaded.hasUnverifiedRecords()) {
            verificationDeadlineTick =
                    Math.min(verificationDeadlineTick, loaded.getPosition().tick() + 1);
            startNextTask();
        } else {
            verifications.handleVerified(shard);
        }
    }

    public void flipStateBit(long bitIndex) {
        runExclusively(loaded -> Executors.callable(() -> loaded.executor.flipStateBit(bitIndex)), _ -> {}, () -> {});
    }

    /** Runs a task between two ticks, on verified state. Exactly one of the callbacks runs. */
    <T> void runExclusively(Function<LoadedShard, Callable<T>> createTask, Consumer<T> onSuccess, Runnable onAbort) {
        operations.add(new Operation(
                loaded -> slot.runTask(selectLane(), createTask.apply(loaded), onSuccess, failure -> {
                    faults.handleFailure(loaded.getPosition().tick() + 1, failure);
                    onAbort.run();
                }),
                onAbort,
                environment.getNanos()));
        startNextTask();
    }

    boolean canCapture() {
        return slot.findLoaded() != null && !isCapturing;
    }

    /** Captures the state for a file with {@code runKey}. Requires {@link #canCapture}. */
    void captureState(long runKey, Consumer<Capture> onSuccess, Runnable onAbort) {
        isCapturing = true;
        runExclusively(
                loaded -> loaded.createCaptureTask(shard, runKey, failure -> {
                    failure.ifPresent(this::handleWriteFailure);
                    loaded.closeCapture();
                    isCapturing = false;
                    slot.removeUser();
                }),
                capture -> {
                    slot.addUser();
                    onSuccess.accept(capture);
                },
                () -> {
                    isCapturing = false;
                    onAbort.run();
                });
    }

    /** Discards the executor if its state or rows could not be written because they are corrupt or lost. */
    void handleWriteFailure(Throwable failure) {
        if (failure instanceof CorruptStateException || failure instanceof ExecutorLostException) {
            slot.discardExecutor();
            faults.handleFailure(replica.getLastPosition().tick(), failure);
        }
    }

    public void discardExecutor() {
        slot.discardExecutor();
    }

    private boolean isPrimary() {
        return coordinator.getPlacement().hasRole(shard, Role.PRIMARY);
    }

    /** An outdated replica of a light shard is about to be replaced, so an executor on it would be built in vain. */
    private boolean awaitsCheckpoint() {
        return !run.spec().isHeavy(shard)
                && replica.getLastPosition().tick()
                        < coordinator.getPlacement().getShard(shard).committed().tick();
    }

    private Environment.Lane selectLane() {
        boolean isOverdue = !run.spec().isHeavy(shard)
                && environment.getNanos() - loadStartNanos
                        > environment.getSettings().worker().maxBackgroundReplayNanos();
        return isPrimary() || run.spec().verifiesAll() || isOverdue
                ? Environment.Lane.COMPUTE
                : Environment.Lane.BACKGROUND_COMPUTE;
    }

    private void advanceExecutor(LoadedShard loaded) {
        boolean isBehindLog =
                replica.getLastPosition().tick() > loaded.getVerifiedPosition().tick();
        boolean isOperationDue = isOperationDue(loaded);
        boolean canExecute = isPrimary() && !isBehindLog && !isOperationDue;
        int lastTick = loaded.getPosition().tick();
        if (loaded.hasUnverifiedRecords() && (!canExecute || lastTick >= verificationDeadlineTick)) {
            verifyState(loaded);
        } else if (isOperationDue) {
            operations.removeFirst().start().accept(loaded);
        } else if (slot.isThrottled()) {
            if (loaded.hasUnverifiedRecords()) {
                verifyState(loaded); // Lets the log free the records.
            }
        } else if (isBehindLog) {
            replayLog(loaded);
        } else if (canExecute) {
            advancePrimary(loaded);
        }
    }

    private void advancePrimary(LoadedShard loaded) {
        TickSource.ReadyTick ready = store.getLog().isCongested()
                ? null
                : ticks.findReadyTick(shard, loaded.getPosition().tick());
        Supplier<BatchSet> batches = ready == null ? findEarlyBatches(loaded) : null;
        if (ready != null) {
            executeTick(loaded, ready);
        } else if (loaded.needsPreparation()) {
            runEarlyWork(loaded, loaded.executor::prepareNextTick, loaded::recordPreparation);
        } else if (batches != null) {
            runEarlyWork(loaded, () -> loaded.executor.prepareBatches(batches.get()), loaded::recordBatchPreparation);
        } else if (verificationDeadlineTick != NO_DEADLINE) {
            verifyState(loaded);
        }
    }

    /** A capture undoes the early work of the next tick, so it waits briefly for that tick to be executed. */
    private boolean isOperationDue(LoadedShard loaded) {
        return !operations.isEmpty()
                && (!isCapturing
                        || loaded.needsPreparation()
                        || environment.getNanos() - operations.getFirst().requestNanos()
                                > environment.getSettings().worker().maxDeferralNanos());
    }

    /** A heavy state is restored on a disk thread, so that it does not hold up the ticks of other shards. */
    private void loadExecutor() {
        LogPosition checkpoint = replica.getCheckpoint();
        loadStartNanos = environment.getNanos();
        slot.loadExecutor(
                run.spec().isHeavy(shard) ? Environment.Lane.DISK : selectLane(),
                checkpoint.tick() >= 0,
                loaded -> {
                    if (replica.contains(loaded.getPosition())) {
                        ticks.handleOutbox(shard, loaded.getPosition().tick());
                    } else if (replica.hasStableCheckpoint(checkpoint)) {
                        store.dropDamagedReplica(
                                shard, new IOException("The checkpoint file is not the one that was installed"));
                    }
                },
                failure -> {
                    if (replica.hasStableCheckpoint(checkpoint)) {
                        faults.handleFailure(coordinator.getCommittedTick() + 1, failure);
                    }
                });
    }

    private void replayLog(LoadedShard loaded) {
        PinnedRecords records =
                store.pinRecords(shard, loaded.getPosition().tick(), MAX_SLICE_RECORDS, MAX_SLICE_BYTES);
        var replay = new Replay(run, records);
        long sliceNanos =
                environment.getSettings().worker().replaySliceNanos() * (isPrimary() ? PRIMARY_SLICE_FACTOR : 1);
        slot.runAllocatingTask(
                slot.createLauncher(selectLane()),
                () -> replay.replayRecords(environment, loaded.executor, sliceNanos),
                _ -> replay.getHeapBytes(),
                records.release(),
                isReproduced -> {
                    records.release().run();
                    if (isReproduced) {
                        replay.getReproducedTicks().forEach(executed -> acceptTick(executed, true));

                    } else {
                        slot.discardExecutor();
                        faults.handleMismatch(
                                replay.getFailedTick(), "a replay produced another result than the recorded execution");
                    }
                },
                failure -> {
                    records.release().run();
                    faults.handleReplayFailure(replay.getFailedTick(), failure);
                });
    }

    private void executeTick(LoadedShard loaded, TickSource.ReadyTick ready) {
        // After a takeover, the next commit waits for this tick.
        boolean isFirstExecution = !loaded.hasExecutedLastTick();
        var request = new ExecutedTick.Request(
                shard, loaded.getPosition(), ready.tick(), ready.inputs(), null, loaded.getEarlyNanos());
        slot.runAllocatingTask(
                createTickLauncher(loaded),
                () -> {
                    ExecutedTick executed = ExecutedTick.execute(environment, run, loaded.executor, request);
                    heap.checkShardBytes(executed.outbox().data().length);
                    return executed;
                },
                ExecutedTick::getHeapBytes,
                () -> {},
                executed -> {
                    boolean isUrgent = isFirstExecution
                            || ready.tick() == run.spec().finalTick()
                            || executed.report().logBytes() > MAX_UNVERIFIED_RECORD_BYTES;
                    if (verifications.addShard(shard, isUrgent)) {
                        verificationDeadlineTick = ready.tick();
                    }
                    acceptTick(executed, false);
                },
                failure -> faults.handleFailure(ready.tick(), failure));
    }

    private <T> ExecutorSlot.Launcher<T> createTickLauncher(LoadedShard loaded) {
        return (task, onSuccess, onFailure) -> tickTasks.addTask(
                loaded.getPosition().tick() + 1, loaded.getLastTickNanos(), task, onSuccess, onFailure);
    }

    private @Nullable Supplier<BatchSet> findEarlyBatches(LoadedShard loaded) {
        boolean isWorthTask = loaded.getLastTickNanos() >= MIN_EARLY_BATCHES_TICK_NANOS
                && replica.getLastRecordBytes() <= MAX_UNVERIFIED_RECORD_BYTES;
        return isWorthTask && !loaded.hasPreparedBatches()
                ? ticks.findArrivedBatches(shard, loaded.getPosition().tick())
                : null;
    }

    private void runEarlyWork(LoadedShard loaded, Runnable work, Consumer<Long> recordDuration) {
        slot.runTask(
                createTickLauncher(loaded),
                () -> {
                    long startNanos = environment.getNanos();
                    work.run();
                    return environment.getNanos() - startNanos;
                },
                recordDuration,
                failure -> faults.handleFailure(loaded.getPosition().tick() + 1, failure));
    }

    /** No record reaches a disk or a follower earlier, so every tick that can be committed has been verified. */
    private void verifyState(LoadedShard loaded) {
        slot.runTask(
                Environment.Lane.COMPUTE,
                Executors.callable(loaded.executor::verifyState),
                _ -> {
                    verificationDeadlineTick = NO_DEADLINE;
                    loaded.takeVerifiedRecords().forEach(this::appendRecord);
                    verifications.handleVerified(shard);
                },
                failure -> faults.handleFailure(loaded.getPosition().tick(), failure));
    }

    private void appendRecord(LogRecord record) {
        LogRecord.Header header = record.decodeHeader();
        if (slot.findLoaded() != null && !store.appendRecord(record, header) && !replica.contains(header.position())) {
            // Another executor's record arrived meanwhile. Replaying it shows which of the two is reproducible.
            slot.discardExecutor();
        }
    }

    private void acceptTick(ExecutedTick executed, boolean isReplayed) {
        LoadedShard loaded = slot.findLoaded();
        if (loaded != null) {
            loaded.addTick(executed, isReplayed);
            faults.recordTick(executed.getPosition().tick(), isReplayed);
            ticks.handleOutbox(shard, executed.getPosition().tick());
        }
    }
}
