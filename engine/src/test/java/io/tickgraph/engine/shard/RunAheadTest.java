package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Counter;
import io.tickgraph.api.GroupThreshold;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Quota;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.engine.GlobalPlan;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.global.DeclaredPlan;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.reference.ModelFailureException;
import io.tickgraph.engine.reference.ReferenceEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The declaration {@link ModelBuilder#allowRunAhead}. {@link DifferentialRun} compares early outboxes with final ones. */
final class RunAheadTest {
    private static final int UNREQUESTED_TICK = 3;

    private TestGraph graph;

    @BeforeEach
    void createGraph(@TempDir Path directory) throws IOException {
        graph = TestGraph.createStar(directory, 4, 2);
    }

    @AfterEach
    void closeGraph() throws IOException {
        graph.close();
    }

    @Test
    void bothEnginesRejectChangedBroadcastInUnrequestedUpdate() {
        List<BiConsumer<Vertex, SignalType>> changes = List.of(
                Vertex::stopBroadcast,
                (vertex, type) -> vertex.broadcast(type, 7),
                (vertex, type) -> vertex.startBroadcast(type, 8),
                (vertex, type) -> {
                    vertex.startBroadcast(type, 8);
                    vertex.startBroadcast(type, 7);
                });
        for (BiConsumer<Vertex, SignalType> change : changes) {
            assertBothEnginesFail(defineBroadcastingModel(change, true));
            assertBothEnginesFail(defineBroadcastingModel(change, false));
        }
    }

    @Test
    void bothEnginesAcceptUnchangedBroadcastInUnrequestedUpdate() {
        ModelDefinition model = defineBroadcastingModel(
                (vertex, type) -> {
                    vertex.stopBroadcast(type);
                    vertex.startBroadcast(type, 7);
                },
                true);
        try (LocalRun run = graph.startRun(model);
                var reference = new ReferenceEngine(graph.graph(), model, 1)) {
            for (int tick = 0; tick <= UNREQUESTED_TICK + 1; tick++) {
                assertEquals(
                        reference.executeTick().signalsSent(),
                        run.executeNextTick().signalsSent());
            }
        }
    }

    @Test
    void bothEnginesRejectReadOfCounter() {
        assertBothEnginesFail(defineModel(graph.graph(), builder -> {
            builder.allowRunAhead();
            Counter counter = builder.addCounter("total");
            return vertex -> {
                vertex.stayActive();
                vertex.addToCounter(counter, vertex.getTick() == UNREQUESTED_TICK ? vertex.getCounter(counter) : 1);
            };
        }));
    }

    @Test
    void refusesDeclarationsThatNeedThePreviousTick() {
        Map<String, Consumer<ModelBuilder>> declarationsByMessage = Map.of(
                "aggregate 'sum'", builder -> builder.addAggregate("sum", Reduction.SUM),
                "threshold of trigger 'limit'",
                        builder -> builder.addTrigger(
                                "limit",
                                TriggerRule.ALWAYS.withThreshold(
                                        Threshold.of(List.of(builder.addCounter("total")), 1, 1))),
                "group trigger 'groups'",
                        builder -> builder.addGroupTrigger("groups", new GroupThreshold(0, 1, 0, 1, 1, 0, 1, 1)),
                "selection 'doses'",
                        builder -> builder.addSelection(
                                "doses",
                                builder.addTrigger("always", TriggerRule.ALWAYS),
                                Quota.ofPriorities(1, 1, 1),
                                _ -> 0),
                "per-edge signal type 'direct'",
                        builder ->
                                builder.addSignalType("direct", 0).sendPerEdge().buildCombined());
        declarationsByMessage.forEach((expected, declaration) -> {
            String message = assertThrows(
                            InvalidInputException.class,
                            () -> defineModel(graph.graph(), builder -> {
                                builder.allowRunAhead();
                                declaration.accept(builder);
                                return _ -> {};
                            }))
                    .getMessage();
            assertTrue(message.contains("allowRunAhead cannot have the " + expected), message);
        });
    }

    @Test
    void encodesEarlyOutboxUnlessUpdateReadsSignalsOrBroadcastsOnce() {
        ModelDefinition model = defineModel(graph.graph(), builder -> {
            builder.allowRunAhead();
            SignalType type = builder.addSignalType("signal", 0).buildCombined();
            return vertex -> {
                vertex.stayActive();
                switch (vertex.getTick()) {
                    case 2 -> vertex.broadcast(type);
                    case 4 -> vertex.getSignalCount(type);
                    default -> vertex.startBroadcast(type);
                }
            };
        });
        try (LocalRun run = graph.startRun(model)) {
            for (boolean expected : new boolean[] {true, false, true, false}) {
                int tick = run.executeNextTick().tick();
                assertEquals(
                        expected,
                        run.getExecutor(0)
                                .encodeEarlyOutbox()
                                .filter(outbox -> outbox.data().length > 0)
                                .isPresent(),
                        "after tick=" + tick);
            }
        }
    }

    @Test
    void storedPlanDecidesWhetherShardsReceiveCounters() {
        for (boolean allowsRunAhead : new boolean[] {false, true}) {
            GlobalPlan plan = DeclaredPlan.decodePlan(DeclaredPlan.createFor(defineModel(graph.graph(), builder -> {
                        builder.addCounter("total");
                        if (allowsRunAhead) {
                            builder.allowRunAhead();
                        }
                        return _ -> {};
                    }))
                    .encodePlan());
            long[] globals = plan.advanceGlobals(0, plan.createInitialGlobals(), List.of(new long[] {5}));
            assertEquals(allowsRunAhead, plan.allowsRunAhead());
            assertArrayEquals(new long[] {5}, plan.getCounters(globals));
            assertEquals(allowsRunAhead ? 0 : 5, plan.selectShardGlobals(globals)[0]);
        }
    }

    /** Vertex 0 calls {@code change} when a trigger wakes it. The others request every update if {@code hasEarlyUpdates}. */
    private ModelDefinition defineBroadcastingModel(BiConsumer<Vertex, SignalType> change, boolean hasEarlyUpdates) {
        return defineModel(graph.graph(), builder -> {
            builder.allowRunAhead();
            SignalType type = builder.addSignalType("signal", 1).buildUncombined(1);
            builder.addTrigger(
                    "wake",
                    TriggerRule.ALWAYS
                            .withTicks(UNREQUESTED_TICK, UNREQUESTED_TICK)
                            .withWake(TriggerRule.Wake.ON_ACTIVATION));
            return vertex -> {
                if (vertex.getTick() == 0) {
                    vertex.startBroadcast(type, 7);
                    vertex.setWakeOnSignal(type, false);
                } else if (vertex.getId() == 0) {
                    change.accept(vertex, type);
                } else if (hasEarlyUpdates) {
                    vertex.startBroadcast(type, vertex.getTick());
                }
                if (vertex.getId() > 0 && hasEarlyUpdates) {
                    vertex.stayActive();
                }
            };
        });
    }

    private void assertBothEnginesFail(ModelDefinition model) {
        try (LocalRun run = graph.startRun(model);
                var reference = new ReferenceEngine(graph.graph(), model, 1)) {
            for (int tick = 0; tick < UNREQUESTED_TICK; tick++) {
                run.executeNextTick();
                reference.executeTick();
            }
            for (String message : List.of(
                    assertThrows(ModelException.class, run::executeNextTick).getMessage(),
                    assertThrows(ModelFailureException.class, reference::executeTick)
                            .getMessage())) {
                assertTrue(message.contains("allowRunAhead") && message.contains("tick=" + UNREQUESTED_TICK), message);
            }
        }
    }
}
