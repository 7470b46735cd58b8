package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.Captures.drainCapture;
import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Timer;
import io.tickgraph.api.Vertex;
import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.TickResult;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each part of a capture that the digest omits changes {@link TickResult#auxiliaryHash} in the tick that writes it. */
final class AuxiliaryHashTest {
    private static final int VERTEX_COUNT = 10;

    @TempDir
    Path directory;

    /** Declares what it needs, and returns the call of a vertex with an operand of 0 or 1. */
    interface StateChange extends Function<ModelBuilder, ObjIntConsumer<Vertex>> {}

    static Stream<Named<StateChange>> listChanges() {
        return Stream.of(
                Named.of("derived timer", builder -> {
                    Timer timer = builder.addDerivedTimer("due");
                    return (vertex, operand) -> vertex.setTimer(timer, 1500 + operand);
                }),
                Named.of("stayActive", _ -> (vertex, operand) -> {
                    if (operand == 1) {
                        vertex.stayActive();
                    }
                }),
                Named.of("wake flag", builder -> {
                    SignalType type = addCombinedType(builder);
                    return (vertex, operand) -> vertex.setWakeOnSignal(type, operand == 1);
                }),
                Named.of("payload of a broadcast", builder -> {
                    SignalType type = addCombinedType(builder);
                    return (vertex, operand) -> vertex.broadcast(type, 2 + operand);
                }),
                Named.of("payload of a repeating broadcast", builder -> {
                    SignalType type = addCombinedType(builder);
                    return (vertex, operand) -> vertex.startBroadcast(type, 2 + operand);
                }),
                Named.of("sender of a repeating broadcast", builder -> {
                    SignalType type = addCombinedType(builder);
                    return (vertex, operand) -> {
                        if (vertex.getId() % 2 == operand) {
                            vertex.startBroadcast(type, 0);
                        }
                    };
                }),
                Named.of("repetition of a broadcast", builder -> {
                    SignalType type = addCombinedType(builder);
                    return (vertex, operand) -> {
                        if (operand == 0) {
                            vertex.broadcast(type, 2);
                        } else {
                            vertex.startBroadcast(type, 2);
                        }
                    };
                }),
                Named.of("payload of a per-edge signal", builder -> {
                    SignalType type =
                            builder.addSignalType("level", 1).sendPerEdge().buildUncombined(1);
                    return (vertex, operand) -> vertex.send(type, 0, 2 + operand);
                }));
    }

    @ParameterizedTest
    @MethodSource("listChanges")
    void coversLocalState(StateChange change) throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 1)) {
            TickResult first = executeFirstTick(graph, defineModel(graph.graph(), bindOperand(change, 0)), 0);
            TickResult second = executeFirstTick(graph, defineModel(graph.graph(), bindOperand(change, 1)), 0);

            assertEquals(first.digest(), second.digest());
            assertEquals(first.nextWakeTick(), second.nextWakeTick());
            assertEquals(first.signalsSent(), second.signalsSent());
            assertNotEquals(first.auxiliaryHash(), second.auxiliaryHash());
        }
    }

    @Test
    void coversRepeatingBroadcastsOfOtherShards() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 2)) {
            long hash = hashAfterRemoteStart(graph, 1, 2);

            assertEquals(hash, hashAfterRemoteStart(graph, 1, 2));
            assertNotEquals(hash, hashAfterRemoteStart(graph, 1, 3));
            assertNotEquals(hash, hashAfterRemoteStart(graph, 3, 2));
        }
    }

    /** A restored executor has never stored the large due tick of tick 0. */
    @Test
    void isIndependentOfEarlierTimerValues() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Timer timer = builder.addDerivedTimer("due");
                return vertex -> {
                    vertex.setTimer(timer, vertex.getTick() == 0 ? 1 << 20 : 100);
                    vertex.stayActive();
                };
            });
            try (ShardExecutor original = createExecutor(graph, model, 0);
                    ShardExecutor restored = createExecutor(graph, model, 0)) {
                long[] globals = createGlobals(graph, model);
                BatchSet inbox = BatchSet.EMPTY;
                original.executeTick(0, globals, inbox);
                original.executeTick(1, globals, inbox);
                restored.restoreState(new ByteArrayInputStream(drainCapture(original.captureState(false))));

                assertEquals(
                        original.executeTick(2, globals, inbox).auxiliaryHash(),
                        restored.executeTick(2, globals, inbox).auxiliaryHash());
            }
        }
    }

    /** Returns the hash of shard 0 after it has received the start of a broadcast from a vertex of shard 1. */
    private static long hashAfterRemoteStart(TestGraph graph, long senderId, long payload) {
        ModelDefinition model = defineModel(graph.graph(), builder -> {
            SignalType type = addCombinedType(builder);
            return vertex -> {
                vertex.stayActive();
                if (vertex.getId() == senderId) {
                    vertex.startBroadcast(type, payload);
                }
            };
        });
        byte[] batch = executeFirstTick(graph, model, 1).outbox().data();
        try (ShardExecutor executor = createExecutor(graph, model, 0)) {
            long[] globals = createGlobals(graph, model);
            executor.executeTick(0, globals, BatchSet.EMPTY);
            return executor.executeTick(
                            1, globals, BatchSet.createFromDenseOffsets(batch, new int[] {0, 0, batch.length}))
                    .auxiliaryHash();
        }
    }

    /** Vertex 0 determines the next wake tick, and the vertices 1 and 2 apply {@code change}. */
    private static Function<ModelBuilder, Consumer<Vertex>> bindOperand(StateChange change, int operand) {
        return change.andThen(call -> vertex -> {
            if (vertex.getId() == 0) {
                vertex.stayActive();
            } else if (vertex.getId() <= 2) {
                call.accept(vertex, operand);
            }
        });
    }

    private static SignalType addCombinedType(ModelBuilder builder) {
        return builder.addSignalType("level", 1).buildCombined(Combiner.of(Reduction.SUM));
    }

    private static TickResult executeFirstTick(TestGraph graph, ModelDefinition model, int shard) {
        try (ShardExecutor executor = createExecutor(graph, model, shard)) {
            return executor.executeTick(0, createGlobals(graph, model), BatchSet.EMPTY);
        }
    }

    private static ShardExecutor createExecutor(TestGraph graph, ModelDefinition model, int shard) {
        return new ModelProgram(model, graph.graph().getManifest())
                .createExecutor(shard, graph.shardFiles().get(shard));
    }

    private static long[] createGlobals(TestGraph graph, ModelDefinition model) {
        return new ModelProgram(model, graph.graph().getManifest())
                .getGlobalPlan()
                .createInitialGlobals();
    }
}
