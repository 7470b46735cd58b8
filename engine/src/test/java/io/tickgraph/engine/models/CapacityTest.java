package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Column;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.engine.global.GroupDeltas;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks capacities and regional thresholds at sizes that the differential test does not reach. */
class CapacityTest extends ModelTestBase {
    private static final String VACCINATION = """
            name = "epidemic"
            states = ["S", "V"]
            interventions = [{ type = "vaccination", from = "S", to = "V", doses_per_day = 9000, priority = [{ age = { min = 65 } }, { age = { min = 18 } }] }]
            """;

    @Test
    void givesExactDosesInOrderOfPriority() throws IOException {
        Graph graph = createGraph(60_000, List.of());
        ModelRun run = ModelRun.runModel(graph, 7, VACCINATION, "outputs.transitions=true");
        assertArrayEquals(new long[] {0, 9000, 9000, 9000, 9000, 9000, 4200, 0}, run.getSeries("doses"));
        assertEquals(
                Map.of(1, 9000L, 2, 9000L, 3, 3000L),
                run.getTransitions().stream()
                        .filter(row -> row.personId() % 100 >= 65)
                        .collect(Collectors.groupingBy(ModelRun.Transition::tick, Collectors.counting())));
        List<ModelDefinition> models =
                OutputRecorder.loadLineage(graph, List.of(ModelRun.createScenario(7, VACCINATION)));
        assertEquals(run.listDigests(), OutputRecorder.runSharded(graph, getGraphPath(0), models).digests);
    }

    @Test
    void testsInProportionToWeightAndIndependentlyOnEachDay() throws IOException {
        ModelRun run = ModelRun.runModel(createGraph(2000, List.of()), 10, """
                name = "epidemic"
                states = ["S", "I"]
                seeds = [{ state = "I", count = 1000 }]
                interventions = [{ type = "testing", tests_per_day = 100, states = "I", weights = { S = 1, I = 3 } }]
                """);
        double undetectedCount = 1000;
        for (int day = 0; day < 10; day++) {
            undetectedCount -= 100 * 3 * undetectedCount / (3 * undetectedCount + 1000);
        }
        assertEquals(1000, Arrays.stream(run.getSeries("tests")).sum());
        assertEquals(
                1000 - undetectedCount,
                (double) Arrays.stream(run.getSeries("detected")).sum(),
                5);

        ModelRun repeated = ModelRun.runModel(
                createGraph(1000, List.of()),
                20,
                VACCINATION,
                "outputs.transitions=true",
                "transitions=[{from='V', to='S', dwell={distribution='fixed', ticks=1}}]",
                "interventions.0={type='vaccination', from='S', to='V', doses_per_day=50, repeat=true}");
        assertBinomial(
                1000,
                1 - 0.95 * Math.pow(1 - 50 / 950.0, 19),
                repeated.getTransitions().stream()
                        .mapToLong(ModelRun.Transition::personId)
                        .distinct()
                        .count());
    }

    /** A new coordinator repeats the setup rounds of uncommitted ticks, which some shards have already executed. */
    @Test
    void repeatsSelectionOnExecutorsThatAreAhead() throws IOException {
        Graph graph = createGraph(30_000, List.of());
        ShardProgram program = new ShardedEngine()
                .loadProgram(
                        ModelRun.createScenario(9, VACCINATION).toJson(),
                        graph.getManifest().toJson(),
                        new byte[0]);
        GlobalPlan plan = program.getGlobalPlan();
        try (Arena arena = Arena.ofShared();
                var run =
                        new LocalRun(program, LocalRun.mapShardFiles(getGraphPath(0), graph.getManifest(), arena), 1)) {
            List<ShardExecutor> executors =
                    IntStream.range(0, 3).mapToObj(run::getExecutor).toList();
            var inbox = BatchSet.EMPTY;
            long[] committed =
                    executeTick(plan, executors, 0, executeSetup(plan, executors, plan.createInitialGlobals()));
            long[] expected = executeSetup(plan, executors, committed);
            for (ShardExecutor executor : executors) {
                executor.executeTick(1, expected, inbox);
                assertArrayEquals(expected, executeSetup(plan, executors, committed));
            }
        }
    }

