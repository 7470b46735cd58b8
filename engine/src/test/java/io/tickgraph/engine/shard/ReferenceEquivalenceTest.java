package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineProgram;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.engine.randommodel.RandomModel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the sharded engine with the reference engine; see {@link DifferentialRun}. */
final class ReferenceEquivalenceTest {
    private static final int RANDOM_MODEL_COUNT = 150;
    private static final int TICK_COUNT = 40;

    /** Exceeds the longest deferral of trigger wakes, and the longest delay of most timers. */
    private static final int LONG_TICK_COUNT = 330;

    private static final int[] VERTEX_COUNTS = {3, 40, 300, 70, 1200};
    private static final int[] SHARD_COUNTS = {2, 1, 7, 19};

    /** Large enough for several stripes, blocks of chunks, bulk draws and pooled memory in each of two shards. */
    private static final int LARGE_VERTEX_COUNT = 50_001;

    @TempDir
    Path directory;

    static IntStream generateSeeds() {
        return selectSeeds(25);
    }

    static IntStream generateRandomModelSeeds() {
        return selectSeeds(RANDOM_MODEL_COUNT);
    }

    /** {@code -DseedCount=N} selects N seeds, and {@code -Dseed=S} the first or only one. */
    static IntStream selectSeeds(int defaultCount) {
        int firstSeed = Integer.getInteger("seed", 0);
        int seedCount = Integer.getInteger("seedCount", System.getProperty("seed") == null ? defaultCount : 1);
        return IntStream.range(firstSeed, firstSeed + seedCount);
    }

    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateRandomModelSeeds")
    void matchesReferenceWithRandomModel(int seed) throws IOException, ReflectiveOperationException {
        compareRandomModel(directory, seed, RandomModel.class.getClassLoader());
    }

    /** {@code loader} provides the classes of the model. */
    static void compareRandomModel(Path directory, int seed, ClassLoader loader)
            throws IOException, ReflectiveOperationException {
        var random = new SplittableRandom(seed);
        int vertexCount = switch (seed % 50) {
            case 49 -> LARGE_VERTEX_COUNT;
            case 24, 37 -> 9000;
            case 11, 18, 30, 43 -> 2500;
            default -> VERTEX_COUNTS[random.nextInt(VERTEX_COUNTS.length)];
        };
        boolean isLarge = vertexCount == LARGE_VERTEX_COUNT;
        int shardCount = isLarge ? 2 : new int[] {1, 2, 2, 3, 5, 33}[random.nextInt(6)];
        int tickCount = vertexCount < 100 && random.nextInt(5) == 0 ? LONG_TICK_COUNT : TICK_COUNT / (isLarge ? 3 : 1);
        int forkInterval = new int[] {1000, 1000, 15, 4}[random.nextInt(4)];
        try (TestGraph graph = TestGraph.createRandom(directory, seed, vertexCount, shardCount)) {
            ModelDefinition model = loadRandomModel(graph, loader, seed, 0, 0);
            try (var run = new DifferentialRun(graph, model, model, random)) {
                int generation = 0;
                for (int tick = 0; tick < tickCount; tick++) {
                    run.compareNextTick();
                    if (random.nextInt(forkInterval) == 0) {
                        generation++;
                        run.continueAsFork(loadRandomModel(graph, loader, seed, generation, tick + 1));
                    } else if (random.nextInt(2 * tickCount) == 0) {
                        run.continueAsUnchangedFork();
                    }
                }
                run.compareFinalState();
            }
        }
    }

    /** Every second fork changes the seed of the random streams. */
    @SuppressWarnings("unchecked")
    private static ModelDefinition loadRandomModel(
            TestGraph graph, ClassLoader loader, long seed, int generation, int firstTick)
            throws ReflectiveOperationException {
        Object model = loader.loadClass(RandomModel.class.getName())
                .getConstructor(long.class, int.class, int.class)
                .newInstance(seed, generation, firstTick);
        return defineProgram(graph.graph(), seed + generation / 2, (Function<ModelBuilder, VertexProgram>) model);
    }

    @Execution(ExecutionMode.CONCURRENT)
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

    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceWhenMostVerticesSend(int seed) throws IOException {
        assertMatchesReference(seed, Function.identity(), "name = 'signal-audit'\nperiod = 13\nrelay_permille = 900");
    }

    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceWithEpidemic(int seed) throws IOException {
        assertMatchesReference(seed, ReferenceEquivalenceTest::removeRandomWakes, formatEpidemicTable(seed));
    }

    @Execution(ExecutionMode.CONCURRENT)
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
        transmission_method = 'per_tick'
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
            try (var run = new DifferentialRun(graph, model, referenceModel.apply(model), random)) {
                for (int tick = 0; tick < TICK_COUNT; tick++) {
                    run.compareNextTick();
                    if (tick == forkTick) {
                        run.continueAsUnchangedFork();
                    }
                }
                run.compareFinalState();
            }
        }
    }

    static List<Object> describeTick(TickTotals totals) {
        return List.of(
                totals.tick(),
                totals.digest(),
                Arrays.toString(totals.counters()),
                totals.signalsSent(),
                totals.signalsApplied(),
                totals.batchBytes(),
                totals.executedShardCount(),
                totals.outputs().stream().map(HexFormat.of()::formatHex).toList());
    }

    private TestGraph createGraph(int seed, int shardCount) throws IOException {
        return TestGraph.createRandom(directory, seed, VERTEX_COUNTS[seed % VERTEX_COUNTS.length], shardCount);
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
