package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.message.Role;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MappedFile;
import io.tickgraph.storage.ResidentBlobs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Owns the memory, topology and executor of one shard, and runs one task at a time on the executor. Nothing is
 * freed while a task or a capture uses it.
 */
final class ExecutorSlot {
    private static final long RETRY_DELAY_NANOS = SECOND_NANOS;

    /** A larger state is restored on a disk thread, so that it does not hold up the ticks of other shards. */
    private static final long MAX_URGENT_RESTORE_BYTES = 64L << 20;

    /** A light shard's standby or auditor that has not caught up in this time stops yielding the CPU to ticks. */
    private static final long MAX_BACKGROUND_NANOS = 3 * SECOND_NANOS;

    private final RunContext context;
    private final int shard;
    private final Runnable onIdle;
    private final BlobRef topologyBlob;

    /** Written by the loading task, so that closing the run finds it even if the task's callback is dropped. */
    private volatile @Nullable LoadedShard owned;

    private volatile @Nullable MappedFile topology;
    private volatile @Nullable StateCapture capture;
    private @Nullable LoadedShard loaded;
    private long loadStartNanos;
    private boolean isBusy;
    private boolean hasMemory;

    private boolean lacksMemory;

    /** Work that needs the executor to itself. */
    @FunctionalInterface
    interface Task<T> {
        T run(ShardExecutor executor) throws Exception;
    }

    ExecutorSlot(RunContext context, int shard, Runnable onIdle) {
        this.context = context;
        this.shard = shard;
        this.onIdle = onIdle;
        topologyBlob = context.graph.shards().get(shard);
    }

    @Nullable
    LoadedShard getLoaded() {
        return loaded;
    }

    boolean isBusy() {
        return isBusy;
    }

    boolean hasCapture() {
        return capture != null;
    }

    boolean lacksMemory() {
        return lacksMemory;
    }

    /** Takes the next step toward an executor, if memory and topology permit. */
    void loadExecutor(
            ShardProgram program,
            boolean hasCheckpoint,
            Consumer<LoadedShard> onSuccess,
            Consumer<Throwable> onFailure) {
        if (hasMemory || !context.worker.blobs.containsBlob(topologyBlob)) {
            return;
        }
        hasMemory = context.worker.reserveMemory(
                context.generation.runId(), context.spec.memoryBytes()[shard]);
        lacksMemory = !hasMemory;
        if (hasMemory) {
            loadStartNanos = context.scope.getNanos();
            boolean isUrgent = context.spec.stateBytes()[shard] <= MAX_URGENT_RESTORE_BYTES;
            submitTask(
                    isUrgent ? selectComputeLane() : Environment.Lane.DISK,
                    () -> {
                        ResidentBlobs.Copy content = context.worker.topologies.loadBlob(topologyBlob);
                        topology = content;
                        LoadedShard result = LoadedShard.load(context, program, shard, content, hasCheckpoint);
                        owned = result;
                        return result;
                    },
                    result -> {
                        loaded = result;
                        onSuccess.accept(result);
                    },
                    onFailure);
        }
    }

    /** Runs {@code task} on the loaded executor. The callbacks run even if the executor is discarded meanwhile. */
    <T> void runTask(Task<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        LoadedShard current = Objects.requireNonNull(loaded);
        submitTask(
                selectComputeLane(),
                () -> {
                    try {
                        return task.run(current.executor);
                    } catch (RuntimeException exception) {
                        current.verifyTopology();
                        throw exception;
                    }
                },
                onSuccess,
                onFailure);
    }

    private Environment.Lane selectComputeLane() {
        boolean isAwaited = context.placement.hasRole(shard, Role.PRIMARY) || context.spec.verifiesAll();
        boolean isOverdue =
                !context.spec.isHeavy(shard) && context.scope.getNanos() - loadStartNanos > MAX_BACKGROUND_NANOS;
        return isAwaited || isOverdue ? Environment.Lane.COMPUTE : Environment.Lane.BACKGROUND_COMPUTE;
    }

    /** Opens the capture that {@link #closeCapture} closes. Runs in a task. */
    StateCapture openCapture(ShardExecutor executor, boolean includeVertexIds) {
        StateCapture opened = executor.captureState(includeVertexIds);
        capture = opened;
        return opened;
    }

    void closeCapture() {
        Objects.requireNonNull(capture).close();
        capture = null;
        freeUnused();
        onIdle.run();
    }

    void discardExecutor() {
        loaded = null;
        lacksMemory = false;
        freeUnused();
    }

    /** Returns what must be closed, in order, once the run has no pending task. */
    List<AutoCloseable> takeResources() {

        var resources = new ArrayList<AutoCloseable>();
        if (capture != null) {
            resources.add(capture);
        }
        resources.addAll(detachUnused());
        return resources;
    }

    private <T> void submitTask(
            Environment.Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        isBusy = true;
        context.scope.submit(
                lane,
                task,
                result -> {
                    onSuccess.accept(result);
                    finishTask();
                },
                failure -> {
                    loaded = null;
                    if (topology == null && failure instanceof IOException) {
                        context.repairTopology(shard, failure);
                        context.scope.schedule(RETRY_DELAY_NANOS, this::finishTask);
                        return;
                    }
                    onFailure.accept(failure);
                    if (failure instanceof OutOfMemoryError) {
                        lacksMemory = true;
                        context.scope.schedule(RETRY_DELAY_NANOS, this::finishTask);
                    } else {
                        finishTask();
                    }
                });
    }

    private void finishTask() {
        isBusy = false;
        freeUnused();
        onIdle.run();
    }

    private void freeUnused() {
        if (!isBusy && capture == null && loaded == null && hasMemory) {
            context.worker.closeResources(detachUnused(), () -> {});
        }
    }

    private List<AutoCloseable> detachUnused() {
        var resources = new ArrayList<AutoCloseable>();
        LoadedShard unused = owned;
        if (unused != null) {
            resources.add(unused.executor);
            owned = null;
        }
        if (hasMemory) {
            context.worker.releaseMemory(
                    context.generation.runId(), context.spec.memoryBytes()[shard]);
            hasMemory = false;
        }
        if (topology != null) {
            resources.add(topology);
            topology = null;
        }

        return resources;
    }
}
