package io.tickgraph.protocol.worker.execution;

import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.protocol.worker.heap.TaskAdmission;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Owns the executor of one shard and runs one task at a time on it. Nothing is freed while a task or capture uses it. */
final class ExecutorSlot {
    private final Environment environment;
    private final ShardLoader loader;
    private final int shard;
    private final Runnable onIdle;
    private State state = State.UNLOADED;
    private @Nullable LoadedShard loaded;

    /** The running task, the open capture and the verification of the graph copy. */
    private int userCount;

    private long nextLoadNanos;
    private boolean isThrottled;

    private @Nullable PendingTask<?> pendingTask;

    /** Without the tasks that were moved to the background. */
    private long finishedTaskCount;

    /** The slot passes through these in order, but alternates between {@link #IDLE} and {@link #BUSY}. */
    private enum State {
        UNLOADED,
        /** Unloaded, because the last reservation or allocation failed. */
        OUT_OF_MEMORY,
        LOADING,
        IDLE,
        /** A task or its callback is running, so nothing that the callback triggers can start another task. */
        BUSY,
        /** The executor is discarded, but still in use. */
        RELEASING
    }

    /** Starts a task, and later calls exactly one of the callbacks. */
    interface Launcher<T> {
        void startTask(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure);
    }

    private record LaneLauncher<T>(Environment environment, Environment.Lane lane) implements Launcher<T> {
        @Override
        public void startTask(Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
            environment.submit(lane, task, onSuccess, onFailure);
        }
    }

    ExecutorSlot(Environment environment, ShardLoader loader, int shard, Runnable onIdle) {
        this.environment = environment;
        this.loader = loader;
        this.shard = shard;
        this.onIdle = onIdle;
        nextLoadNanos = environment.getNanos();
    }

    @Nullable
    LoadedShard findLoaded() {
        return state == State.IDLE || state == State.BUSY ? loaded : null;
    }

    /** A task or a capture may read the outboxes and rows of its executor even after that was discarded. */
    void visitTaskBuffers(Consumer<SpillableBytes> visitor) {
        if (loaded != null && userCount > 0) {
            loaded.visitBuffers(visitor);
        }
    }

    boolean isIdle() {
        return state == State.IDLE;
    }

    /** Returns whether a task, which may be the load, is queued or running. */
    boolean hasTask() {
        return pendingTask != null;
    }

    boolean lacksMemory() {
        return state == State.OUT_OF_MEMORY;
    }

    boolean canLoad() {
        return findLoaded() == null
                && userCount == 0
                && !isThrottled
                && environment.getNanos() - nextLoadNanos >= 0
                && loader.hasInputs(shard);
    }

    /**
     * Starts loading, if memory permits. Requires {@link #canLoad}.
     *
     * @param checkpointBytes the size of the checkpoint file, if there is one
     */
    void loadExecutor(
            Environment.Lane lane,
            boolean hasCheckpoint,
            long checkpointBytes,
            Consumer<LoadedShard> onSuccess,
            Consumer<Throwable> onFailure) {
        state = loader.tryReserveMemory(shard) ? State.LOADING : State.OUT_OF_MEMORY;
        if (state == State.LOADING) {
            submitAllocatingTask(
                    createLauncher(lane),
                    loader.createLoadTask(shard, hasCheckpoint),
                    hasCheckpoint ? loader.estimateHeaderHeapBytes(shard, checkpointBytes) : 0,
                    LoadedShard::getLastTickBytes,
                    () -> state = State.RELEASING,
                    result -> {
                        loaded = result;
                        state = State.BUSY;
                        onSuccess.accept(result);
                    },
                    onFailure);
        }
    }

    /** Requires {@link #isIdle}. A callback runs even if the executor is discarded meanwhile; a failure discards it. */
    <T> void runTask(Environment.Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        runTask(this.<T>createLauncher(lane), task, onSuccess, onFailure);
    }

    <T> void runTask(Launcher<T> launcher, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        submitTask(launcher, beginTask(task), onSuccess, onFailure);
    }

    /**
     * Like {@link #runTask}, for a task whose result holds signals. If the run has no heap for it, {@code onRefused} runs
     * instead, and the slot is throttled until it should try again.
     */
    <T> void runAllocatingTask(
            Launcher<Optional<T>> launcher,
            Callable<T> task,
            ToLongFunction<T> measureResult,
            Runnable onRefused,
            Consumer<T> onSuccess,
            Consumer<Throwable> onFailure) {
        submitAllocatingTask(
                launcher, beginTask(task), estimateTaskBytes(), measureResult, onRefused, onSuccess, onFailure);
    }

