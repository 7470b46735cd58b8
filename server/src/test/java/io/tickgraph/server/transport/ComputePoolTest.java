package io.tickgraph.server.transport;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ComputePoolTest {
    @Test
    void endsIdleThreadsAndRunsLaterTasks() throws Exception {
        try (ComputePool pool = createPool(Duration.ofMinutes(1))) {
            for (int iteration = 0; iteration < 200; iteration++) {
                pool.stopIdleThreads();
                Thread thread = submitTask(pool, Thread::currentThread).get();
                // In the other iterations, the next task arrives while the thread is ending.
                while (iteration % 10 == 0 && !thread.join(Duration.ofMillis(1))) {
                    pool.stopIdleThreads();
                }
            }
            assertTrue(submitTask(pool, () -> true).get());
        }
    }

    @Test
    void keepsThreadsWhileTasksAreUnfinished() throws Exception {
        try (ComputePool pool = createPool(Duration.ofMinutes(1))) {
            var isReleased = new CompletableFuture<Boolean>();
            Future<Boolean> blockedTask = submitTask(pool, isReleased::get);
            Future<Boolean> queuedTask = submitTask(pool, () -> true);
            pool.stopIdleThreads();
            isReleased.complete(true);
            assertTrue(blockedTask.get() && queuedTask.get());
        }
    }

    @Test
    void replacesThreadWhoseTaskExceedsTimeout() throws Exception {
        try (ComputePool pool = createPool(Duration.ofMillis(50))) {
            var isReleased = new CompletableFuture<Boolean>();
            Future<Boolean> blockedTask = submitTask(pool, isReleased::get);
            assertFalse(submitTask(pool, blockedTask::isDone).get());
            isReleased.complete(true);
            assertTrue(blockedTask.get());
        }
    }

    private static ComputePool createPool(Duration taskTimeout) {
        return new ComputePool(1, Thread.ofPlatform().daemon().factory(), taskTimeout);
    }

    private static <T> Future<T> submitTask(ComputePool pool, Callable<T> task) {
        var future = new FutureTask<>(task);
        pool.executeTask(future);
        return future;
    }
}
