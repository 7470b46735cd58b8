package io.tickgraph.protocol;

import io.tickgraph.storage.MappedFile;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The environment of a component that ends before its process does. After {@link #close}, the component's effects and
 * callbacks are dropped, so its handlers need no checks of their own, and its pending timers do not keep it reachable.
 */
public final class TaskScope implements Environment {
    private final Environment parent;
    private final TaskSubmitter lanes;
    private final long runId;
    private final ProtocolSettings settings;
    private final Set<GuardedCallback> guardedCallbacks = new HashSet<>();
    private volatile boolean isClosed;
    private int pendingCount;
    private @Nullable Runnable onDrained;

    public TaskScope(Environment parent) {
        this(parent, parent.getSettings());
    }

    public TaskScope(Environment parent, ProtocolSettings settings) {
        this(parent, settings, parent, Message.NO_RUN_ID);
    }

    /** With a {@code runId}, {@link #getQueuedBytes(String)} omits bulk data and the traffic of other runs. */
    public TaskScope(Environment parent, ProtocolSettings settings, TaskSubmitter lanes, long runId) {
        this.settings = settings;
        this.runId = runId;
        this.lanes = lanes;
        this.parent = parent;
    }

    /** Starts work that later calls exactly one of the two callbacks. */
    @FunctionalInterface
    public interface Operation<T> {
        void start(Consumer<T> onSuccess, Consumer<Throwable> onFailure);
    }

    /** What the holders of a callback get instead of it. It refers neither to the scope nor, once that is closed, to the callback. */
    private static final class GuardedCallback implements Runnable {
        private @Nullable Runnable callback;

        @Override
        public void run() {
            if (callback != null) {
                callback.run();
            }
        }
    }

    /** May be called from a task, which should then end early. */
    public boolean isClosed() {
        return isClosed;
    }

    /** Closes the scope; {@code callback} runs once no task or operation is pending. */
    public void close(Runnable callback) {
        isClosed = true;
        guardedCallbacks.forEach(guarded -> guarded.callback = null);
        guardedCallbacks.clear();
        if (pendingCount == 0) {
            parent.schedule(0, callback);
        } else {
            onDrained = callback;
        }
    }

    /** Runs {@code operation} within the scope. A mapping that arrives after the scope is closed is unmapped. */
    public <T> void startOperation(Operation<T> operation, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        if (!isClosed) {
            pendingCount++;
            operation.start(
                    result -> completeOperation(onSuccess, result), failure -> completeOperation(onFailure, failure));
        }
    }

    /** Returns a callback that runs {@code callback} unless the scope is closed by then. Each call takes memory until then. */
    public Runnable guardCallback(Runnable callback) {
        var guarded = new GuardedCallback();
        attachCallback(guarded, callback);
        return guarded;
    }

    private void attachCallback(GuardedCallback guarded, Runnable callback) {
        if (!isClosed) {
            guarded.callback = callback;
            guardedCallbacks.add(guarded);
        }
    }

    private <T> void completeOperation(Consumer<T> callback, T value) {
        pendingCount--;
        if (!isClosed) {
            callback.accept(value);
            return;
        }
        if (value instanceof MappedFile mapping) {
            mapping.close();
        }
        if (pendingCount == 0 && onDrained != null) {
            onDrained.run();
        }
    }

    @Override
    public <T> void submit(Lane lane, Callable<T> task, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        startOperation((success, failure) -> lanes.submit(lane, task, success, failure), onSuccess, onFailure);
    }

    @Override
    public void schedule(long delayNanos, Runnable callback) {
        var guarded = new GuardedCallback();
        attachCallback(guarded, () -> {
            guardedCallbacks.remove(guarded);
            callback.run();
        });
        parent.schedule(delayNanos, guarded);
    }

    @Override
    public void send(String address, Message message) {
        if (!isClosed) {
            parent.send(address, message);
        }
    }

    @Override
    public long getNanos() {
        return parent.getNanos();
    }

    @Override
    public ProtocolSettings getSettings() {
        return settings;
    }

    @Override
    public void pauseTask(long durationNanos) {
        parent.pauseTask(durationNanos);
    }

    @Override
    public long getEpochMillis() {
        return parent.getEpochMillis();
    }

    @Override
    public long getQueuedBytes(String address) {
        return runId == Message.NO_RUN_ID
                ? parent.getQueuedBytes(address)
                : parent.getQueuedBytesForRun(address, runId);
    }

    @Override
    public void discardMessages(long discardedRunId) {
        parent.discardMessages(discardedRunId);
    }

    @Override
    public void halt(String reason) {
        parent.halt(reason);
    }
}
