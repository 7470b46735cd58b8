package io.tickgraph.protocol.worker;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.worker.common.DeferredSends;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DeferredSendsTest {
    private static final int CHUNK_BYTES = 512 << 10;

    private final ScriptedEnvironment environment = new ScriptedEnvironment();
    private final DeferredSends sends = new DeferredSends(environment);
    private final List<String> sent = new ArrayList<>();

    @Test
    void sendsRecordsAndOneChunkPerTickOrTimeout() {
        sends.deferChunk(CHUNK_BYTES, () -> sent.add("first"));
        sends.deferChunk(CHUNK_BYTES, () -> sent.add("second"));
        sends.deferRecords(() -> sent.add("records"));
        environment.runFor(30);
        assertEquals(List.of(), sent);
        sends.flushSends();
        environment.runFor(30);
        assertEquals(List.of("records", "first"), sent);
        environment.runFor(10);
        assertEquals(List.of("records", "first", "second"), sent);
    }

    @Test
    void limitsDeferredBytes() {
        for (int index = 0; index < 10; index++) {
            sends.deferChunk(CHUNK_BYTES, () -> sent.add("chunk"));
        }
        assertEquals(10 - DeferredSends.MAX_DEFERRED_BYTES / CHUNK_BYTES, sent.size());
    }
}
