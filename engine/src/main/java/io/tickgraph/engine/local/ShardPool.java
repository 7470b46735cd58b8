package io.tickgraph.engine.local;

import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs one task per index on a fixed number of threads, including the calling one. */
final class ShardPool implements AutoCloseable {
    private final int threadCount;
    private final boolean isDescending;
    private final ForkJoinPool pool;

    ShardPool(int threadCount, boolean isDescending) {
        this.isDescending = isDescending;
        this.threadCount = threadCount;
        pool = new ForkJoinPool(Math.max(1, threadCount - 1));
    }

    /** Runs {@code task} for {@code 0..taskCount-1}. Rethrows a failure only after all threads have stopped. */
    void runTasks(int taskCount, IntConsumer task) {
        var nextIndex = new AtomicInteger();
        var firstFailure = new AtomicReference<@Nullable Throwable>();
        Runnable worker = () -> {
            try {
                for (int index = nextIndex.getAndIncrement(); index < taskCount; index = nextIndex.getAndIncrement()) {
                    task.accept(isDescending ? taskCount - 1 - index : index);
                }
            } catch (RuntimeException | Error failure) {
                firstFailure.compareAndSet(null, failure);
                nextIndex.set(taskCount);
            }
        };
        // On a thread of another ForkJoinPool, a join would run that pool's tasks, which may wait for the caller.
        var finishedWorkers = new Semaphore(0);
        int pooledWorkerCount = Math.max(0, Math.min(threadCount, taskCount) - 1);
        for (int index = 0; index < pooledWorkerCount; index++) {
            pool.execute(() -> {
                worker.run();
                finishedWorkers.release();
            });
        }
        worker.run();
        finishedWorkers.acquireUninterruptibly(pooledWorkerCount);
        if (firstFailure.get() instanceof RuntimeException exception) {
            throw exception;
        }
        if (firstFailure.get() instanceof Error error) {
            throw error;
        }
    }

    @Override
    public void close() {
        pool.close();
    }
}
