package io.tickgraph.server.transport;

import static io.tickgraph.server.transport.RecordingNode.awaitNext;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.CpuShare;
import io.tickgraph.protocol.Environment.Lane;
import io.tickgraph.protocol.TickTask;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class NodeRuntimeTest {
    @Test
    void haltsOnUncaughtException() throws Exception {
        var continued = new AtomicBoolean();
        try (var node = new RecordingNode(false)) {
            node.runtime.execute(() -> node.runtime.schedule(1000, () -> {
                node.runtime.execute(() -> continued.set(true));
                throw new IllegalStateException("Injected failure");
            }));
            assertEquals("Uncaught exception on the event loop", awaitNext(node.haltReasons));
        }
        assertFalse(continued.get());
    }

    @Test
    void runsComputeTasksInOrder() throws Exception {
        try (var node = new RecordingNode(false)) {
            BlockingQueue<Object> results = new LinkedBlockingQueue<>();
            var submitted = new CompletableFuture<String>();
            var failure = new StackOverflowError();
            node.runtime.execute(() -> {
                node.runtime.submit(Lane.COMPUTE, submitted::get, results::add, results::add);

                node.runtime.submit(
                        Lane.COMPUTE,
                        () -> {
                            throw failure;
                        },
                        results::add,
                        results::add);
                node.runtime.submit(Lane.COMPUTE, () -> "last", results::add, results::add);
                submitted.complete("first");
            });
            for (Object expected : List.of("first", failure, "last")) {
                assertEquals(expected, awaitNext(results));
            }
        }
    }

    /** A task that waits for the heap of an earlier one would deadlock if that task's callback waited for its end. */
    @Test
    void ordersAllTickTasksOfOneCallbackAndDeliversResultWhileNextTaskBlocks() throws Exception {
        try (var node = new RecordingNode(false)) {
            BlockingQueue<Object> results = new LinkedBlockingQueue<>();
            var longResult = new CompletableFuture<String>();
            var share = new CpuShare(node.runtime, 1, 1);
            node.runtime.execute(() -> {
                share.submit(Lane.COMPUTE, new TickTask<>(1, 1, longResult::get), results::add, results::add);
                node.runtime.pauseTask(50_000_000);
                share.submit(Lane.COMPUTE, new TickTask<>(1, 2, () -> "long"), longResult::complete, results::add);
            });
            assertEquals("long", awaitNext(results));
        }
    }

    @Test
    void deprioritizedRunOccupiesNoThreadOfOtherRunsUntilItIsRestored() throws Exception {
        try (var node = new RecordingNode(false)) {
            BlockingQueue<Object> results = new LinkedBlockingQueue<>();
            var blocker = new CompletableFuture<String>();
            var small = new CpuShare(node.runtime, 1, 1);
            var large = new CpuShare(node.runtime, 2, 4);
            Callable<Boolean> isDeprioritized =
                    () -> ThreadScheduling.getCurrent().isDeprioritized();
            node.runtime.execute(() -> {
                node.runtime.setDeprioritizedRuns(Set.of(1L));
                small.submit(Lane.COMPUTE, isDeprioritized, results::add, results::add);
                small.submit(Lane.COMPUTE, blocker::get, results::add, results::add);
            });
            assertEquals(true, awaitNext(results));
            node.runtime.execute(() -> {
                large.submit(Lane.COMPUTE, isDeprioritized, results::add, results::add);
                node.runtime.setDeprioritizedRuns(Set.of());
                small.submit(Lane.COMPUTE, isDeprioritized, results::add, results::add);
            });
            assertEquals(List.of(false, false), List.of(awaitNext(results), awaitNext(results)));
        }
    }

    @Test
    void namesAddressThatIsInUse() throws Exception {
        try (var node = new RecordingNode(false)) {
            int port = node.getPort();
            var exception =
                    assertThrows(IOException.class, () -> new RecordingNode(false, port, RecordingNode.CREDENTIALS));
            assertTrue(exception.toString().contains("Cannot listen on " + node.address));
        }
    }
}
