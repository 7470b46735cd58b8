package io.tickgraph.engine.shard;

import static io.tickgraph.engine.shard.KernelEquivalenceTest.applyChange;
import static io.tickgraph.engine.shard.KernelEquivalenceTest.loadModel;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.event.AttemptProcess;
import io.tickgraph.api.event.AttemptThresholds;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.testing.GraphRows;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Like {@link KernelEquivalenceTest}, for hazards that are not uniform, on edge attributes of every stored width. */
class DetailedAttemptsTest {
    private static final int TICK_COUNT = 50;

    private static final List<ToDoubleFunction<SplittableRandom>> WEIGHTS = List.of(
            _ -> 0.75,
            random -> 1 + random.nextInt(4) / 4.0,
            random -> 0.25 + random.nextInt(193) / 128.0,
            random -> 1 + random.nextInt(1 << 20) * 0x1p-20,
            random -> random.nextDouble(2),
            random -> random.nextInt(9) == 0 ? -0.0 : StrictMath.exp(random.nextDouble(-6, 3)),
            random -> random.nextInt(99) == 0 ? Double.MAX_VALUE : random.nextInt(3),
            random -> random.nextInt(6) / 2.0);

    private static final List<ToLongFunction<SplittableRandom>> LAYERS = List.of(
            _ -> 1,
            random -> random.nextInt(4),
            random -> random.nextInt(4),
            random -> random.nextInt(-2, 4),
            random -> random.nextBoolean() ? random.nextInt(4) : random.nextInt(400),
            random -> random.nextBoolean() ? random.nextInt(4) : random.nextLong());

    /** Changes that a fork may also make. */
    private static final List<String> FREE_CHANGES = List.of(
            "transmissions.0.probability=0.002",
            "transmissions.0.probability=0.03",
            "transmissions.0.probability=0.5",
            "transmissions.0.probability=1",
            "transmissions.2={from='S', to='I', contact='I', probability=0.05, layers=[1, 2]}",
            "transitions.1.dwell={distribution='uniform', min=20, max=40}",
            "weight_attribute=false",
            "weight_attribute='minutes'; weight_scale=0.004",
            "weight_attribute=true; weight_scale=1e-9; infectivity=1e9",
            "layer_factors=[{layers=1, factor=3}, {layers=2, factor=0}]",
            "susceptibility={by='age', breaks=[2], values=[0, 2]}",
            "susceptibility={distribution='gamma', mean=1, shape=2}",
            "infectivity={distribution='gamma', mean=1, shape=0.5}",
            "infectivity=[{by='age', breaks=[3], values=[0.5, 2]}, {distribution='lognormal', mean=1, sd=1}]",
            "schedules=[{season={amplitude=0.5, peak=9}}, {layers=[0, 3], weekdays={sat=0, sun=0}}]",
            "schedules=[{where={age={min=3}}, weekdays={mon=2, tue=0.3}}]",
            "outputs.transitions=true",
            "edge_times={start='minutes', duration=200, unit='hour', origin=100}",
            "edge_times={end='minutes', unit='tick', origin=220}",
            "interventions=[{type='closure', layers=[0, 1], weekdays=['sat', 'sun']}]",
            "interventions=[{type='closure', layers=1, factor=2, start=9, end=30},"
                    + " {type='closure', factor=0.3, where={age={max=2}}, compliance=0.7}]",
            "interventions=[{type='closure', factor=0.4, threshold={counters='I', on=30, off=10}}]",
            "interventions=[{type='closure', factor=0.4, compliance=0.8, threshold={by='age', counters='I', on=4, off=2}}]",
            "isolation={layers=[0, 1], factor=0.2}; interventions=[{type='isolation', states='I', duration=3, probability=0.5}]",
            "interventions=[{type='tracing', states='I', duration=3}]",
            "interventions=[{type='vaccination', from=['S', 'I'], to='R', probability=0.1, weekdays=['wed']}]",
            "interventions=[{type='vaccination', from='S', efficacy=0.6, probability=0.1}]");

    /** The first leaves all recipients one outcome and one rate, so that a fork can switch to uniform hazards. */
    private static final List<String> SECOND_TRANSMISSIONS = List.of(
            "transmissions.1={from='S', to='E', contact='A', probability=0.04}",
            "transmissions.1={from=['S', 'R'], to='E', contact='E', probability=0.04, layers=0}",
            "transmissions.1={from='I', to='I', contact='I', probability=0.04}");

    private static final String VARIANTS = "variants=[{name='a'}, {name='b', transmissibility=1.6}];"
            + " immunity=[{source='a', protection={a=0.9, b=0.4}, half_life=20}, {source='b', protection=0.7}];"
            + " seeds.1={tick=4, every=9, state='I', variant='b', fraction=0.03}";

    @TempDir
    Path directory;

    static IntStream generateSeeds() {
        return ReferenceEquivalenceTest.selectSeeds(60);
    }

    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceWithRandomHazardsAndForks(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        Scenario scenario = createScenario(seed, random.nextInt(3) == 0 ? VARIANTS : "name='epidemic'");
        scenario = applyChange(scenario, selectElement(SECOND_TRANSMISSIONS, random));
        for (int count = random.nextInt(5); count > 0; count--) {
            scenario = applyChange(scenario, selectElement(FREE_CHANGES, random));
        }
        try (TestGraph graph =
                createGraph(random, random.nextInt(8) == 0 ? 1500 : 120, selectElement(WEIGHTS, random))) {
            KernelEquivalenceTest.compareWithForks(
                    graph,
                    scenario,
                    TICK_COUNT,
                    random,
                    parent -> applyChange(parent, selectElement(FREE_CHANGES, random)));
        }
    }

