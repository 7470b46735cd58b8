package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExecutorHeapTest {
    private static final int SHARD_COUNT = 64;

    @TempDir
    Path directory;

    /** Each outbox alone has an offset for every shard. */
    @Test
    void estimatesArraysWithAnElementPerShard() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 4 * SHARD_COUNT, SHARD_COUNT)) {
            long estimatedBytes = graph.createProgram(defineModel(graph.graph(), _ -> vertex -> vertex.stayActive()))
                    .estimateExecutorHeapBytes();

            assertTrue(estimatedBytes >= SHARD_COUNT * Integer.BYTES, "estimatedBytes=" + estimatedBytes);
        }
    }
}
