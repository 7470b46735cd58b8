package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Quota;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The detection of flipped bits in an executor's memory. */
final class CorruptionTest {
    private static final int TICK_COUNT = 10;
    private static final int SHARD_COUNT = 2;
    private static final int TRIAL_COUNT = Integer.getInteger("trialCount", 400);

    @TempDir
    Path directory;

    static Stream<String> listModelTables() {
        return Stream.of(
                ReferenceEquivalenceTest.formatEpidemicTable(0),
                ReferenceEquivalenceTest.formatEpidemicTable(1),
                TriggerWakesTest.formatRolloutTable(1000),
                TriggerWakesTest.formatRolloutTable(1000).replace("per_tick", "event"),
                "name = 'signal-audit'\nhistory_words = 3",
                "name = 'signal-audit'\nperiod = 4\nstride = 29\ncombine = false",
                KernelEquivalenceTest.SEIRS,
                KernelEquivalenceTest.SEIRS + """
                        interventions = [{ type = 'vaccination', from = 'S', to = 'R', by = { attribute = 'age', breaks = [2] }, \
                        doses_per_day = "tick,age,count\\n1,<2,2\\n3,2+,1" }]
                        """,
                KernelEquivalenceTest.SEIRS.replace("weight_attribute = false", ""));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listModelTables")
    void everyFlipIsDetectedOrHarmless(String modelTable) throws IOException {
        assertFlipsDetectedOrHarmless(5, 90, graph -> graph.loadModel(1, modelTable), TRIAL_COUNT);
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
    void everyFlipIsDetectedOrHarmlessInRandomModel(int seed) throws IOException {
        assertFlipsDetectedOrHarmless(5, 90, graph -> graph.loadRandomModel(seed), TRIAL_COUNT);
    }

    /** These shards have many pages, dense timer regions and bulk wake draws. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1, 2, 4})
    void everyFlipIsDetectedOrHarmlessInLargeShards(int seed) throws IOException {
        assertFlipsDetectedOrHarmless(
                seed,
                18_000,
                graph -> graph.loadModel(1, ReferenceEquivalenceTest.formatEpidemicTable(seed)),
                TRIAL_COUNT / 8);
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1})
    void everyFlipIsDetectedOrHarmlessInLargeShardsOfKernel(int seed) throws IOException {
        String modelTable = seed == 0
                ? KernelEquivalenceTest.SEIRS
                : ReferenceEquivalenceTest.formatEpidemicTable(0).replace("per_tick", "event");
        assertFlipsDetectedOrHarmless(seed, 18_000, graph -> graph.loadModel(1, modelTable), TRIAL_COUNT / 8);
    }

    /** Half of the broadcasts start or stop in each tick, so the shards soon build their tables of group targets. */
    @Test
    void everyFlipIsDetectedOrHarmlessWithGroupTargets() throws IOException {
        assertFlipsDetectedOrHarmless(5, 90, CorruptionTest::defineTogglingBroadcasts, 4 * TRIAL_COUNT);
    }

    /** The inbox drops its list of signals on cut edges in tick 6, and builds it again in tick 9. */
    @Test
    void everyFlipIsDetectedOrHarmlessWithUniformSignals() throws IOException {
        assertFlipsDetectedOrHarmless(5, 90, graph -> PullTest.defineLateSecondPayload(graph, 8), 4 * TRIAL_COUNT);
    }

    /** Both flips hit the same bit of nearby words in one part of the state, where a plain sum would miss half of them. */
    @ParameterizedTest(name = "{index}")
    @MethodSource("listModelTables")
    void everyPairOfFlipsIsDetectedOrHarmless(String modelTable) throws IOException {
        assertFlipsDetectedOrHarmless(5, 90, graph -> graph.loadModel(1, modelTable), TRIAL_COUNT, true);
    }

    private static ModelDefinition defineTogglingBroadcasts(TestGraph graph) {
        return defineModel(graph.graph(), builder -> {
            SignalType type = builder.addSignalType("signal", 0).buildCombined();
            Counter weightedCounts = builder.addCounter("weighted_counts");
            return vertex -> {
                vertex.addToCounter(weightedCounts, vertex.getSignalCount(type) * (vertex.getId() % 1009));
                vertex.stayActive();
                if ((vertex.getId() + vertex.getTick()) % 4 == 0) {
                    vertex.stopBroadcast(type);
                } else {
                    vertex.startBroadcast(type);
                }
            };
        });
    }

    void assertFlipsDetectedOrHarmless(
            int graphSeed, int vertexCount, Function<TestGraph, ModelDefinition> modelLoader, int trialCount)
            throws IOException {
        assertFlipsDetectedOrHarmless(graphSeed, vertexCount, modelLoader, trialCount, false);
    }

    private void assertFlipsDetectedOrHarmless(
            int graphSeed,
            int vertexCount,
            Function<TestGraph, ModelDefinition> modelLoader,
            int trialCount,
            boolean flipsPair)
            throws IOException {
        try (TestGraph graph = TestGraph.createRandom(directory, graphSeed, vertexCount, SHARD_COUNT)) {
            ShardProgram program = graph.createProgram(modelLoader.apply(graph));
            List<List<Object>> expected = executeVerifiedTicks(graph, program, 0, 0);
            assertEquals(TICK_COUNT, expected.size());
            int detectedCount = 0;
            for (int seed = 0; seed < trialCount; seed++) {
                List<List<Object>> actual = executeVerifiedTicks(graph, program, seed, flipsPair ? 2 : 1);
                assertEquals(expected.subList(0, actual.size()), actual, "seed=" + seed);
                detectedCount += actual.size() < TICK_COUNT ? 1 : 0;
            }
            assertTrue(detectedCount > trialCount / 4, "detectedCount=" + detectedCount);
        }
    }

    @Test
    void detectsFlippedValueThatWasReadAndOverwritten() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 2000, 1);
                LocalRun run = graph.startRun(defineReadAndReset(graph))) {
            run.executeNextTick();
            run.verifyState();
            run.getExecutor(0).flipStateBit(3);
            assertEquals(8, run.executeNextTick().counters()[0]);
            assertEquals(0, run.executeNextTick().counters()[0]);
            String message =
                    assertThrows(CorruptStateException.class, run::verifyState).toString();
            assertTrue(message.contains("shard=0") && message.contains("field 0 value"), message);
            assertThrows(CorruptStateException.class, run::executeNextTick);
        }
    }

    /** After two verified ticks, an update scans its pages at once. */
    @Test
    void detectsFlippedValueIfEveryTickIsVerified() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 2000, 1);
                LocalRun run = graph.startRun(defineReadAndReset(graph))) {
            for (int tick = 0; tick < 4; tick++) {
                run.executeNextTick();
                run.verifyState();
            }
            run.getExecutor(0).flipStateBit(3);
            assertEquals(8, run.executeNextTick().counters()[0]);
            String message =
                    assertThrows(CorruptStateException.class, run::verifyState).toString();
            assertTrue(message.contains("field 0 value"), message);
        }
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void flippedSignOfTimerBoundDoesNotHang() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 200, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Timer timer = builder.addTimer("due");
                return vertex -> vertex.setTimer(timer, vertex.getTick() + 1);
            });
            int detectedCount = 0;
            for (long part = 0; part < 20; part++) {
                try (LocalRun run = graph.startRun(model)) {
                    run.executeNextTick();
                    run.getExecutor(0).flipStateBit((part << Integer.SIZE) + Integer.SIZE - 1);
                    for (int tick = 0; tick < 4; tick++) {
                        run.executeNextTick();
                    }
                    run.verifyState();
                } catch (CorruptStateException exception) {
                    detectedCount += exception.toString().contains("index of timer") ? 1 : 0;
                }
            }
            assertTrue(detectedCount > 0);
        }
    }

    /** The flip is in the last page of the cohort index, which is first used in tick 2. */
    @Test
    void flipBeforeFirstSelectionIsDetectedOrHarmless() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 1000, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Counter updates = builder.addCounter("updates");
                Trigger trigger = builder.addTrigger("late", TriggerRule.ALWAYS.withTicks(2, 2));
                builder.addSelection("few", trigger, Quota.ofPriorities(7, 1, 1), _ -> 0);
                return vertex -> vertex.addToCounter(updates, 1);
            });
            int detectedCount = 0;
            for (long part = 0; part < 20; part++) {
                try (LocalRun run = graph.startRun(model)) {
                    run.executeNextTick();
                    run.getExecutor(0).flipStateBit((part << Integer.SIZE) + 2000 * Integer.SIZE);
                    run.executeNextTick();
                    long updateCount = run.executeNextTick().counters()[0];
                    run.verifyState();
                    assertEquals(7, updateCount, "part=" + part);
                } catch (CorruptStateException exception) {
                    detectedCount += exception.toString().contains("cohorts") ? 1 : 0;
                }
            }
            assertTrue(detectedCount > 0);
        }
    }

    @Test
    void leavesUnreadPagesToNextCapture() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 2000, 1);
                LocalRun run = graph.startRun(defineReadAndReset(graph))) {
            run.executeNextTick();
            run.verifyState();
            run.getExecutor(0).flipStateBit(1999L * Long.SIZE);
            assertEquals(0, run.executeNextTick().counters()[0]);
            run.verifyState();
            ShardProgram program = graph.createProgram(defineReadAndReset(graph));
            assertThrows(CorruptStateException.class, () -> run.reloadShard(0, program));
        }
    }

    /** In every tick, vertex 0 adds its field to a counter and sets it to zero. */
    private static ModelDefinition defineReadAndReset(TestGraph graph) {
        return defineModel(graph.graph(), builder -> {
            Field field = builder.addField("value", FieldType.INT64);
            Counter total = builder.addCounter("total");
            return vertex -> {
                if (vertex.getId() == 0) {
                    vertex.getCounter(total); // Prevents an early update, which would precede the flip.
                    vertex.addToCounter(total, vertex.getLong(field));
                    vertex.setLong(field, 0);
                    vertex.stayActive();
                }
            };
        });
    }

    /** Returns the ticks that precede the last successful verification, with restores at random ticks. */
    private static List<List<Object>> executeVerifiedTicks(
            TestGraph graph, ShardProgram program, int seed, int flipCount) {
        var random = new SplittableRandom(seed);
        int flipTick = flipCount > 0 ? random.nextInt(TICK_COUNT) : -1;
        var ticks = new ArrayList<List<Object>>();
        int verifiedCount = 0;
        try (var run = new LocalRun(program, graph.shardFiles(), 1)) {
            for (int tick = 0; tick < TICK_COUNT; tick++) {
                if (tick == flipTick) {
                    ShardExecutor executor = run.getExecutor(random.nextInt(SHARD_COUNT));
                    long bitIndex = random.nextLong();
                    for (int flip = 0; flip < flipCount; flip++) {
                        executor.flipStateBit(bitIndex + (long) flip * Long.SIZE);
                    }
                }
                if (random.nextInt(8) == 0) {
                    run.reloadShard(random.nextInt(SHARD_COUNT), program);
                }
                ticks.add(ReferenceEquivalenceTest.describeTick(run.executeNextTick()));
                if (random.nextInt(3) == 0 || tick == TICK_COUNT - 1) {
                    run.verifyState();
                    verifiedCount = ticks.size();
                }
            }
            return ticks;
        } catch (CorruptStateException _) {
            return ticks.subList(0, verifiedCount);
        }
    }
}
