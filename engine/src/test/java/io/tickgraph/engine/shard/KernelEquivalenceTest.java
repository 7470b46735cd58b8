package io.tickgraph.engine.shard;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.kernel.KernelTables;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the event kernel with the reference engine, which executes the method's plain definition; see {@link
 * DifferentialRun}. Most scenarios are tabulated in part. {@code -DseedCount=N} runs more of them, from {@code -Dseed=S}.
 */
class KernelEquivalenceTest {
    static final String SEIRS = """
            name = 'epidemic'
            transmission_method = 'event'
            weight_attribute = false
            states = ['S', 'E', 'I', 'A', 'R']
            transmissions = [{ from = 'S', to = 'E', contact = 'I', probability = 0.08 }]
            transitions = [
              { from = 'E', to = 'I', dwell = { distribution = 'geometric', mean = 2 } },
              { from = 'I', to = 'R', dwell = { distribution = 'geometric', mean = 6 } },
              { from = 'R', to = 'S', dwell = { distribution = 'geometric', mean = 9 } },
            ]
            seeds = [{ state = 'I', fraction = 0.2 }]
            """;

    private static final int TICK_COUNT = 80;

    /** Changes that a fork may also make. */
    private static final List<String> FREE_CHANGES = List.of(
            "transmissions.0.probability=0",
            "transmissions.0.probability=0.004",
            "transmissions.0.probability=0.21",
            "transmissions.0.probability=0.3",
            "transmissions.0.probability=1",
            "transmissions.0.to='I'",
            "transmissions.0.from=['S', 'R']",
            "transmissions.0.from=['S', 'I']",
            "transitions.0.dwell={distribution='fixed', ticks=1}",
            "transitions.1.dwell={distribution='uniform', min=30, max=66}",
            "transitions.1.dwell={by='age', breaks=[2], values=[{distribution='fixed', ticks=32}, {distribution='fixed', ticks=1}]}",
            "transitions.1.to='I'",
            "transitions.2.to='I'",
            "transitions.1={from='A', to='R', dwell={distribution='fixed', ticks=3}}",
            "weight_scale=0.7",
            "susceptibility=1.3",
            "susceptibility={by='age', breaks=[2], values=[0.5, 3]}",
            "infectivity={distribution='gamma', mean=1, shape=0.5}",
            "weight_attribute=true",
            "outputs.transitions=true",
            "interventions=[{type='vaccination', from=['S', 'I'], to='R', probability=0.1, weekdays=['wed']}]",
            "interventions=[{type='isolation', states='I', duration=3, probability=0.5}]",
            "interventions=[{type='vaccination', from='S', to='R', doses_per_day=2, start=30, end=40}]",
            "interventions=[{type='tracing', states='R', duration=3}]");

    private static final List<String> INITIAL_CHANGES = List.of(
            "transmissions.1={from='S', to='E', contact='A', probability=0.02};"
                    + " transitions.3={from='E', to='A', probability=0.4, dwell={distribution='fixed', ticks=2}}",
            "seeds.1={tick=5, every=7, state='E', fraction=0.05}",
            "seeds.1={tick=9, every=11, state='I', among=['S', 'I'], count=2}",
            "seeds.1={tick=20, state='E', among='S', count=3}; seeds.2={tick=45, every=2, end=52, state='I', among='R', count=4}",
            "seeds.0.fraction=0.01",
            "outputs.derived={sick=['E', 'I'], cases={cumulative='new_I'}}",
            "outputs.counts=[{by='age'}]");

    @TempDir
    Path directory;

    static IntStream generateSeeds() {
        return ReferenceEquivalenceTest.selectSeeds(120);
    }

    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("generateSeeds")
    void matchesReferenceWithRandomScenarioAndForks(int seed) throws IOException {
        var random = new SplittableRandom(seed);
        int vertexCount = new int[] {3, 40, 300, 300, 1200}[random.nextInt(5)];
        int shardCount = new int[] {1, 2, 3, 7, 19}[random.nextInt(5)];
        Scenario scenario = applyChange(createScenario(seed), selectChange(INITIAL_CHANGES, random));
        for (int count = random.nextInt(3); count > 0; count--) {
            scenario = applyChange(scenario, selectChange(FREE_CHANGES, random));
        }
        try (TestGraph graph = TestGraph.createRandom(directory, seed, vertexCount, shardCount)) {
            compareWithForks(
                    graph,
                    scenario,
                    TICK_COUNT,
                    random,
                    parent -> applyChange(parent, selectChange(FREE_CHANGES, random))
                            .withOverrides(List.of("seed=" + (seed + random.nextInt(2)))));
        }
    }

