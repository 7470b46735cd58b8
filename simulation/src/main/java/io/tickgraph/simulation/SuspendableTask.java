package io.tickgraph.simulation;

import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A task with a stack of its own, so that it can block in the middle of a disk call. Either it or the thread of the
 * event queue runs, never both, which keeps the simulation deterministic.
 */
final class SuspendableTask {
    private static final ScopedValue<SuspendableTask> CURRENT = ScopedValue.newInstance();

    private final Semaphore taskPermit = new Semaphore(0);
    private final Semaphore callerPermit = new Semaphore(0);
    private boolean isFinished;
    private @Nullable Throwable failure;

    /** {@code body} starts with the first {@link #resumeTask}. */
    SuspendableTask(Runnable body) {
        Thread.startVirtualThread(() -> {
            taskPermit.acquireUninterruptibly();
            try {
                ScopedValue.where(CURRENT, this).run(body);
            } catch (RuntimeException | Error thrown) {
                failure = thrown;
            }
            isFinished = true;
            callerPermit.release();
        });
    }

    static boolean isInsideTask() {
        return CURRENT.isBound();
    }

    /** Returns from the {@link #resumeTask} that runs the calling task, and blocks until the next one. */
    static void suspendCurrentTask() {
        SuspendableTask task = CURRENT.get();
        task.callerPermit.release();
        task.taskPermit.acquireUninterruptibly();
    }

    /** Runs the task until it suspends or ends, and returns whether it has ended. */
    boolean resumeTask() {
        taskPermit.release();
        callerPermit.acquireUninterruptibly();
        if (failure != null) {
            throw new AssertionError("A suspendable task failed", failure);
        }
        return isFinished;
    }
}
