package io.tickgraph.reference;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.Sample;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks the rules of the model API against traces derived from its Javadoc. */
class ReferenceEngineTest {
    private static final long[][] EDGES = {{30, 10}, {21, 10}, {21, 10}, {10, 10}, {10, 21}, {21, 30}};

    private final List<String> trace = new ArrayList<>();
    private Graph graph;

    @BeforeEach
    void createGraph(@TempDir Path directory) throws IOException {
        graph = EdgeListGraphs.createGraph(directory, EDGES, true, 3);
    }

    @AfterEach
    void closeGraph() {
        graph.close();
    }

    @Test
    void ordersUncombinedSignalsBySourceThenSignedWords() {
        List<TickSummary> ticks = runTicks(2, builder -> {
            var type = builder.addSignalType("x", 8).sendPerEdge().buildUncombined(1);
            var row = builder.getGraph().findEdgeAttribute("row").orElseThrow();
            return vertex -> {
                for (int edge = 0; vertex.getTick() == 0 && edge < vertex.getOutDegree(); edge++) {
                    vertex.send(type, edge, -vertex.getEdge(edge).getLong(row));
                }
                recordValue(vertex, listSignals(vertex, type));
            };
        });
        assertEquals(List.of("0: []", "1: [10=-3, 21=-2, 21=-1, 30=0]"), trace);
        assertEquals(
                List.of(6L, 0L, 0L),
                ticks.stream().map(TickSummary::signalsSent).toList());
    }

    @Test
    void edgeFunctionDropsSignalsAndLeavesUnsetWordsAtIdentity() {
        List<TickSummary> ticks = runTicks(1, builder -> {
            var type = builder.addSignalType("x", 1)
                    .withEdgeFunction(signal -> {
                        signal.setWord(0, signal.getPayload(0) + signal.getTick());
                        return signal.getSourceId() != 30;
                    })
                    .buildCombined(Combiner.of(Reduction.SUM), Combiner.ofBounded(Reduction.MIN, 9));
            return vertex -> {
                vertex.broadcast(type, vertex.getId());
                recordValue(
                        vertex,
                        vertex.getSignalCount(type) + " " + vertex.getCombined(type, 0) + " "
                                + vertex.getCombined(type, 1));
            };
        });
        assertEquals("1: 3 52 " + Long.MAX_VALUE, trace.getLast());
        assertEquals(6, ticks.getFirst().signalsSent());
    }

    @Test
    void wakingOnlyUsesTheWakeFlagFromBeforeTheUpdate() {
        runTicks(5, builder -> {
            var dropped =
                    builder.addSignalType("dropped", 0).deliverToWakingOnly().buildCombined();
            var kept = builder.addSignalType("kept", 0).buildCombined();
            var timer = builder.addTimer("timer");
            return vertex -> {
                if (vertex.getTick() == 0) {
                    vertex.startBroadcast(dropped);
                    vertex.startBroadcast(kept);
                    vertex.setWakeOnSignal(kept, false);
                    vertex.setTimer(timer, 3);
                }
                vertex.setWakeOnSignal(dropped, vertex.getTick() == 3);
                recordValue(vertex, vertex.getSignalCount(dropped) + " " + vertex.getSignalCount(kept));
            };
        });
        assertEquals(List.of("0: 0 0", "3: 0 4", "4: 4 4"), trace);
    }

    @ParameterizedTest
    @CsvSource({"false, 0.25", "true, 0.6875"})
    void randomWakeComparesTheDrawWithTheSumOfProbabilities(boolean hasEdgeFunction, double expectedSum) {
        var expected = new ArrayList<>(List.of("0: 0"));
        runTicks(200, builder -> {
            var stream = builder.addRandomStream("wake");
            IntStream.rangeClosed(1, 200)
                    .filter(tick -> RandomStream.toUnitInterval(stream.draw(10, tick, 0)) < expectedSum)
                    .forEach(tick -> expected.add(tick + ": 4"));
            var options = builder.addSignalType("x", 0).wakeWithProbability(stream, 0.0625);
            if (hasEdgeFunction) {
                options.withEdgeFunction(signal -> {
                    if (signal.getSourceId() == 30) {
                        signal.setWakeProbability(0.5);
                    }
                    return true;
                });
            }
            var type = options.buildCombined();
            return vertex -> {
                vertex.startBroadcast(type);
                recordValue(vertex, vertex.getSignalCount(type));
            };
        });
        assertEquals(expected, trace);
    }

    @Test
    void thresholdAppliesDelayDurationAndActivationLimit() {
        runTicks(20, builder -> {
            var gauge = builder.addGauge("updates");
            var threshold = new Threshold(List.of(gauge), 3, Long.MAX_VALUE, 2, 3, 2);
            var trigger = builder.addTrigger(
                    "t", TriggerRule.ALWAYS.withThreshold(threshold).withWake(TriggerRule.Wake.ON_CHANGE));
            return vertex -> {
                vertex.addToCounter(gauge, 1);
                recordValue(vertex, vertex.getActivationTick(trigger));
            };
        });
        assertEquals(List.of("0: -1", "3: 3", "9: -1"), trace);
    }

