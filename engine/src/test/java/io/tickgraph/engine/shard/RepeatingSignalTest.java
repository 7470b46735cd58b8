package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.TickResult;
import io.tickgraph.engine.jit.VectorSupport;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.reference.ReferenceEngine;
import io.tickgraph.engine.reference.TickSummary;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the engines on {@link RandomSignalModel}s, and the sharded engine's batches with those of release 0.1.0. */
final class RepeatingSignalTest {
    private static final int TICK_COUNT = 45;
    private static final int[] VERTEX_COUNTS = {40, 700, 1500, 300, 2500, 700, 9000};
    private static final int[] SHARD_COUNTS = {1, 2, 5, 2, 33};

    /** The mean number of ticks between restores of a shard, and between forks. */
    private static final int[] RESTORE_INTERVALS = {1000, 8, 1};

    @TempDir
    Path directory;

    /** {@code -Dseed=S} selects one seed; {@code -DseedCount=N} selects the first N. */
    static IntStream generateSeeds() {
        Integer seed = Integer.getInteger("seed");
        return seed == null ? IntStream.range(0, Integer.getInteger("seedCount", 48)) : IntStream.of(seed);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReference(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        int restoreInterval = RESTORE_INTERVALS[seed % RESTORE_INTERVALS.length];
        try (TestGraph graph = createGraph(seed)) {
            ModelDefinition model = createModel(graph, seed, seed);
            ShardProgram program = createProgram(graph, model, random);
            try (var reference = new ReferenceEngine(graph.graph(), model, 1);
                    var run = new LocalRun(program, graph.shardFiles(), 2)) {
                long previousSentCount = 0;
                for (int tick = 0; tick < TICK_COUNT; tick++) {
                    TickSummary expected = reference.executeTick();
                    TickTotals actual = run.executeNextTick();
                    assertEquals(expected.digest(), actual.digest(), "digest at tick=" + tick);
                    assertEquals(expected.signalsSent(), actual.signalsSent(), "signalsSent at tick=" + tick);
                    assertEquals(previousSentCount, actual.signalsApplied(), "signalsApplied at tick=" + tick);
                    previousSentCount = actual.signalsSent();
                    if (random.nextBoolean()) {
                        run.verifyState();
                    }
                    if (seed % 2 == 0 && random.nextInt(restoreInterval) == 0) {
                        model = createModel(graph, seed, random.nextLong());
                        program = createProgram(graph, model, random);
                        reference.continueAsFork(model);
                        run.continueAsFork(program);
                    }
                    for (int shard = 0; shard < graph.shardFiles().size(); shard++) {
                        if (random.nextInt(restoreInterval) == 0) {
                            run.reloadShard(shard, program);
                        }
                    }
                }
            }
        }
    }

    /** Positions hash the batches, so a stored run resumes only if they are encoded as before. */
    @Test
    void encodesSameBatchesAsFirstRelease() throws IOException {
        var checksum = new CRC32();
        for (int seed = 0; seed < 20; seed++) {
            try (TestGraph graph = createGraph(seed)) {
                ShardProgram program = graph.createProgram(createModel(graph, seed, seed));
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

    private static ModelDefinition createModel(TestGraph graph, int seed, long optionSeed) {
        return defineModel(graph.graph(), builder -> new RandomSignalModel(builder, seed, optionSeed));
    }

    /** Selects cloned or shared loops, and the loops for wide vectors or for none, whatever the processor has. */
    private static ShardProgram createProgram(TestGraph graph, ModelDefinition model, SplittableRandom random) {
        return VectorSupport.callWithWideVectors(
                random.nextBoolean(),
                () -> new ModelProgram(model, graph.graph().getManifest(), random.nextInt(8) == 0));
    }

    /** Returns a program whose executors add every outbox to {@code checksum}. */
    private static ShardProgram recordBatches(ShardProgram program, CRC32 checksum) {
        UnaryOperator<Object> recordOutbox = result -> {
            if (result instanceof TickResult tick) {
                checksum.update(tick.outbox().data());
                checksum.update(Arrays.toString(tick.outbox().offsets()).getBytes(StandardCharsets.UTF_8));
            }
            return result;
        };
        return mapResults(
                ShardProgram.class,
                program,
                result -> result instanceof ShardExecutor executor
                        ? mapResults(ShardExecutor.class, executor, recordOutbox)
                        : result);
    }

    private static <T> T mapResults(Class<T> type, T target, UnaryOperator<Object> mapper) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> mapper.apply(method.invoke(target, arguments))));
    }
}