    /** These have several blocks of rows, dense timer regions, and hubs with more edges than the sampler holds. */
    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5})
    void matchesReferenceOnLargeShards(int seed) throws IOException {
        try (TestGraph graph = TestGraph.createRandom(directory, seed, 30_001, 2)) {
            ModelDefinition model = loadModel(
                    graph,
                    applyChange(
                            createScenario(seed),
                            "seeds.0.fraction=0.7; transmissions.0.probability=" + (seed % 2 == 0 ? 0.08 : 0.4)));
            try (var run = new DifferentialRun(graph, model, model, new SplittableRandom(seed))) {
                for (int tick = 0; tick < 25; tick++) {
                    run.compareNextTick();
                }
                run.compareFinalState();
            }
        }
    }

    /** A whole window of every person would take about 400 bytes per person. */
    @ParameterizedTest(name = "{0}")
    @ValueSource(strings = {"susceptibility=1", "susceptibility={distribution='gamma', mean=1, shape=50}"})
    void matchesReferenceWithFullCalendar(String change) throws IOException {
        Scenario scenario = applyChange(
                createScenario(7),
                "seeds.0.fraction=0.6; transmissions.0.probability=0.03;"
                        + " transitions.1.dwell={distribution='fixed', ticks=30}; " + change);
        try (TestGraph graph = TestGraph.createUniform(directory, 8000, 60)) {
            ModelDefinition model = loadModel(graph, scenario);
            long estimatedBytes = graph.createProgram(model).estimateMemoryBytes(0);
            try (LocalRun run = graph.startRun(model)) {
                for (int tick = 0; tick < 45; tick++) {
                    run.executeNextTick();
                    long sizeBytes = ((ColumnarExecutor) run.getExecutor(0)).getNativeBytes();
                    assertTrue(sizeBytes <= estimatedBytes, sizeBytes + " bytes exceed " + estimatedBytes);
                }
            }
            try (var run = new DifferentialRun(graph, model, model, new SplittableRandom(7))) {
                for (int tick = 0; tick < 45; tick++) {
                    run.compareNextTick();
                }
                run.compareFinalState();
            }
        }
    }

    @Test
    void tabulatesEveryChangeOfPlainScenario() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 10, 1)) {
            KernelTables tables =
                    new ModelProgram(graph.loadModel(1, SEIRS), graph.graph().getManifest()).kernelTables();

            assertNotNull(tables);
            assertTrue(tables.hasEarlyWork());
            long[] targets = tables.earlyTargets();
            assertEquals(List.of(1L, 2L, 4L, 0L), List.of(targets[1], targets[2], targets[4], targets[8]));
        }
    }

    @Test
    void sleepsBetweenAttemptsOfLongPeriod() throws IOException {
        Scenario scenario = applyChange(
                createScenario(1), "seeds=[{state='I', ids=[1]}]; transmissions.0.probability=0.02; transitions=[]");
        try (TestGraph graph = TestGraph.createStar(directory, 2, 1);
                LocalRun run = graph.startRun(loadModel(graph, scenario))) {
            var ticks = new ArrayList<TickTotals>();
            while (ticks.size() < 3200) {
                ticks.add(run.executeNextTick());
            }

            long attemptCount =
                    ticks.stream().mapToLong(TickTotals::signalsSent).sum();
            assertEquals(64, (double) attemptCount, 32);
            assertTrue(ticks.stream().mapToLong(TickTotals::executedShardCount).sum() <= 100 + 2 * attemptCount);
        }
    }

    /** Compares {@code tickCount} ticks, with about two forks from {@code createFork}. */
    static void compareWithForks(
            TestGraph graph,
            Scenario root,
            int tickCount,
            SplittableRandom random,
            UnaryOperator<Scenario> createFork) {
        Scenario scenario = root;
        ModelDefinition model = loadModel(graph, scenario);
        try (var run = new DifferentialRun(graph, model, model, random)) {
            for (int tick = 0; tick < tickCount; tick++) {
                assertDoesNotThrow(run::compareNextTick, scenario.toJson());
                if (random.nextInt(tickCount / 2) == 0) {
                    scenario = Scenario.parseJson(
                            createFork.apply(scenario).asForkOf(scenario, tick).toJson());
                    run.continueAsFork(loadModel(graph, scenario));
                }
            }
            run.compareFinalState();
        }
    }

    private static Scenario createScenario(int seed) {
        return Scenario.parseToml("seed = " + seed + "\nticks = 4000\n[model]\n" + SEIRS);
    }

    /** Returns no change in a third of the calls. */
    private static String selectChange(List<String> changes, SplittableRandom random) {
        return random.nextInt(3) == 0 ? "name='epidemic'" : changes.get(random.nextInt(changes.size()));
    }

    static Scenario applyChange(Scenario scenario, String change) {
        return scenario.withOverrides(
                List.of(change.split("; ", -1)).stream().map("model."::concat).toList());
    }

    static ModelDefinition loadModel(TestGraph graph, Scenario scenario) {
        return ModelLoader.loadModel(scenario, graph.graph().getManifest(), new byte[0]);
    }
}