    boolean isThrottled() {
        return isThrottled;
    }

    void discardExecutor() {
        if (state == State.OUT_OF_MEMORY) {
            state = State.UNLOADED;
        } else if (findLoaded() != null) {
            state = State.RELEASING;
            freeIfUnused();
        }
    }

    /** Keeps a failure that recurs at once from occupying a thread. */
    void delayNextLoad() {
        nextLoadNanos =
                environment.getNanos() + environment.getSettings().worker().failureBackoffNanos();
    }

    void addUser() {
        userCount++;
    }

    void removeUser() {
        userCount--;
        freeIfUnused();
        onIdle.run();
    }

    <T> Launcher<T> createLauncher(Environment.Lane lane) {
        return new LaneLauncher<>(environment, lane);
    }

    /** Returns whether a task that executes part of a new tick is queued or running. */
    boolean hasTickWork() {
        return pendingTask != null && pendingTask.isTickWork();
    }

    long getFinishedTaskCount() {
        return finishedTaskCount;
    }

    /**
     * Offers the task to the background threads too, if no thread has started it. Returns whether it did.
     *
     * @param includesTickWork whether also to move a task that executes part of a new tick, and so may block
     */
    boolean moveQueuedTask(boolean includesTickWork) {
        return pendingTask != null
                && (includesTickWork || !pendingTask.isTickWork())
                && pendingTask.tryMove(environment);
    }

    /** Offers the task to the compute threads too, if no thread has started it. */
    void promoteQueuedTask() {
        if (pendingTask != null) {
            pendingTask.queueOnLane(environment, Environment.Lane.COMPUTE);
        }
    }

    private <T> Callable<T> beginTask(Callable<T> task) {
        LoadedShard current = Objects.requireNonNull(loaded);
        state = State.BUSY;
        return current.addTopologyCheck(task);
    }

    private long estimateTaskBytes() {
        LoadedShard current = Objects.requireNonNull(loaded);
        return current.getPosition().tick() < 0 ? loader.estimateSignalBytes(shard) : current.getLastTickBytes();
    }

    private <T> void submitAllocatingTask(
            Launcher<Optional<T>> launcher,
            Callable<T> task,
            long expectedBytes,
            ToLongFunction<T> measureResult,
            Runnable onRefused,
            Consumer<T> onSuccess,
            Consumer<Throwable> onFailure) {
        TaskAdmission.Attempt<T> attempt = loader.heap.getAdmission().createAttempt(task, expectedBytes, measureResult);
        Runnable retry = () -> {
            isThrottled = false;
            onIdle.run();
        };
        submitTask(
                launcher,
                attempt,
                result -> {
                    isThrottled = result.isEmpty();
                    result.ifPresent(value -> loader.heap.recordAllocation(measureResult.applyAsLong(value)));
                    result.ifPresentOrElse(onSuccess, onRefused);
                    attempt.finishAttempt(retry);
                },
                onFailure.andThen(_ -> attempt.finishAttempt(retry)));
    }

    private <T> void submitTask(
            Launcher<T> launcher, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        addUser();
        var pending = new PendingTask<>(
                task,
                !(launcher instanceof LaneLauncher),
                result -> {
                    finishPendingTask();
                    onSuccess.accept(result);
                    state = state == State.BUSY ? State.IDLE : state;
                    removeUser();
                },
                failure -> {
                    finishPendingTask();
                    state = failure instanceof OutOfMemoryError ? State.OUT_OF_MEMORY : State.RELEASING;
                    if (failure instanceof OutOfMemoryError
                            || failure instanceof Topologies.UnreadableException
                            || (failure instanceof ExecutorLostException lost && lost.isLocal())) {
                        delayNextLoad();
                    }
                    onFailure.accept(failure);
                    removeUser();
                });
        pendingTask = pending;
        pending.startTask(launcher);
    }

    private void finishPendingTask() {
        finishedTaskCount += Objects.requireNonNull(pendingTask).isMoved() ? 0 : 1;
        pendingTask = null;
    }

    private void freeIfUnused() {
        if (userCount == 0 && findLoaded() == null) {
            loader.releaseShard(shard, loaded);
            loaded = null;
            state = state == State.RELEASING ? State.UNLOADED : state;
        }
    }
}