    /** A large shard has longer codes and longer chunks in its calendar, and the index of a hub's edge does not fit beside its target. */
    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest(name = "weights={0} times={1}")
    @CsvSource({"2, false", "4, false", "7, false", "2, true"})
    void matchesReferenceOnLargeShard(int weightsIndex, boolean hasTimes) throws IOException {
        var random = new SplittableRandom(1);
        try (TestGraph graph = createGraph(random, 70_000, 1, LAYERS.get(1), WEIGHTS.get(weightsIndex))) {
            ModelDefinition model = loadModel(
                    graph,
                    createScenario(
                            1,
                            "layer_factors=[{layers=1, factor=3}]; outputs.transitions=true"
                                    + (hasTimes ? "; edge_times={end='minutes', unit='hour', origin=300}" : "")));
            try (var run = new DifferentialRun(graph, model, model, random)) {
                for (int tick = 0; tick < 6; tick++) {
                    run.compareNextTick();
                }
                run.compareFinalState();
            }
        }
    }

    /** The probability is so low that the edge has no attempt. */
    @ParameterizedTest(name = "weight={0}")
    @ValueSource(doubles = {-1e-9, Double.NaN, Double.POSITIVE_INFINITY})
    void failsOnInvalidWeightOfContagiousPerson(double weight) throws IOException {
        int[] edgeCount = {0};
        try (TestGraph graph = createGraph(new SplittableRandom(1), 50, _ -> ++edgeCount[0] == 77 ? weight : 1);
                LocalRun run = graph.startRun(
                        loadModel(graph, createScenario(1, "seeds.0.fraction=1; transmissions.0.probability=1e-9")))) {
            String message =
                    assertThrows(ModelException.class, run::executeNextTick).toString();

            assertTrue(message.contains("has weight=" + weight + ", expected a finite number >= 0"), message);
        }
    }

    @Test
    void selectsAndComparesThresholdsLikeTheirLogarithms() {
        var random = new SplittableRandom(1);
        for (int trial = 0; trial < 200_000; trial++) {
            int tickCount = random.nextInt(1, AttemptProcess.WINDOW_TICKS + 1);
            double survival = 1 - Math.scalb(random.nextDouble(), -random.nextInt(1 << random.nextInt(7)));
            boolean isHigh = random.nextInt(4) == 0;
            long encoded = isHigh
                    ? AttemptThresholds.encodeHigh(survival)
                    : AttemptThresholds.encodePoint(survival, tickCount);
            double threshold = AttemptThresholds.decode(encoded);
            for (double hazard :
                    new double[] {0, threshold, Math.nextUp(threshold), threshold * random.nextDouble(2), 1e100}) {
                String values = "survival=" + survival + ", tickCount=" + tickCount + ", hazard=" + hazard;
                assertEquals(threshold < hazard ? -1 : 0, AttemptThresholds.maskBelow(encoded, hazard), values);
                double minSurvival = isHigh
                        ? AttemptThresholds.computeMinHighSurvival(hazard)
                        : AttemptThresholds.computeMinSurvival(hazard, tickCount);
                boolean isPossible = threshold < hazard && (isHigh || threshold < AttemptProcess.POISSON_LIMIT);
                assertTrue(!isPossible || survival > minSurvival, values);
            }
        }
    }

    private TestGraph createGraph(SplittableRandom random, int vertexCount, ToDoubleFunction<SplittableRandom> weights)
            throws IOException {
        return createGraph(
                random,
                vertexCount,
                selectElement(List.of(1, 2, 3, 7), random),
                selectElement(LAYERS, random),
                weights);
    }

    /** Every eighth edge belongs to a hub. */
    private TestGraph createGraph(
            SplittableRandom random,
            int vertexCount,
            int shardCount,
            ToLongFunction<SplittableRandom> layers,
            ToDoubleFunction<SplittableRandom> weights)
            throws IOException {
        long[] ids = random.nextBoolean()
                ? LongStream.range(0, vertexCount).toArray()
                : random.longs(vertexCount, 0, Long.MAX_VALUE).sorted().toArray();
        boolean interleavesShards = random.nextInt(3) == 0;
        var rows = new GraphRows();
        for (int vertex = 0; vertex < vertexCount; vertex++) {
            rows.addVertex(
                    ids[vertex],
                    interleavesShards ? vertex % shardCount : vertex * shardCount / vertexCount,
                    vertex % 6);
        }
        for (int edge = vertexCount * random.nextInt(3, 10); edge > 0; edge--) {
            rows.addEdge(
                    ids[edge % 8 == 0 ? vertexCount / 2 : random.nextInt(vertexCount)],
                    ids[random.nextInt(vertexCount)],
                    layers.applyAsLong(random),
                    Double.doubleToLongBits(weights.applyAsDouble(random)),
                    random.nextInt(500));
        }
        var schema = new GraphSchema(
                random.nextBoolean(),
                List.of(Attribute.ofInteger("age")),
                List.of(Attribute.ofInteger("layer"), Attribute.ofFloat("weight"), Attribute.ofInteger("minutes")));
        Path graphDirectory = Files.createTempDirectory(directory, "graph");
        GraphManifest manifest = rows.writeGraph(graphDirectory, schema, shardCount);
        Arena arena = Arena.ofShared();
        return new TestGraph(
                Graph.open(graphDirectory), LocalRun.mapShardFiles(graphDirectory, manifest, arena), arena);
    }

    private static Scenario createScenario(int seed, String change) {
        return applyChange(
                Scenario.parseToml("seed = " + seed + "\nticks = 4000\n[model]\n" + KernelEquivalenceTest.SEIRS),
                "weight_attribute=true; " + change);
    }

    private static <T> T selectElement(List<T> elements, SplittableRandom random) {
        return elements.get(random.nextInt(elements.size()));
    }
}