    /** {@code TickWindow} must hold no more ticks with setup rounds than this. */
    @Test
    void repeatsSelectionUpToLimitOfExecutedTicks() throws IOException {
        Graph graph = createGraph(6000, List.of());
        int lastTick = ShardExecutor.MAX_REPEATABLE_SETUP_COUNT + 1;
        ShardProgram program = new ShardedEngine()
                .loadProgram(
                        ModelRun.createScenario(lastTick, VACCINATION, "interventions.0.doses_per_day=2")
                                .toJson(),
                        graph.getManifest().toJson(),
                        new byte[0]);
        GlobalPlan plan = program.getGlobalPlan();
        try (Arena arena = Arena.ofShared();
                var run =
                        new LocalRun(program, LocalRun.mapShardFiles(getGraphPath(0), graph.getManifest(), arena), 1)) {
            List<ShardExecutor> executors =
                    IntStream.range(0, 3).mapToObj(run::getExecutor).toList();
            var globalsBeforeSetup = new ArrayList<>(List.of(plan.createInitialGlobals()));
            var globalsAfterSetup = new ArrayList<long[]>();
            for (int tick = 0; tick <= lastTick; tick++) {
                globalsAfterSetup.add(executeSetup(plan, executors, globalsBeforeSetup.getLast()));
                globalsBeforeSetup.add(executeTick(plan, executors, tick, globalsAfterSetup.getLast()));
            }
            assertArrayEquals(globalsAfterSetup.get(2), executeSetup(plan, executors, globalsBeforeSetup.get(2)));
            // A stale request gets no term, and leaves the executor usable.
            assertEquals(0, executors.getFirst().computeSetup(globalsBeforeSetup.get(1)).length);
            assertArrayEquals(globalsAfterSetup.get(2), executeSetup(plan, executors, globalsBeforeSetup.get(2)));
        }
    }

    @Test
    void sendsShardsOnlyTheActivityOfThreeThousandCounties() throws IOException {
        Scenario scenario = ModelRun.createScenario(
                9,
                VACCINATION,
                "interventions.0={type='closure', threshold={by='region', counters='new_V', window=7, per=100000, on=200, off=50}}");
        ModelDefinition model =
                ModelLoader.loadModel(scenario, createGraph(1, List.of()).getManifest(), new byte[0]);
        assertEquals(
                List.of("intervention", "region", "active"),
                model.rowTables().getFirst().columns().stream()
                        .map(Column::name)
                        .toList());
        DeclaredPlan plan = DeclaredPlan.createFor(model);
        var deltas = new GroupDeltas();
        for (int county = 0; county < 3000; county++) {
            deltas.addDelta(model.groupTriggers().getFirst(), 19L * county, GroupTrigger.Measure.POPULATION, 50_000);
            deltas.addDelta(
                    model.groupTriggers().getFirst(), 19L * county, GroupTrigger.Measure.EVENTS, 99 + county % 2);
        }
        long[] globals = plan.selectShardGlobals(plan.advanceGlobals(
                0, plan.createInitialGlobals(), List.<long[]>of(deltas.drainDeltas(plan.createContributions()))));

        assertTrue(globals.length * Long.BYTES < 1700, "globals.length=" + globals.length);
        assertArrayEquals(
                IntStream.range(0, 1500).map(index -> 19 * (2 * index + 1)).toArray(),
                plan.createView(1, globals).decodeActiveGroups()[0].listGroups());
    }

    @Test
    void addsNoGlobalsForEachScheduledClosure() throws IOException {
        String closures = IntStream.range(100, 2600)
                .mapToObj(
                        tick -> "{type='closure', start=%d, end=%d, where={age=%d}}".formatted(tick, tick, tick % 100))
                .toList()
                .toString();
        ModelDefinition model = ModelLoader.loadModel(
                ModelRun.createScenario(9, VACCINATION, "interventions=" + closures),
                createGraph(1, List.of()).getManifest(),
                new byte[0]);
        assertEquals(List.of(), model.triggers());
    }

    /** Executes a tick without signals on three shards, and returns the globals after it. */
    private static long[] executeTick(GlobalPlan plan, List<ShardExecutor> executors, int tick, long[] globals) {
        return plan.advanceGlobals(
                tick,
                globals,
                executors.stream()
                        .map(executor -> executor.executeTick(tick, globals, BatchSet.EMPTY)
                                .contributions())
                        .toList());
    }

    private static long[] executeSetup(GlobalPlan plan, List<ShardExecutor> executors, long[] initialGlobals) {
        long[] globals = initialGlobals;
        while (plan.needsSetup(globals)) {
            long[] roundGlobals = globals;
            globals = plan.applySetup(
                    globals,
                    SetupTerm.mergeTerms(executors.stream()
                            .map(executor -> executor.computeSetup(roundGlobals))
                            .toList()));
        }
        return globals;
    }
}
