package io.tickgraph.protocol.worker.execution;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.storage.LogRecord;
import org.junit.jupiter.api.Test;

class BatchLimitTest {
    @Test
    void refusesBatchesThatNoMessageCanHold() {
        BatchLimitException.checkSize("sends", LogRecord.MAX_BATCH_BYTES);
        String message = assertThrows(
                        BatchLimitException.class, () -> BatchLimitException.checkSize("receives", 3L << 30))
                .getMessage();
        assertEquals(
                "the shard receives 3072 MiB of signals in one tick, above the limit of 1000 MiB; use a graph with more shards",
                message);
    }
}
