package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static io.tickgraph.engine.testing.ScriptedModel.defineProgram;
import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.reference.ReferenceEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Models that break a promise, in one shard, so that the order of shards cannot reveal it. */
final class CrossCheckTest {
    private static final int TICK_COUNT = 5;

    @TempDir
    Path directory;

    @Test
    void revealsWrongDeferral() throws IOException {
        assertOnlyCrossCheckEqualsReference(graph -> defineModel(graph.graph(), builder -> {
            builder.addTrigger("always", TriggerRule.ALWAYS.withWake(TriggerRule.Wake.WHILE_ACTIVE));
            Field updateCount = builder.addField("update_count", FieldType.INT32);
            return vertex -> {
                vertex.setLong(updateCount, vertex.getLong(updateCount) + 1);
                vertex.deferTriggerWakes(vertex.getTick() + 5);
            };
        }));
    }

    @Test
    void revealsDependenceOnOtherRows() throws IOException {
        assertOnlyCrossCheckEqualsReference(graph -> defineProgram(graph.graph(), 1, builder -> {
            Field rowCount = builder.addField("row_count", FieldType.INT32);
            return new BlockProgram() {
                @Override
                public void initializeBlock(VertexBlock block) {
                    block.getVertex(0).setLong(rowCount, block.getRowCount());
                }

                @Override
                public void updateBlock(VertexBlock block) {}
            };
        }));
    }

    @ParameterizedTest(name = "firstTick={0}")
    @ValueSource(ints = {0, 2})
    void revealsValueThatFirstVertexStores(int firstTick) throws IOException {
        Function<TestGraph, ModelDefinition> createModel = graph -> defineModel(graph.graph(), builder -> {
            Field field = builder.addField("value", FieldType.INT64);
            var firstId = new AtomicLong(-1);
            return vertex -> {
                vertex.stayActive();
                if (vertex.getTick() >= firstTick) {
                    firstId.compareAndSet(-1, vertex.getId());
                    vertex.setLong(field, firstId.get());
                }
            };
        });
        try (TestGraph graph = TestGraph.createStar(directory, 10, 1)) {
            assertNotEquals(
                    computeDigests(graph, createModel.apply(graph), LocalRun.ShardOrder.ASCENDING),
                    computeDigests(graph, createModel.apply(graph), LocalRun.ShardOrder.DESCENDING));
        }
    }

    /** No dry run precedes the calls of an edge function. */
    @Test
    void revealsValueThatFirstEdgeStores() throws IOException {
        Function<TestGraph, ModelDefinition> createModel = graph -> defineModel(graph.graph(), builder -> {
            Field field = builder.addField("value", FieldType.INT64);
            var firstId = new AtomicLong(-1);
            SignalType type = builder.addSignalType("signal", 0)
                    .withEdgeFunction(signal -> {
                        firstId.compareAndSet(-1, signal.getTargetId());
                        signal.setWord(0, firstId.get());
                        return true;
                    })
                    .buildCombined(Combiner.of(Reduction.SUM));
            return vertex -> {
                vertex.setLong(field, vertex.getCombined(type, 0));
                vertex.broadcast(type);
            };
        });
        try (TestGraph graph = TestGraph.createStar(directory, 10, 1)) {
            List<Long> first = computeDigests(graph, createModel.apply(graph), LocalRun.ShardOrder.ASCENDING);
            List<Long> second = computeDigests(graph, createModel.apply(graph), LocalRun.ShardOrder.DESCENDING);
            expectFailure(AssertionError.class, "not equal", () -> assertNotEquals(first, second));
        }
    }

    /** The loop would not end if a dry run could not read its own writes. */
    @Test
    void acceptsCacheThatDependsOnNoVertex() throws IOException {
        Function<TestGraph, ModelDefinition> createModel = graph -> defineModel(graph.graph(), builder -> {
            Field field = builder.addField("value", FieldType.INT64);
            var limit = new AtomicLong();
            return vertex -> {
                limit.compareAndSet(0, 3);
                while (vertex.getInt(field) < limit.get()) {
                    vertex.setLong(field, vertex.getLong(field) + 1);
                }
            };
        });
        try (TestGraph graph = TestGraph.createStar(directory, 10, 1)) {
            assertEquals(
                    computeDigests(graph, createModel.apply(graph), LocalRun.ShardOrder.ASCENDING),
                    computeDigests(graph, createModel.apply(graph), LocalRun.ShardOrder.DESCENDING));
        }
    }

    private void assertOnlyCrossCheckEqualsReference(Function<TestGraph, ModelDefinition> createModel)
            throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 10, 1)) {
            ModelDefinition model = createModel.apply(graph);
            try (var reference = new ReferenceEngine(graph.graph(), model, 1)) {
                List<Long> expected = Stream.generate(
                                () -> reference.executeTick().digest())
                        .limit(TICK_COUNT)
                        .toList();
                assertNotEquals(expected, computeDigests(graph, model, LocalRun.ShardOrder.ASCENDING));
                assertEquals(expected, computeDigests(graph, model, LocalRun.ShardOrder.DESCENDING));
            }
        }
    }

    private static List<Long> computeDigests(TestGraph graph, ModelDefinition model, LocalRun.ShardOrder order) {
        try (var run = new LocalRun(graph.createProgram(model), graph.shardFiles(), 1, order)) {
            return Stream.generate(() -> run.executeNextTick().digest())
                    .limit(TICK_COUNT)
                    .toList();
        }
    }
}
