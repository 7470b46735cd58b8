package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.javalin.http.ConflictResponse;
import io.tickgraph.protocol.state.RunCatalog;
import io.tickgraph.storage.BlobRef;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class HistoryHeapTest {
    private static final long SMALLEST_HEAP_BYTES = 2L << 30;
    private static final long BYTES_PER_BLOB = 500;

    @Test
    void refusesRunsOnceFinishedOnesTakeHalfOfTheHeap() {
        checkCapacity(500_000, 1);
        checkCapacity(5_000, 256);

        assertThrows(ConflictResponse.class, () -> checkCapacity(1_000_000, 1));
        String message = assertThrows(ConflictResponse.class, () -> checkCapacity(10_000, 256))
                .getMessage();
        assertTrue(
                String.valueOf(message)
                        .contains("10000 finished runs and the index of its stored files take about 1229 MiB"),
                message);
    }

    private static void checkCapacity(int runCount, long shardCount) {
        var idOffsets = new BitSet();
        idOffsets.set(0, runCount);
        var page =
                new RunCatalog.Page(new BlobRef("0".repeat(64), 1), runCount, 1, Map.of("graph", idOffsets), Set.of());
        HistoryHeap.checkCapacity(
                new RunCatalog(List.of(page), List.of()), runCount * shardCount * BYTES_PER_BLOB, SMALLEST_HEAP_BYTES);
    }
}
