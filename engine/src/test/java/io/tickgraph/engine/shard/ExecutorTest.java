package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Quota;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Sleeping, the cost of batches, and failures. */
final class ExecutorTest {
    @TempDir
    Path directory;

    /** The selection is the only cause of each update in tick 1. */
    @Test
    void selectedVertexReadsIndividualSignals() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 10, 2)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Counter total = builder.addCounter("total");
                SignalType type = builder.addSignalType("signal", 1).buildUncombined(1);
                builder.addSelection(
                        "all", builder.addTrigger("always", TriggerRule.ALWAYS), Quota.ofPriorities(10, 1, 1), _ -> 0);
                return vertex -> {
                    vertex.setWakeOnSignal(type, false);
                    vertex.broadcast(type, 1 + vertex.getId());
                    for (int index = 0; index < vertex.getSignalCount(type); index++) {
                        vertex.addToCounter(total, vertex.getSignalWord(type, index, 0));
                    }
                };
            });
            // The nine leaves receive 1, and the center receives 2 to 10.
            assertEquals(9 + 54, executeTicks(graph, model, 2).getLast().counters()[0]);
        }
    }

    @Test
    void shardsSleepUntilTimerOrSignal() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 20_000, 4)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Timer timer = builder.addTimer("due");
                SignalType type = builder.addSignalType("signal", 0).buildCombined();
                return vertex -> {
                    if (vertex.getTick() == 0) {
                        vertex.setTimer(timer, 2);
                        vertex.setTimer(timer, vertex.getId() == 19_999 ? 4 : 0);
                    } else if (vertex.getId() != 0) {
                        vertex.broadcast(type);
                    }
                };
            });
            assertEquals(
                    List.of(4, 0, 0, 0, 1, 1, 0),
                    executeTicks(graph, model, 7).stream()
                            .map(TickTotals::executedShardCount)
                            .toList());
        }
    }

    @Test
    void repeatingBroadcastsAreCountedExactlyOnHubAndSentOnce() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 20_000, 2)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                SignalType type = builder.addSignalType("signal", 0).buildCombined();
                Counter received = builder.addCounter("received");
                return vertex -> {
                    vertex.addToCounter(received, vertex.getSignalCount(type));
                    if (vertex.getId() % 5 == 1) {
                        vertex.startBroadcast(type);
                    }
                };
            });
            for (TickTotals totals : executeTicks(graph, model, 5).subList(1, 5)) {
                assertArrayEquals(new long[] {4000}, totals.counters());
                assertEquals(4000, totals.signalsApplied());
                // Only the empty section that continues the repeats is sent again.
                assertEquals(2, totals.batchBytes());
            }
        }
    }

    @Test
    void fanInIsCombinedAtSender() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 8000, 8)) {
            TickTotals combined = executeTicks(graph, graph.loadModel(1, "name = 'signal-audit'"), 3)
                    .getLast();
            TickTotals uncombined = executeTicks(graph, graph.loadModel(1, "name = 'signal-audit'\ncombine = false"), 3)
                    .getLast();
            assertEquals(uncombined.digest(), combined.digest());
            assertEquals(2 * 7999, combined.signalsApplied());
            assertTrue(combined.batchBytes() < 200, "batchBytes=" + combined.batchBytes());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0, outside the range 0..255",
        "1, use getLong",
        "2, must be 0 or later",
        "3, range 0..9",
        "4, requires 1 payload words",
        "5, is not per-edge",
        "6, is combined"
    })
    void violatedPreconditionNamesCauseShardAndTick(int violation, String expectedCause) throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 2, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Field field = builder.addField("small", FieldType.UINT8);
                Timer timer = builder.addTimer("due");
                SignalType type =
                        builder.addSignalType("signal", 1).buildCombined(Combiner.ofBounded(Reduction.SUM, 9));
                return List.<Consumer<Vertex>>of(
                                vertex -> vertex.setLong(field, 256),
                                vertex -> vertex.setDouble(field, 1),
                                vertex -> vertex.setTimer(timer, -1),
                                vertex -> vertex.broadcast(type, 10),
                                vertex -> vertex.broadcast(type),
                                vertex -> vertex.send(type, 0, 1),
                                vertex -> vertex.setLong(field, vertex.getSignalWord(type, 0, 0)))
                        .get(violation);
            });
            String message = assertThrows(ModelException.class, () -> executeTicks(graph, model, 1))
                    .toString();
            assertTrue(message.contains(expectedCause) && message.contains("shard=0 at tick=0"), message);
        }
    }

    @Test
    void edgeFunctionFailsInTickOfDeliveryEvenIfPreparedEarlier() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 2, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                SignalType type = builder.addSignalType("signal", 0)
                        .withEdgeFunction(signal -> signal.getPayload(0) > 0)
                        .buildCombined();
                return vertex -> vertex.broadcast(type);
            });
            try (LocalRun run = graph.startRun(model)) {
                run.executeNextTick();
                run.getExecutor(0).prepareNextTick();
                assertThrows(ModelException.class, run::executeNextTick);
            }
        }
    }

    @Test
    void cachedWakeFunctionFailsOnlyWhenItsSignalIsDelivered() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 20, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Timer timer = builder.addTimer("due");
                SignalType type = builder.addSignalType("signal", 0)
                        .withEdgeFunction(_ -> true, (edge, _) -> (double) Math.floorDiv(0, edge.getTargetId() - 7))
                        .wakeWithProbability(builder.addRandomStream("wake"), 1)
                        .deliverToWakingOnly()
                        .buildUncombined(0);
                return vertex -> {
                    vertex.setWakeOnSignal(type, vertex.getTick() > 0);
                    vertex.setTimer(timer, vertex.getTick() + 5);
                    if (vertex.getId() == 0) {
                        vertex.startBroadcast(type);
                    }
                };
            });
            assertEquals(19, executeTicks(graph, model, 6).getLast().signalsApplied());
            String message = assertThrows(ModelException.class, () -> executeTicks(graph, model, 7))
                    .toString();
            assertTrue(message.contains("to id=7") && message.contains("sent at tick=5"), message);
        }
    }

    @Test
    void refusesSkippedTickAndUseAfterClose() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 2, 1)) {
            ShardProgram program = graph.createProgram(graph.loadModel(1, "name = 'signal-audit'"));
            long[] globals = program.getGlobalPlan().createInitialGlobals();
            BatchSet inbox = BatchSet.EMPTY;
            ShardExecutor executor =
                    program.createExecutor(0, graph.shardFiles().getFirst());
            executor.executeTick(0, globals, inbox);
            assertThrows(IllegalArgumentException.class, () -> executor.executeTick(2, globals, inbox));
            executor.close();
            assertThrows(IllegalStateException.class, executor::computeFullDigest);
        }
    }

    /** Executors do not scan their graph file, so this exercises the checks at each use. It must not crash the JVM. */
    @Test
    void corruptGraphFileCausesAtMostAnException() throws IOException {
        var random = new SplittableRandom(1);
        int failureCount = 0;
        try (TestGraph graph = TestGraph.createRandom(directory, 1, 30, 2)) {
            ModelDefinition model = graph.loadRandomModel(1);
            for (int trial = 0; trial < 300; trial++) {
                byte[] file = graph.shardFiles().getFirst().toArray(ValueLayout.JAVA_BYTE);
                file[random.nextInt(file.length)] = (byte) random.nextInt();
                try {
                    executeTicks(
                            new TestGraph(
                                    graph.graph(),
                                    List.of(
                                            MemorySegment.ofArray(file),
                                            graph.shardFiles().getLast()),
                                    graph.arena()),
                            model,
                            3);
                } catch (RuntimeException expected) {
                    failureCount++;
                }
            }
        }
        assertTrue(failureCount > 30, "failureCount=" + failureCount);
    }

    private static List<TickTotals> executeTicks(TestGraph graph, ModelDefinition model, int tickCount) {
        try (LocalRun run = graph.startRun(model)) {
            return Stream.generate(run::executeNextTick).limit(tickCount).toList();
        }
    }
}