    @Test
    void countersAndAggregatesAreVisibleInTheNextTick() {
        List<TickSummary> ticks = runTicks(2, builder -> {
            var counter = builder.addCounter("counter");
            var gauge = builder.addGauge("gauge");
            var maximum = builder.addAggregate("maximum", Reduction.MAX);
            return vertex -> {
                vertex.addToCounter(counter, 1);
                vertex.addToCounter(gauge, 1);
                vertex.contribute(maximum, vertex.getId());
                if (vertex.getTick() == 0) {
                    vertex.stayActive();
                }
                recordValue(vertex, vertex.getCounter(gauge) + " " + vertex.getAggregate(maximum));
            };
        });
        assertEquals(List.of("0: 0 " + Long.MIN_VALUE, "1: 3 30"), trace);
        assertArrayEquals(new long[] {3, 6}, ticks.get(1).counters());
        assertArrayEquals(new long[] {0, 6}, ticks.get(2).counters());
    }

    @Test
    void sampleHoldsTheMatchingVerticesWithTheSmallestRanks() {
        for (int count = 0; count <= 3; count++) {
            int sampleCount = count;
            var samples = new ArrayList<Sample>();
            var actualIds = new ArrayList<Long>();
            runTicks(0, builder -> {
                samples.add(builder.addSample("even", sampleCount, vertex -> vertex.getId() % 2 == 0));
                return vertex -> {
                    recordValue(vertex, vertex.getSampleSize(samples.getFirst()));
                    if (vertex.isInSample(samples.getFirst())) {
                        actualIds.add(vertex.getId());
                    }
                };
            });
            Set<Long> expectedIds = Stream.of(10L, 30L)
                    .sorted(Comparator.comparingLong(samples.getFirst()::computeRank))
                    .limit(count)
                    .collect(Collectors.toSet());
            assertEquals(expectedIds, Set.copyOf(actualIds));
            assertEquals("0: " + expectedIds.size(), trace.getLast());
        }
    }

    @Test
    void forkAppliesItsEdgeFunctionToThePayloadsOfItsParent() {
        Function<Integer, ModelDefinition> modelFactory = factor -> defineModel(graph, builder -> {
            var type = builder.addSignalType("x", 8)
                    .withEdgeFunction(signal -> {
                        signal.setWord(0, signal.getPayload(0) * factor);
                        return signal.getSourceId() == 30;
                    })
                    .buildUncombined(1);
            var gauge = builder.addGauge("calls");
            return vertex -> {
                vertex.startBroadcast(type, factor);
                vertex.addToCounter(gauge, 1);
                recordValue(vertex, listSignals(vertex, type) + " " + vertex.getCounter(gauge));
            };
        });
        try (var engine = new ReferenceEngine(graph, modelFactory.apply(2))) {
            engine.executeTick();
            engine.executeTick();
            engine.continueAsFork(modelFactory.apply(5));
            engine.executeTick();
            engine.executeTick();
        }
        assertEquals(List.of("0: [] 0", "1: [30=4] 3", "2: [] 4", "2: [30=10] 4", "3: [30=25] 8"), trace);
    }

    @Test
    void violatedPreconditionsFailWithTheTick() {
        assertFailure("value=128", builder -> {
            var field = builder.addField("small", FieldType.INT8);
            return vertex -> vertex.setLong(field, 128);
        });
        assertFailure("payload=[256]", builder -> {
            var type = builder.addSignalType("x", 1).buildUncombined(1);
            return vertex -> vertex.broadcast(type, 256);
        });
        assertFailure("requires send", builder -> {
            var type = builder.addSignalType("x", 0).sendPerEdge().buildCombined();
            return vertex -> vertex.stopBroadcast(type);
        });
        assertFailure("custom error", _ -> _ -> {
            throw new Error("custom error");
        });
        assertFailure("already sent", builder -> {
            var type = builder.addSignalType("x", 0).sendPerEdge().buildCombined();
            return vertex -> {
                vertex.send(type, 0);
                vertex.send(type, 0);
            };
        });
    }

    @Test
    void invalidWakeProbabilityFailsWithoutRandomWake() {
        var error = assertThrows(
                ModelFailureException.class,
                () -> runTicks(1, builder -> {
                    var type = builder.addSignalType("x", 0)
                            .withEdgeFunction(_ -> true, (_, _) -> -1)
                            .buildCombined();
                    return vertex -> vertex.broadcast(type);
                }));

        assertTrue(error.toString().contains("must not be negative"), error.toString());
    }

    private void assertFailure(String expectedCause, Function<ModelBuilder, Consumer<Vertex>> configuration) {
        String message = assertThrows(ModelFailureException.class, () -> runTicks(0, configuration))
                .toString();
        assertTrue(message.contains("tick=0") && message.contains(expectedCause), message);
    }

    private List<TickSummary> runTicks(int lastTick, Function<ModelBuilder, Consumer<Vertex>> configuration) {
        try (var engine = new ReferenceEngine(graph, defineModel(graph, configuration))) {
            return Stream.generate(engine::executeTick).limit(lastTick + 1L).toList();
        }
    }

    /** Traces vertex 10, which has four incoming edges. */
    private void recordValue(Vertex vertex, Object value) {
        if (vertex.getId() == 10) {
            trace.add(vertex.getTick() + ": " + value);
        }
    }

    private static List<String> listSignals(Vertex vertex, SignalType type) {
        return IntStream.range(0, vertex.getSignalCount(type))
                .mapToObj(index -> vertex.getSignalSourceId(type, index) + "=" + vertex.getSignalWord(type, index, 0))
                .toList();
    }
}
