package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineForkModel;
import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static io.tickgraph.engine.testing.ScriptedModel.defineStoredModel;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.GroupColumn;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Quota;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.Selection;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.output.OutputDecoder;
import io.tickgraph.reference.ReferenceEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The functions and handles that a model passes to the engine, in the cases in which a cache could change their meaning. */
final class ModelFunctionTest {
    private static final int VERTEX_COUNT = 50;
    private static final int SCALE_CHANGE_TICK = 5;

    @TempDir
    Path directory;

    @Test
    void ignoresClassifierFailureBetweenActiveTicks() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 2)) {
            compareWithReference(graph, defineWeeklySelection(graph, 2));
        }
    }

    @Test
    void reportsClassifierFailureInNextActiveTick() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 2)) {
            assertFailsInTick(graph, defineWeeklySelection(graph, 100), 8, "has no class 2");
        }
    }

    @Test
    void ignoresFailedSignalThatWakesNobodyBeforeTimerUpdate() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 2)) {
            compareWithReference(graph, defineChangingScale(graph, 0));
        }
    }

    @Test
    void reportsFailedSignalThatWakesBeforeTimerUpdate() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 2)) {
            assertFailsInTick(graph, defineChangingScale(graph, 1), SCALE_CHANGE_TICK, "word=101");
        }
    }

    @Test
    void drawsWithKeyOfDerivedStream() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 2)) {
            compareWithReference(graph, defineModel(graph.graph(), builder -> {
                RandomStream declared = builder.addRandomStream("declared");
                var derived = new RandomStream(declared.index(), "derived", declared.key() + 1);
                var unindexed = new RandomStream(-1, "unindexed", 7);
                Field field = builder.addField("draws", FieldType.INT64);
                return vertex -> {
                    vertex.setLong(field, vertex.drawLong(declared) + vertex.drawLong(derived));
                    if (vertex.getTick() > 0) {
                        vertex.setLong(field, vertex.getLong(field) + vertex.drawLong(unindexed));
                    }
                    vertex.stayActive();
                };
            }));
        }
    }

    @Test
    void forkOfStoredRunKeepsItsDrawsOfDerivedStream() throws IOException {
        Function<ModelBuilder, Consumer<Vertex>> configuration = builder -> {
            RandomStream declared = builder.addRandomStream("declared");
            var derived = new RandomStream(declared.index(), "derived", declared.key() + 1);
            Field field = builder.addField("draw", FieldType.INT64);
            return vertex -> {
                vertex.setLong(field, vertex.drawLong(derived));
                vertex.stayActive();
            };
        };
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 1)) {
            ModelDefinition parent = defineStoredModel(graph.graph(), ScenarioHistory.THIRD_VERSION, configuration);
            ModelDefinition fork = defineForkModel(graph.graph(), ScenarioHistory.THIRD_VERSION, configuration);
            try (LocalRun expected = graph.startRun(parent);
                    LocalRun actual = graph.startRun(parent)) {
                expected.executeNextTick();
                actual.executeNextTick();
                actual.continueAsFork(
                        new ShardedEngine().createProgram(fork, graph.graph().getManifest()));
                assertEquals(
                        expected.executeNextTick().digest(),
                        actual.executeNextTick().digest());
            }
        }
    }

    @Test
    void refusesForkOfStoredRunThatIgnoredAGroupFunction() throws IOException {
        Function<ModelBuilder, Consumer<Vertex>> configuration = builder -> {
            Counter people = builder.addGauge("people");
            var column = new GroupColumn(
                    builder.getGraph().findVertexAttribute("age").orElseThrow(), _ -> 200);
            builder.addCounterTable("ages", List.of(column), List.of(people), CounterTable.Period.EVERY_TICK);
            return _ -> {};
        };
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 1)) {
            ModelDefinition parent = defineStoredModel(graph.graph(), ScenarioHistory.THIRD_VERSION, configuration);
            ModelDefinition fork = defineForkModel(graph.graph(), ScenarioHistory.THIRD_VERSION, configuration);
            String message = assertThrows(InvalidInputException.class, () -> fork.checkForkOf(parent))
                    .toString();
            assertTrue(message.contains("'ages'"), message);
            parent.checkForkOf(parent);
            fork.checkForkOf(defineModel(graph.graph(), configuration));
        }
    }

    @Test
    void registersNoGroupForAVertexWhoseGroupFunctionThrows() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                var column = GroupColumn.ofCategory("role", List.of("hub"), vertex -> vertex.getId() == 0 ? 0 : -1);
                builder.addCounterTable(
                        "roles",
                        List.of(column),
                        List.of(builder.addCounter("events")),
                        CounterTable.Period.EVERY_TICK);
                return _ -> {};
            });
            try (LocalRun run = graph.startRun(model);
                    var reference = new ReferenceEngine(graph.graph(), model)) {
                var output = new RecordedOutput();
                OutputDecoder.decodeOutput(
                        model, 0, run.executeNextTick().outputs().getFirst(), output);
                assertEquals(Set.of("0roles[0]"), output.groups());
                var referenceOutput = new RecordedOutput();
                reference.executeTick();
                reference.writeOutput(referenceOutput);
                assertEquals(referenceOutput, output);
            }
        }
    }

    @Test
    void groupsByFunctionOfColumnWithGraphAttribute() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Counter people = builder.addCounter("people");
                var column = new GroupColumn(
                        builder.getGraph().findVertexAttribute("age").orElseThrow(), _ -> 200);
                builder.addCounterTable("ages", List.of(column), List.of(people), CounterTable.Period.EVERY_TICK);
                return vertex -> vertex.addToCounter(people, 1);
            });
            try (LocalRun run = graph.startRun(model)) {
                var output = new RecordedOutput();
                OutputDecoder.decodeOutput(
                        model, 0, run.executeNextTick().outputs().getFirst(), output);
                assertEquals(Map.of("0ages[200]0", (long) VERTEX_COUNT), output.deltasByCell());
            }
        }
    }

    @Test
    void refusesGroupValueThatIsNoLabelIndex() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Counter people = builder.addCounter("people");
                var column = new GroupColumn(
                        new VertexAttribute(-1, "region", ValueType.CATEGORY, List.of("north", "south")),
                        _ -> 1L << 32);
                builder.addCounterTable("regions", List.of(column), List.of(people), CounterTable.Period.EVERY_TICK);
                return vertex -> vertex.addToCounter(people, 1);
            });
            try (LocalRun run = graph.startRun(model)) {
                String message = String.valueOf(
                        assertThrows(ModelException.class, run::executeNextTick).getMessage());
                assertTrue(message.contains("'region' has no label with index=4294967296"), message);
            }
        }
    }

    /** The ticks 1, 8 and so on select vertices, which then have no valid class for {@code invalidTickCount} ticks. */
    private static ModelDefinition defineWeeklySelection(TestGraph graph, int invalidTickCount) {
        return defineModel(graph.graph(), builder -> {
            Field stage = builder.addField("stage", FieldType.UINT8);
            Timer timer = builder.addTimer("due");
            Trigger trigger = builder.addTrigger("weekly", TriggerRule.ALWAYS.withSchedule(7, List.of(1)));
            Selection selection = builder.addSelection(
                    "clinic", trigger, Quota.ofPriorities(20, 1, 2), vertex -> (int) vertex.getLong(stage));
            return vertex -> {
                if (vertex.isSelected(selection)) {
                    vertex.setLong(stage, 2);
                    vertex.setTimer(timer, vertex.getTick() + invalidTickCount);
                } else if (vertex.getTick() > 0) {
                    vertex.setLong(stage, 1);
                }
            };
        });
    }

    /** The signals that arrive in {@link #SCALE_CHANGE_TICK} fail, and a timer update of that tick inverts the scale. */
    private static ModelDefinition defineChangingScale(TestGraph graph, int initialScale) {
        return defineModel(graph.graph(), builder -> {
            Field scale = builder.addField("scale", FieldType.UINT8);
            Timer timer = builder.addTimer("due");
            SignalType type = builder.addSignalType("contact", 0)
                    .withEdgeFunction(
                            signal -> {
                                signal.setWord(0, signal.getTick() == SCALE_CHANGE_TICK - 1 ? 101 : 1);
                                return true;
                            },
                            (edge, _) -> edge.getSourceId() == 0 ? 0.9 : 0)
                    .wakeWithProbability(builder.addRandomStream("infection"), 1)
                    .scaleWakeBy((recipient, _) -> recipient.getLong(scale))
                    .buildCombined(Combiner.ofBounded(Reduction.SUM, 100));
            return vertex -> {
                vertex.setLong(scale, vertex.getTick() < SCALE_CHANGE_TICK ? initialScale : 1 - initialScale);
                if (vertex.getTick() == 0) {
                    vertex.setTimer(timer, SCALE_CHANGE_TICK);
                    vertex.startBroadcast(type);
                }
            };
        });
    }

    private static void compareWithReference(TestGraph graph, ModelDefinition model) {
        for (long seed = 0; seed < 4; seed++) {
            try (var run = new DifferentialRun(graph, model, model, new SplittableRandom(seed))) {
                for (int tick = 0; tick < 25; tick++) {
                    run.compareNextTick();
                }
            }
        }
    }

    private static void assertFailsInTick(
            TestGraph graph, ModelDefinition model, int failingTick, String expectedCause) {
        try (LocalRun run = graph.startRun(model)) {
            for (int tick = 0; tick < failingTick; tick++) {
                run.executeNextTick();
            }
            String message =
                    assertThrows(ModelException.class, run::executeNextTick).toString();
            assertTrue(message.contains(expectedCause), message);
        }
    }
}
