package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.Environment;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** A task that may be queued on several lanes. The first thread that takes it executes it. */
final class PendingTask<T> {
    private final Callable<T> task;
    private final boolean isTickWork;
    private final Consumer<T> onSuccess;
    private final Consumer<Throwable> onFailure;
    private final AtomicBoolean isTaken = new AtomicBoolean();
    private boolean isMoved;

    PendingTask(Callable<T> task, boolean isTickWork, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
        this.task = task;
        this.isTickWork = isTickWork;
        this.onSuccess = onSuccess;
        this.onFailure = onFailure;
    }

    boolean isTickWork() {
        return isTickWork;
    }

    boolean isMoved() {
        return isMoved;
    }

    void startTask(ExecutorSlot.Launcher<T> launcher) {
        var isDuplicate = new AtomicBoolean();
        launcher.startTask(
                () -> {
                    if (isTaken.getAndSet(true)) {
                        isDuplicate.set(true);
                        throw new CancellationException("Another thread has taken the task");
                    }
                    return task.call();
                },
                onSuccess,
                failure -> {
                    if (!isDuplicate.get()) {
                        onFailure.accept(failure);
                    }
                });
    }

    /** Queues the task on a second lane too, unless it has started or is queued there. */
    boolean tryMove(Environment environment) {
        if (isMoved || isTaken.get()) {
            return false;
        }
        isMoved = true;
        // A tick that one shard has executed may block another, so tick work could take all threads from the replays.
        queueOnLane(environment, isTickWork ? Environment.Lane.BACKGROUND_COMPUTE : Environment.Lane.DISK);
        return true;
    }

    /** Queues the task on {@code lane} too, unless it has started. */
    void queueOnLane(Environment environment, Environment.Lane lane) {
        if (!isTaken.get()) {
            startTask((work, success, failure) -> environment.submit(lane, work, success, failure));
        }
    }
}
