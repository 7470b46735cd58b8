package io.tickgraph.protocol.worker.heap;

import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.ExecutorLostException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapDeadlockTest {
    private static final int SHARD_COUNT = 8;

    /** Expected to fail: see journal/bug-unsealed-rows-deadlock-runs.md. A tick needs 400 MiB of 1,024. */
    @Test
    void oneOfThreeRunsReservesTheRowsOfAWholeTick() {
        var heap = new PinnedHeap(2L << 30);
        int[] refusalCounts = new int[3];
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            for (int runId = 0; runId < refusalCounts.length; runId++) {
                try {
                    heap.createReservation(runId).addBytes(50 << 20, "rows");
                } catch (ExecutorLostException _) {
                    refusalCounts[runId]++;
                }
            }
        }

        expectFailure(
                AssertionError.class,
                "refusalCounts",
                () -> assertTrue(
                        Arrays.stream(refusalCounts).anyMatch(count -> count == 0),
                        "refusalCounts=" + Arrays.toString(refusalCounts)));
    }
}
