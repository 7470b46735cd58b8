package io.tickgraph.engine.shard;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.engine.reference.ReferenceEngine;
import io.tickgraph.engine.reference.TickSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the sharded engine with the reference engine, and with itself across shardings, captures and forks. */
final class ReferenceEquivalenceTest {
    private static final int TICK_COUNT = 40;
    private static final int[] VERTEX_COUNTS = {3, 40, 300, 70, 1200};
    private static final int[] SHARD_COUNTS = {2, 1, 7, 19};
    private static final int[] MEAN_ACTION_INTERVALS = {4, 60, 1};

    /** Large enough for several stripes, blocks of chunks, bulk draws and pooled memory in each of two shards. */
    private static final int LARGE_VERTEX_COUNT = 50_001;

    @TempDir
    Path directory;

    /** {@code -Dseed=S} selects one seed; {@code -DseedCount=N} selects the first N. */
    static IntStream generateSeeds() {
        Integer seed = Integer.getInteger("seed");
        return seed == null ? IntStream.range(0, Integer.getInteger("seedCount", 25)) : IntStream.of(seed);
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceWithEveryFeature(int seed) throws IOException {
        assertMatchesReference(seed, Function.identity(), formatModelTable(seed));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceWithEarlyUpdates(int seed) throws IOException {
        assertMatchesReference(seed, Function.identity(), formatEarlyModelTable(seed));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceWithSignalAudit(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        assertMatchesReference(
                seed,
                Function.identity(),
                "name = 'signal-audit'\nperiod = %s\nstride = %s\nrelay_permille = 90\ncombine = %s\nhistory_words = %s"
                        .formatted(
                                random.nextBoolean() ? 1 : 13,
                                random.nextBoolean() ? 1 : 29,
                                random.nextBoolean(),
                                random.nextInt(3) * 150));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceWhenMostVerticesSend(int seed) throws IOException {
        assertMatchesReference(seed, Function.identity(), "name = 'signal-audit'\nperiod = 13\nrelay_permille = 900");
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceAfterChangedFork(int seed) throws IOException {
        try (TestGraph graph = createGraph(seed, 1 + seed % 6)) {
            ModelDefinition parent = graph.loadModel(seed, formatModelTable(seed));
            ModelDefinition fork = graph.loadModel(seed + 1L, formatModelTable(seed) + "\nextended = true");
            int forkTick = seed % 17;
            try (var reference = new ReferenceEngine(graph.graph(), parent, 1);
                    LocalRun run = graph.startRun(parent)) {
                for (int tick = 0; tick < forkTick + 4; tick++) {
                    TickTotals actual = run.executeNextTick();
                    assertTickMatches(reference, tick <= forkTick ? parent : fork, actual);
                    if (tick == forkTick) {
                        reference.continueAsFork(fork);
                        run.continueAsFork(graph.createProgram(fork));
                    }
                    assertEquals(
                            actual.digest(),
                            computeFullDigest(run, graph.shardFiles().size()));
                }
            }
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceWithEpidemic(int seed) throws IOException {
        assertMatchesReference(seed, ReferenceEquivalenceTest::removeRandomWakes, formatEpidemicTable(seed));
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void matchesReferenceWithEpidemicOnLargeShards(int seed) throws IOException {
        assertMatchesReference(
                TestGraph.createRandom(directory, seed, LARGE_VERTEX_COUNT, 2),
                seed,
                ReferenceEquivalenceTest::removeRandomWakes,
                formatEpidemicTable(seed));
    }

    static String formatEpidemicTable(int seed) {
        return """
        name = 'epidemic'
        states = ['S', 'I', 'R']
        weight_attribute = %s
        susceptibility = { by = 'age', breaks = [2], values = [0.5, 3] }
        transmissions = [{ from = 'S', to = 'I', contact = 'I', probability = 0.04 }]
        transitions = [
          { from = 'I', to = 'R', dwell = { distribution = 'geometric', mean = 6 } },
          { from = 'R', to = 'S', dwell = { distribution = 'geometric', mean = 9 } },
        ]
        seeds = [{ tick = 0, state = 'I', fraction = 0.2 }]
        """.formatted(seed % 3 == 0);
    }

    private void assertMatchesReference(
            int seed, Function<ModelDefinition, ModelDefinition> referenceModel, String modelTable) throws IOException {
        assertMatchesReference(
                createGraph(seed, SHARD_COUNTS[seed % SHARD_COUNTS.length]), seed, referenceModel, modelTable);
    }

    /** Closes {@code graph}. */
    private static void assertMatchesReference(
            TestGraph graph, int seed, Function<ModelDefinition, ModelDefinition> referenceModel, String modelTable) {
        var random = new SplittableRandom(seed);
        int forkTick = random.nextInt(TICK_COUNT);
        try (graph) {
            ModelDefinition model = graph.loadModel(seed, modelTable);
            // Restored executors use cloned loops, as on a large graph.
            ShardProgram program = new ModelProgram(model, graph.graph().getManifest(), true);
            try (var reference = new ReferenceEngine(graph.graph(), referenceModel.apply(model), 1);
                    LocalRun run = graph.startRun(model);
                    LocalRun restored = graph.startRun(model)) {
                long previousSentCount = 0;
                for (int tick = 0; tick < TICK_COUNT; tick++) {
                    TickTotals actual = run.executeNextTick();
                    assertTickMatches(reference, model, actual);
                    assertEquals(previousSentCount, actual.signalsApplied(), "signalsApplied at tick=" + tick);
                    previousSentCount = actual.signalsSent();
                    // A fork's first tick wakes every shard and may restart repeating broadcasts.
                    boolean includeCosts = tick != forkTick + 1;
                    assertEquals(
                            describeTick(actual, includeCosts), describeTick(restored.executeNextTick(), includeCosts));
                    reloadRandomShards(restored, program, graph.shardFiles().size(), random);
                    if (tick == forkTick) {
                        restored.continueAsFork(program);
                    }
                }
                for (int shard = 0; shard < graph.shardFiles().size(); shard++) {
                    assertEquals(
                            run.getExecutor(shard).computeFullDigest(),
                            restored.getExecutor(shard).computeFullDigest());
                }
            }
        }
    }

    private static void assertTickMatches(ReferenceEngine reference, ModelDefinition model, TickTotals actual) {
        TickSummary expected = reference.executeTick();
        assertArrayEquals(expected.counters(), actual.counters(), "counters at tick=" + actual.tick());
        assertEquals(expected.digest(), actual.digest(), "digest at tick=" + actual.tick());
        assertEquals(expected.signalsSent(), actual.signalsSent(), "signalsSent at tick=" + actual.tick());
        var expectedOutput = new RecordedOutput();
        reference.writeOutput(expectedOutput);
        var actualOutput = new RecordedOutput();
        actual.outputs().forEach(output -> OutputDecoder.decodeOutput(model, actual.tick(), output, actualOutput));
        assertEquals(expectedOutput, actualOutput);
    }

    static List<Object> describeTick(TickTotals totals, boolean includeCosts) {
        return List.of(
                totals.tick(),
                totals.digest(),
                Arrays.toString(totals.counters()),
                totals.signalsSent(),
                totals.signalsApplied(),
                includeCosts ? List.of(totals.batchBytes(), totals.executedShardCount()) : List.of(),
                totals.outputs().stream().map(HexFormat.of()::formatHex).toList());
    }

    private static void reloadRandomShards(
            LocalRun run, ShardProgram program, int shardCount, SplittableRandom random) {
        for (int shard = 0; shard < shardCount; shard++) {
            while (random.nextBoolean()) {
                if (random.nextInt(4) == 0) {
                    run.reloadShard(shard, program);
                } else {
                    run.getExecutor(shard).prepareNextTick();
                }
            }
        }
    }

    private static long computeFullDigest(LocalRun run, int shardCount) {
        return IntStream.range(0, shardCount)
                .mapToLong(shard -> run.getExecutor(shard).computeFullDigest())
                .sum();
    }

    private TestGraph createGraph(int seed, int shardCount) throws IOException {
        return TestGraph.createRandom(directory, seed, VERTEX_COUNTS[seed % VERTEX_COUNTS.length], shardCount);
    }

    static String formatEarlyModelTable(int seed) {
        return formatModelTable(seed) + "\nallows_early_updates = true";
    }

    static String formatModelTable(int seed) {
        return "name = '" + EveryFeatureModel.class.getName() + "'\nmean_action_interval = "
                + MEAN_ACTION_INTERVALS[seed % MEAN_ACTION_INTERVALS.length];
    }

    /** Lets every signal wake its recipient, which exposes a wake probability that is not an upper bound. */
    private static ModelDefinition removeRandomWakes(ModelDefinition model) {
        List<SignalType> types = model.signalTypes().stream()
                .map(type -> new SignalType(
                        type.index(),
                        type.name(),
                        type.payloadBytes(),
                        type.wordCount(),
                        type.combined(),
                        type.combiners(),
                        type.edgeFunction(),
                        type.perEdge(),
                        type.wakingOnly(),
                        null))
                .toList();
        return model.withSignalTypes(types);
    }
}
