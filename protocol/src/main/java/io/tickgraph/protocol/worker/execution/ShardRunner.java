package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.protocol.worker.replica.PinnedRecords;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.storage.LogPosition;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one shard's executor. In every role it loads the replica's checkpoint and replays the log, checking each
 * position; a primary then executes released ticks. Recovery, takeover, migration, standbys and audits all use this.
 */
public final class ShardRunner {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardRunner.class);

    private static final int PRIMARY_SLICE_FACTOR = 12;
    static final int MAX_SLICE_RECORDS = 256;
    static final long MAX_SLICE_BYTES = 16L << 20;

    private final Environment environment;
    private final RunDescription run;
    private final CoordinatorView coordinator;
    private final ReplicaStore store;
    private final TickSource ticks;
    private final int shard;

    /** Whether this is the primary's second executor, which only checks the log; see {@link LocalReplays}. */
    private final boolean isLocalReplay;

    private final Replica replica;
    private final ExecutorSlot slot;
    private final ShardFaults faults;
    private final PrimaryTasks primaryTasks;
    private final GraphCheck graphCheck;
    private final CaptureThrottle captureThrottle;
    private final ReplayPriority replayPriority;
    private final ReserveQueue reserves;
    private final ArrayDeque<Operation> operations = new ArrayDeque<>();
    private long loadStartNanos;

    /** The last position that an executor has reached by replaying only the records of other processes. */
    private LogPosition foreignReplayPosition = LogPosition.INITIAL;

    /** From the request of a capture until its release. */
    private boolean isCapturing;

    private boolean isCaptureExpedited;

    /** Whether a load or replay task waits for idle time, and has not been promoted. */
    private boolean isReplayYielding;

    /** Whether {@link #reserves} counts this shard's task as running. */
    private boolean isAdmitted;

    private record Operation(Consumer<LoadedShard> start, Runnable onAbort, Kind kind, long requestNanos) {
        enum Kind {
            CAPTURE,
            /** It may precede every tick, so it does not wait for the last records to enter the log. */
            SETUP_ROUND,
            OTHER
        }
    }

    public ShardRunner(
            Environment environment,
            CoordinatorView coordinator,
            ReplicaStore store,
            ShardLoader loader,
            TickSource ticks,
            VerificationQueue verifications,
            GraphVerifier graphVerifier,
            ReserveQueue reserves,
            int shard) {
        this.reserves = reserves;
        this.environment = environment;
        this.coordinator = coordinator;
        this.store = store;
        this.ticks = ticks;
        this.shard = shard;
        run = loader.run;
        isLocalReplay = loader.use == MemoryBudget.Use.LOCAL_REPLAY;
        replica = store.getReplica(shard);
        slot = new ExecutorSlot(environment, loader, shard, this::startNextTask);
        faults = new ShardFaults(coordinator, store, loader.topologies, shard, run.spec(), slot::delayNextLoad);
        captureThrottle = new CaptureThrottle(environment, loader, slot, faults, shard, this::startNextTask);
        replayPriority = new ReplayPriority(environment.getSettings().worker());
        primaryTasks = new PrimaryTasks(environment, store, loader, ticks, verifications, slot, faults, shard);
        graphCheck = new GraphCheck(
                coordinator,
                graphVerifier,
                replica,
                slot,
                faults,
                shard,
                run.getTopology(shard).sizeBytes());
    }

    public @Nullable LoadedShard findLoaded() {
        return slot.findLoaded();
    }

    public void visitTaskBuffers(Consumer<SpillableBytes> visitor) {
        slot.visitTaskBuffers(visitor);
    }

    public boolean lacksMemory() {
        return slot.lacksMemory();
    }

    /** Returns why this machine cannot provide the executor that the shard needs, or an empty string. */
    public String getExecutorError() {
        return faults.getExecutorError();
    }

    public Report.@Nullable Fault findFault() {
        return faults.findFault();
    }

    /** Returns the last tick that this runner has reproduced as the second executor of another process's ticks, or -1. */
    int findForeignReplayTick() {
        return replica.contains(foreignReplayPosition) ? foreignReplayPosition.tick() : -1;
    }

    /** See {@link Report.ReplicaStatus#graphVerifiedTick}. */
    public int findGraphVerifiedTick() {
        return graphCheck.findVerifiedTick();
    }

    /** Starts whatever the shard should do next. Called after every change that may enable something. */
    public void startNextTask() {
        releaseAdmission();
        startTaskIfDue();
        releaseAdmission();
        reserves.dispatchWaitingShards();
    }

    private void startTaskIfDue() {
        faults.withdrawObsoleteMismatch();
        boolean needsExecutor = isAssigned() && faults.findFault() == null;
        LoadedShard loaded = slot.findLoaded();
        // Without memory there is no further attempt, so an error would outlast its cause.
        if (!needsExecutor || loaded != null || slot.lacksMemory()) {
            faults.clearExecutorError();
        }
        if (!needsExecutor || (loaded != null && slot.isIdle() && !replica.contains(loaded.getVerifiedPosition()))) {
            slot.discardExecutor();
            loaded = null;
        }
        while (slot.findLoaded() == null && !operations.isEmpty()) {
            operations.removeFirst().onAbort().run();
        }
        if (!isLocalReplay) {
            graphCheck.requestIfDue(primaryTasks.getUrgentTick());
        }
        if (needsExecutor && slot.canLoad() && !awaitsCheckpoint()) {
            if (tryAdmitTask()) {
                loadExecutor();
            }
        } else if (loaded != null && slot.isIdle()) {
            if (isLocalReplay) {
                loaded.dropAllResults();
            } else {
                loaded.dropObsoleteResults(coordinator.getCommittedTick(), coordinator.getSealedTick());
            }
            isReplayYielding = false;
            advanceExecutor(loaded);
        } else if (isReplayYielding && !isReserve() && (loaded == null || !canReplayInIdleTime(loaded))) {
            isReplayYielding = false;
            slot.promoteQueuedTask();
        }
    }

    /** Asks for a verification in the executor's next idle time. */
    public void requestVerification() {
        primaryTasks.requestVerification();
        startNextTask();
    }

    public void flipStateBit(long bitIndex) {
        runExclusively(
                loaded -> Executors.callable(() -> loaded.flipStateBit(bitIndex)),
                _ -> {},
                () -> LOGGER.info("Ignored the flip of bit={}: shard={} has no executor here", bitIndex, shard));
    }

    /** Runs a task between two ticks, on verified state. Exactly one of the callbacks runs. */
    <T> void runExclusively(Function<LoadedShard, Callable<T>> createTask, Consumer<T> onSuccess, Runnable onAbort) {
        addOperation(Operation.Kind.OTHER, createTask, onSuccess, onAbort);
    }

    /** Like {@link #runExclusively}, for a task that verifies the state itself. */
    <T> void runSetupRound(Function<LoadedShard, Callable<T>> createTask, Consumer<T> onSuccess, Runnable onAbort) {
        addOperation(Operation.Kind.SETUP_ROUND, createTask, onSuccess, onAbort);
    }

    private <T> void addOperation(
            Operation.Kind kind,
            Function<LoadedShard, Callable<T>> createTask,
            Consumer<T> onSuccess,
            Runnable onAbort) {
        operations.add(new Operation(
                loaded -> slot.runTask(selectLane(), createTask.apply(loaded), onSuccess, failure -> {
                    faults.handleFailure(loaded.getPosition().tick() + 1, failure);
                    onAbort.run();
                }),
                onAbort,
                kind,
                environment.getNanos()));
        startNextTask();
    }

    long getFinishedTaskCount() {
        return slot.getFinishedTaskCount();
    }

    /** Moves a queued task to the background threads, unless it would work on a tick after both {@code lastUnblockedTick} and the log. A standby has tick work if it was demoted while that task was queued. */
    boolean moveQueuedTask(int lastUnblockedTick) {
        LoadedShard loaded = slot.findLoaded();
        return slot.moveQueuedTask(loaded == null
                || loaded.getPosition().tick()
                        < Math.max(lastUnblockedTick, replica.getLastPosition().tick()));
    }

    /** See {@link PrimaryTasks#startSecondExecution}. */
    boolean startSecondExecution(Consumer<Boolean> onFinished) {
        return primaryTasks.startSecondExecution(onFinished);
    }

    boolean canCapture() {
        return slot.findLoaded() != null && !isCapturing;
    }

    /** Captures the state for a file with {@code runKey}. Requires {@link #canCapture}. */
    void captureState(long runKey, Consumer<Capture> onSuccess, Runnable onAbort) {
        isCapturing = true;
        isCaptureExpedited = false;
        addOperation(
                Operation.Kind.CAPTURE,
                loaded -> loaded.createCaptureTask(shard, runKey, failure -> {
                    failure.ifPresent(this::handleWriteFailure);
                    loaded.closeCapture();
                    captureThrottle.setCaptureOpen(false);
                    isCapturing = false;
                    slot.removeUser();
                }),
                capture -> {
                    slot.addUser();
                    captureThrottle.setCaptureOpen(true);
                    onSuccess.accept(capture);
                },
                () -> {
                    isCapturing = false;
                    onAbort.run();
                });
    }

    /** Stops a requested capture from waiting for the next tick, because the barrier waits for the capture. */
    void expediteCapture() {
        isCaptureExpedited = true;
        startNextTask();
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

    private boolean isAssigned() {
        return isLocalReplay
                ? coordinator.needsLocalReplay(shard)
                : coordinator.getPlacement().needsExecutor(shard);
    }

    private void publishOutbox(int tick) {
        if (!isLocalReplay) {
            ticks.handleOutbox(shard, tick);
        }
    }

    private boolean isPrimary() {
        return !isLocalReplay && coordinator.getPlacement().hasRole(shard, Role.PRIMARY);
    }

    private boolean isReserve() {
        return !isLocalReplay && coordinator.getPlacement().hasRole(shard, Role.RESERVE);
    }

    /** Returns whether a load or a replay may start now. */
    private boolean tryAdmitTask() {
        isAdmitted = isReserve() && reserves.tryAdmit(shard, this::startNextTask);
        return isAdmitted || !isReserve();
    }

    private void releaseAdmission() {
        if (isAdmitted && !slot.hasTask()) {
            isAdmitted = false;
            reserves.releaseShard(shard);
        }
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
        return isPrimary() || run.spec().getPolicy().verifiesEveryTick() || isOverdue
                ? Environment.Lane.COMPUTE
                : Environment.Lane.BACKGROUND_COMPUTE;
    }

    private Environment.Lane selectReplayLane() {
        return isReplayYielding ? Environment.Lane.BACKGROUND_COMPUTE : selectLane();
    }

    /** A standby or local replay of a built-in model takes idle time, unless a barrier, a handover or a late commit waits for it. */
    private boolean canReplayInIdleTime(LoadedShard loaded) {
        return run.spec().getPolicy().attributesDifferencesToMachines()
                && (isLocalReplay || coordinator.getPlacement().hasRole(shard, Role.STANDBY))
                && !coordinator.getPlacement().prioritizesStandbys
                && !coordinator.isBarrierAwaitingCommit()
                && !coordinator.hasDeferredTicks(shard)
                && loaded.getPosition().tick()
                        >= coordinator
                                .getPlacement()
                                .getShard(shard)
                                .committed()
                                .tick()
                && replayPriority.canWaitForIdleTime(
                        loaded.getPosition().tick(),
                        replica.getLastPosition().tick(),
                        loaded.getLastTickNanos(),
                        environment.getNanos());
    }

    private void advanceExecutor(LoadedShard loaded) {
        boolean isBehindLog =
                replica.getLastPosition().tick() > loaded.getVerifiedPosition().tick();
        boolean isOperationDue = isOperationDue(loaded);
        boolean needsCompleteLog = !isPrimary()
                || isBehindLog
                || (isOperationDue && operations.getFirst().kind() != Operation.Kind.SETUP_ROUND);

        if (loaded.hasUnverifiedRecords() && (needsCompleteLog || primaryTasks.isVerificationOverdue(loaded))) {
            primaryTasks.verifyState(loaded);
        } else if (isOperationDue) {
            operations.removeFirst().start().accept(loaded);
        } else if (slot.isThrottled()) {
            if (loaded.hasUnverifiedRecords()) {
                primaryTasks.verifyState(loaded); // Lets the log free the records.
            }
        } else if ((isBehindLog || isPrimary()) && captureThrottle.delaysTick(loaded)) {
            if (loaded.hasUnverifiedRecords() && primaryTasks.hasVerificationDeadline()) {
                primaryTasks.verifyState(loaded);
            } else {
                captureThrottle.checkMemory(loaded);
            }
        } else if (isBehindLog) {
            if (tryAdmitTask()) {
                replayLog(loaded);
            }
        } else if (isPrimary()) {
            primaryTasks.startNextTask(loaded);
        }
    }

    /** A capture undoes the early work of the next tick, so it waits briefly for that tick to be executed, unless another operation waits behind it. */
    private boolean isOperationDue(LoadedShard loaded) {
        return !operations.isEmpty()
                && (operations.size() > 1
                        || operations.getFirst().kind() != Operation.Kind.CAPTURE
                        || isCaptureExpedited
                        || loaded.needsPreparation()
                        || environment.getNanos() - operations.getFirst().requestNanos()
                                > environment.getSettings().worker().maxDeferralNanos());
    }

    /** A heavy state is restored on a disk thread, so that it does not hold up the ticks of other shards. */
    private void loadExecutor() {
        LogPosition checkpoint = replica.getCheckpoint();
        loadStartNanos = environment.getNanos();
        isReplayYielding = isReserve() && !run.spec().isHeavy(shard);
        slot.loadExecutor(
                run.spec().isHeavy(shard) ? Environment.Lane.DISK : selectReplayLane(),
                checkpoint.tick() >= 0,
                replica.getLayout().sizeBytes(),
                loaded -> {
                    if (replica.contains(loaded.getPosition())) {
                        publishOutbox(loaded.getPosition().tick());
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
        isReplayYielding = isReserve() || canReplayInIdleTime(loaded);
        slot.runAllocatingTask(
                slot.createLauncher(selectReplayLane()),
                () -> replay.replayRecords(environment, loaded, sliceNanos),
                _ -> replay.getHeapBytes(),
                records.release(),
                isReproduced -> {
                    records.release().run();
                    if (isReproduced) {
                        replay.getReproducedTicks().forEach(this::acceptReplayedTick);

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

    private void acceptReplayedTick(ExecutedTick executed) {
        LoadedShard loaded = slot.findLoaded();
        if (loaded != null) {
            loaded.addTick(executed, true);
            if (faults.getLastExecutedTick() <= loaded.getStatus().loadedTick()) {
                foreignReplayPosition = executed.getPosition();
            }
            faults.recordReplayedTick(executed.getPosition().tick());
            publishOutbox(executed.getPosition().tick());
        }
    }
}
