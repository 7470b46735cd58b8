package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.reference.ModelFailureException;
import io.tickgraph.reference.ReferenceEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The tick at which an edge function's exception fails a run is the same in both engines and after any restore. */
final class EdgeFailureTest {
    private static final int TICK_COUNT = 10;
    private static final int SHARD_COUNT = 2;
    private static final int INVALID_SENDING_TICK = 5;

    @TempDir
    Path directory;

    @ParameterizedTest(name = "sourceId={0}, probability={1}, active={2}, reads={3}")
    @CsvSource({
        "10, 0, false, false, -1",
        "15, 0, false, false, -1",
        "10, 0, true, false, -1",
        "10, 0, true, true, 6",
        "15, 0, true, true, 6",
        "10, 1, false, false, 6",
        "15, 1, false, false, 6",
        "10, NaN, false, false, 1",
        "15, -1, false, false, 1"
    })
    void signalWithWakeFunctionFailsRunOnlyIfItsTypeWakesOrIsRead(
            long sourceId, double probability, boolean active, boolean reads, int expectedTick) throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 100, SHARD_COUNT)) {
            WakeFunction wakeFunction = (edge, _) -> edge.getSourceId() == sourceId ? probability : 0;
            assertFailureTick(expectedTick, graph, defineModel(graph.graph(), builder -> {
                Counter received = builder.addCounter("received");
                SignalType type = builder.addSignalType("signal", 0)
                        .withEdgeFunction(signal -> setWord(signal, sourceId), wakeFunction)
                        .wakeWithProbability(builder.addRandomStream("wake"), 1)
                        .buildCombined(Combiner.ofBounded(Reduction.SUM, 10));
                return vertex -> {
                    if (vertex.getId() % 5 == 0) {
                        vertex.startBroadcast(type);
                    }
                    if (active) {
                        vertex.stayActive();
                    }
                    if (reads) {
                        vertex.addToCounter(received, vertex.getCombined(type, 0));
                    }
                };
            }));
        }
    }

    @ParameterizedTest(name = "wakingOnly={0}, wakes={1}")
    @CsvSource({"true, false, -1", "true, true, 6", "false, false, 6"})
    void signalWithoutWakeFunctionFailsRunUnlessItIsDropped(boolean wakingOnly, boolean wakes, int expectedTick)
            throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 100, SHARD_COUNT)) {
            assertFailureTick(expectedTick, graph, defineModel(graph.graph(), builder -> {
                SignalType.Builder options =
                        builder.addSignalType("signal", 0).withEdgeFunction(signal -> setWord(signal, 10));
                SignalType type = (wakingOnly ? options.deliverToWakingOnly() : options)
                        .buildCombined(Combiner.ofBounded(Reduction.SUM, 10));
                return vertex -> {
                    vertex.setWakeOnSignal(type, wakes);
                    vertex.startBroadcast(type);
                };
            }));
        }
    }

    private static boolean setWord(EdgeSignal signal, long invalidSourceId) {
        signal.setWord(0, signal.getTick() == INVALID_SENDING_TICK && signal.getSourceId() == invalidSourceId ? 11 : 1);
        return true;
    }

    private static void assertFailureTick(int expectedTick, TestGraph graph, ModelDefinition model) {
        try (var reference = new ReferenceEngine(graph.graph(), model, 1)) {
            assertEquals(expectedTick, findFailureTick(_ -> reference.executeTick()), "reference engine");
        }
        for (int restoreTick = 0; restoreTick < TICK_COUNT; restoreTick++) {
            for (boolean forks : new boolean[] {false, true}) {
                assertEquals(
                        expectedTick,
                        findShardedFailureTick(graph, model, restoreTick, forks),
                        "restoreTick=" + restoreTick + ", forks=" + forks);
            }
        }
    }

    private static int findShardedFailureTick(TestGraph graph, ModelDefinition model, int restoreTick, boolean forks) {
        try (LocalRun run = graph.startRun(model)) {
            return findFailureTick(tick -> {
                run.executeNextTick();
                if (tick == restoreTick && forks) {
                    run.continueAsFork(graph.createProgram(model));
                }
                for (int shard = 0; tick == restoreTick && shard < SHARD_COUNT; shard++) {
                    run.reloadShard(shard, graph.createProgram(model));
                }
            });
        }
    }

    /** Returns the first tick for which {@code executeTick} reports a failure of the model, or -1. */
    private static int findFailureTick(IntConsumer executeTick) {
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            try {
                executeTick.accept(tick);
            } catch (ModelException | ModelFailureException failure) {
                String message = failure.toString();
                assertTrue(message.contains("word=11 is outside") || message.contains("negative or NaN"), message);
                return tick;
            }
        }
        return -1;
    }
}
