package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ExecutorInterceptor.interceptProgram;
import static io.tickgraph.engine.testing.ScriptedModel.defineStoredModel;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.local.LocalRun;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Compares the batches of {@link RandomSignalModel}s with those of release 0.1.0. */
final class RepeatingSignalTest {
    private static final int TICK_COUNT = 45;
    private static final int[] VERTEX_COUNTS = {40, 700, 1500, 300, 2500, 700, 9000};
    private static final int[] SHARD_COUNTS = {1, 2, 5, 2, 33};

    @TempDir
    Path directory;

    /** Positions hash the batches, so a stored run resumes only if they are encoded as before. */
    @Test
    void encodesSameBatchesAsFirstRelease() throws IOException {
        var checksum = new CRC32();
        for (int seed = 0; seed < 20; seed++) {
            int modelSeed = seed;
            try (TestGraph graph = createGraph(seed)) {
                ShardProgram program = graph.createProgram(defineStoredModel(
                        graph.graph(),
                        ScenarioHistory.THIRD_VERSION,
                        builder -> new RandomSignalModel(builder, modelSeed)));
                try (var run = new LocalRun(recordBatches(program, checksum), graph.shardFiles(), 1)) {
                    IntStream.range(0, TICK_COUNT).forEach(_ -> run.executeNextTick());
                    run.continueAsFork(recordBatches(program, checksum));
                    run.executeNextTick();
                }
            }
        }
        assertEquals(540_793_845L, checksum.getValue());
    }

    private TestGraph createGraph(int seed) throws IOException {
        return TestGraph.createRandom(
                directory, seed, VERTEX_COUNTS[seed % VERTEX_COUNTS.length], SHARD_COUNTS[seed % SHARD_COUNTS.length]);
    }

    /** Returns a program whose executors add every outbox to {@code checksum}. */
    private static ShardProgram recordBatches(ShardProgram program, CRC32 checksum) {
        return interceptProgram(program, call -> {
            TickResult result = call.executeTick();
            checksum.update(result.outbox().data());
            checksum.update(Arrays.toString(result.outbox().offsets()).getBytes(StandardCharsets.UTF_8));
            return result;
        });
    }
}
