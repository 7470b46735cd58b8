package io.tickgraph.server.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ComputePoolTest {
    @Test
    void endsIdleThreadsAndRunsLaterTasks() throws Exception {
        try (ComputePool pool = createPool()) {
            for (int iteration = 0; iteration < 200; iteration++) {
                Thread thread = pool.submit(Thread::currentThread).get();
                // In the other iterations, the next task arrives while the thread is ending.
                if (iteration % 10 == 0) {
                    thread.join();
                }
            }
            assertEquals(
                    new ThreadScheduling(1, ThreadScheduling.ANY_CPU),
                    pool.submit(ThreadScheduling::getCurrent).get());
        }
    }

    @Test
    void keepsThreadsWhileTasksAreUnfinished() throws Exception {
        try (ComputePool pool = createPool()) {
            var isReleased = new CompletableFuture<Boolean>();
            Future<Boolean> blockedTask = pool.submit(isReleased::join);
            Future<Boolean> queuedTask = pool.submit(blockedTask::isDone);
            assertFalse(queuedTask.isDone());
            isReleased.complete(true);
            assertTrue(blockedTask.get() && queuedTask.get());
        }
    }

    private static ComputePool createPool() {
        return new ComputePool("test-", new int[] {ThreadScheduling.ANY_CPU}, 1, Duration.ofNanos(1000));
    }
}
