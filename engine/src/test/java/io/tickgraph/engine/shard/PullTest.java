package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Counter;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.reference.ReferenceEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The shortcuts of the pull strategy: the table of levels, and signals that are counted without a pull. */
final class PullTest {
    private static final int TICK_COUNT = 25;
    private static final int LONG_TICK_COUNT = 130;
    private static final int VERTEX_COUNT = 600;
    private static final int SHARD_COUNT = 3;

    @TempDir
    Path directory;

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1, 2, 3})
    void tabulatedLevelsThatWrapTheirBytesMatchReference(int seed) throws IOException {
        try (TestGraph graph = TestGraph.createRandom(directory, seed, VERTEX_COUNT, SHARD_COUNT)) {
            EdgeAttribute layer = new EdgeAttribute(0, "layer", ValueType.CATEGORY, List.of("home", "work"));
            WakeFunction wakeFunction = (edge, payload) -> 0.01 + 0.2 * edge.getLong(layer) * payload;
            compareWithReference(graph, defineSenders(graph, _ -> true, wakeFunction, true), seed);
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1, 2, 3})
    void signalsThatAreUniformInSomeTicksMatchReference(int seed) throws IOException {
        try (TestGraph graph = TestGraph.createRandom(directory, seed, VERTEX_COUNT, SHARD_COUNT)) {
            EdgeFunction function = signal -> switch (signal.getTick() % 4) {
                case 0 -> signal.getSourceId() % 2 == 0;
                case 1 -> signal.getPayload(0) > 0;
                default -> true;
            };
            compareWithReference(graph, defineSenders(graph, function, (_, _) -> 0.3, seed < 2), seed);
        }
    }

    /** The inbox drops its list of signals on cut edges in each run of uniform ticks, and builds it again for the next pull. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1, 2, 3})
    void pullsAfterManyUniformTicksMatchReference(int seed) throws IOException {
        try (TestGraph graph = TestGraph.createRandom(directory, seed, VERTEX_COUNT, SHARD_COUNT)) {
            EdgeFunction function = signal -> signal.getTick() % 60 < 57 || signal.getSourceId() % 2 == 0;
            compareUninterruptedRun(graph, defineSenders(graph, function, (_, _) -> 0.3, false));
        }
    }

    /** Payload 1, which starts in tick 40, has another level than payload 0, whose broadcasts continue. */
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {0, 1, 2, 3})
    void secondLevelAfterManyUniformTicksMatchesReference(int seed) throws IOException {
        try (TestGraph graph = TestGraph.createRandom(directory, seed, VERTEX_COUNT, SHARD_COUNT)) {
            compareUninterruptedRun(graph, defineLateSecondPayload(graph, 40));
        }
    }

    @Test
    void uniformSignalsAreCountedWithOneEvaluationPerPayload() throws IOException {
        try (TestGraph graph = TestGraph.createRandom(directory, 0, VERTEX_COUNT, SHARD_COUNT)) {
            var callCount = new AtomicLong();
            ModelDefinition model = defineSenders(graph, _ -> callCount.incrementAndGet() > 0, (_, _) -> 0.3, false);
            try (LocalRun run = graph.startRun(model)) {
                long signalCount = 0;
                for (int tick = 0; tick < TICK_COUNT; tick++) {
                    signalCount += run.executeNextTick().counters()[0];
                }
                assertTrue(signalCount > TICK_COUNT * VERTEX_COUNT / 2, "signalCount=" + signalCount);
                assertEquals((TICK_COUNT - 1) * SHARD_COUNT * 3, callCount.get());
            }
        }
    }

    /** The transition list needs each infector, so only the run without it counts the signals of idle ticks. */
    @ParameterizedTest(name = "{0}")
    @ValueSource(
            strings = {
                "start = 5, end = 9",
                "weekdays = ['sat'], compliance = 0.5",
                "threshold = { counters = 'I', on = 60, off = 50 }"
            })
    void closureHasSameEffectWithoutTransitionList(String activity) throws IOException {
        String table = """
                name = 'epidemic'
                transmission_method = 'per_tick'
                states = ['S', 'I']
                weight_attribute = false
                seeds = [{ state = 'I', fraction = 0.05 }]
                transmissions = [{ from = 'S', to = 'I', contact = 'I', probability = 0.1 }]
                transitions = [{ from = 'I', to = 'S', dwell = { distribution = 'geometric', mean = 3 } }]
                interventions = [{ type = 'closure', layers = 'work', %s }]
                outputs.transitions = %s
                """;
        try (TestGraph graph = TestGraph.createRandom(directory, 0, VERTEX_COUNT, SHARD_COUNT);
                LocalRun expected = graph.startRun(graph.loadModel(1, table.formatted(activity, true)));
                LocalRun actual = graph.startRun(graph.loadModel(1, table.formatted(activity, false)))) {
            for (int tick = 0; tick < TICK_COUNT; tick++) {
                assertArrayEquals(
                        expected.executeNextTick().counters(),
                        actual.executeNextTick().counters(),
                        "tick=" + tick);
            }
        }
    }

    private static void compareWithReference(TestGraph graph, ModelDefinition model, int seed) {
        try (var run = new DifferentialRun(graph, model, model, new SplittableRandom(seed))) {
            for (int tick = 0; tick < TICK_COUNT; tick++) {
                run.compareNextTick();
            }
        }
    }

    /** Unlike {@link DifferentialRun}, this restores no shard, which would discard what an inbox keeps. */
    private static void compareUninterruptedRun(TestGraph graph, ModelDefinition model) {
        try (LocalRun run = graph.startRun(model);
                var reference = new ReferenceEngine(graph.graph(), model, 1)) {
            for (int tick = 0; tick < LONG_TICK_COUNT; tick++) {
                assertEquals(
                        reference.executeTick().digest(), run.executeNextTick().digest(), "tick=" + tick);
                run.verifyState();
            }
        }
    }

    /** A tenth of the broadcasts start or stop in each tick. Their payload is 0 before {@code firstTick}, and then 1. */
    static ModelDefinition defineLateSecondPayload(TestGraph graph, int firstTick) {
        return defineModel(graph.graph(), builder -> {
            Field history = builder.addField("history", FieldType.INT64);
            RandomStream action = builder.addRandomStream("action");
            SignalType type = builder.addSignalType("signal", 1)
                    .withEdgeFunction(_ -> true, (_, payload) -> 0.1 + 0.4 * (double) payload)
                    .wakeWithProbability(builder.addRandomStream("wake"), 1)
                    .dropUnlessWoken()
                    .buildUncombined(1);
            return vertex -> {
                vertex.setLong(history, vertex.getLong(history) * 31 + vertex.getSignalCount(type));
                vertex.stayActive();
                int choice = Math.floorMod(vertex.drawLong(action), vertex.getTick() == 0 ? 2 : 10);
                if (choice == 0) {
                    vertex.startBroadcast(type, vertex.getTick() < firstTick ? 0 : 1);
                } else if (choice == 1) {
                    vertex.stopBroadcast(type);
                }
            };
        });
    }

    /** In each update, a vertex may change its broadcast, which has one of three payloads. */
    private static ModelDefinition defineSenders(
            TestGraph graph, EdgeFunction function, WakeFunction wakeFunction, boolean readsSources) {
        return defineModel(graph.graph(), builder -> {
            Counter received = builder.addCounter("received");
            Field history = builder.addField("history", FieldType.INT64);
            RandomStream action = builder.addRandomStream("action");
            SignalType type = builder.addSignalType("signal", 1)
                    .withEdgeFunction(function, wakeFunction)
                    .wakeWithProbability(builder.addRandomStream("wake"), 1)
                    .buildUncombined(1);
            return vertex -> {
                long hash = vertex.getLong(history) * 31 + vertex.getSignalCount(type);
                for (int index = 0; readsSources && index < vertex.getSignalCount(type); index++) {
                    hash = hash * 31 + vertex.getSignalSourceId(type, index);
                }
                vertex.setLong(history, hash);
                vertex.addToCounter(received, vertex.getSignalCount(type));
                changeBroadcast(vertex, type, Math.floorMod(vertex.drawLong(action), vertex.getTick() == 0 ? 6 : 40));
            };
        });
    }

    private static void changeBroadcast(Vertex vertex, SignalType type, int action) {
        if (action < 3) {
            vertex.startBroadcast(type, action);
        } else if (action == 3) {
            vertex.broadcast(type, 1);
            vertex.stayActive();
        } else if (action < 6) {
            vertex.stopBroadcast(type);
        }
    }
}
