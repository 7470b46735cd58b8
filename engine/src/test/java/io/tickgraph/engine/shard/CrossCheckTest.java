package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static io.tickgraph.engine.testing.ScriptedModel.defineProgram;
import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.GroupColumn;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Quota;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.Sample;
import io.tickgraph.api.ScaledWakeFunction;
import io.tickgraph.api.Selection;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.reference.ReferenceEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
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

    @Test
    void revealsValueThatFirstEdgeStores() throws IOException {
        assertRevealsStoredValue((builder, storeFirst) -> {
            Field field = builder.addField("value", FieldType.INT64);
            SignalType type = builder.addSignalType("signal", 0)
                    .withEdgeFunction(signal -> {
                        signal.setWord(0, storeFirst.applyAsLong(signal.getTargetId()));
                        return true;
                    })
                    .buildCombined(Combiner.of(Reduction.SUM));
            return vertex -> {
                vertex.setLong(field, vertex.getCombined(type, 0));
                vertex.broadcast(type);
            };
        });
    }

    @Test
    void revealsValueStoredInBranchThatLastVertexSkips() throws IOException {
        assertRevealsStoredValue((builder, storeFirst) -> {
            Field field = builder.addField("value", FieldType.INT64);
            return vertex -> vertex.setLong(field, vertex.getId() < 5 ? storeFirst.applyAsLong(vertex.getId()) : 0);
        });
    }

    @ParameterizedTest(name = "readsEdge={0}")
    @ValueSource(booleans = {false, true})
    void revealsValueThatWakeFunctionStores(boolean readsEdge) throws IOException {
        assertRevealsStoredValue((builder, storeFirst) -> defineRandomWakes(
                builder,
                type -> type.withEdgeFunction(
                        _ -> true,
                        (edge, payload) ->
                                storeFirst.applyAsLong(readsEdge ? edge.getSourceId() : payload) == 0 ? 1 : 0)));
    }

    @Test
    void revealsValueThatWakeFactorStores() throws IOException {
        assertRevealsStoredValue((builder, storeFirst) -> defineRandomWakes(
                builder,
                type -> type.withEdgeFunction(
                        _ -> true,
                        new ScaledWakeFunction(
                                (_, _) -> 1, 0, payload -> storeFirst.applyAsLong(payload) == 0 ? 1 : 0))));
    }

    @Test
    void revealsValueThatWakeScaleStores() throws IOException {
        assertRevealsStoredValue((builder, storeFirst) -> defineRandomWakes(
                builder,
                type -> type.withEdgeFunction(_ -> true, (_, _) -> 0.9)
                        .scaleWakeBy((vertex, _) -> storeFirst.applyAsLong(vertex.getId()) == 0 ? 1 : 0)));
    }

    @Test
    void revealsValueThatPredicateStores() throws IOException {
        assertRevealsStoredValue((builder, storeFirst) -> {
            Field field = builder.addField("value", FieldType.INT64);
            Sample sample =
                    builder.addSample("first", 1, vertex -> storeFirst.applyAsLong(vertex.getId()) == vertex.getId());
            return vertex -> vertex.setLong(field, vertex.isInSample(sample) ? 1 : 0);
        });
    }

    @Test
    void revealsValueThatClassifierStores() throws IOException {
        assertRevealsStoredValue((builder, storeFirst) -> {
            Field field = builder.addField("value", FieldType.INT64);
            Selection selection = builder.addSelection(
                    "clinic",
                    builder.addTrigger("always", TriggerRule.ALWAYS),
                    Quota.ofPriorities(1, 1, 2),
                    vertex -> storeFirst.applyAsLong(vertex.getId()) == vertex.getId() ? 0 : 1);
            return vertex -> vertex.setLong(field, vertex.isSelected(selection) ? 1 : 0);
        });
    }

    @Test
    void revealsValueThatGroupFunctionStores() throws IOException {
        assertRevealsStoredValue((builder, storeFirst) -> {
            Counter people = builder.addCounter("people");
            var column = GroupColumn.ofInteger("first", vertex -> storeFirst.applyAsLong(vertex.getId()));
            builder.addCounterTable("groups", List.of(column), List.of(people), CounterTable.Period.EVERY_TICK);
            return vertex -> vertex.addToCounter(people, 1);
        });
    }

    /** Expected to fail: see journal/bugs/known-k4-static-state-agrees.md. */
    @Test
    void revealsStoredValueThatIsEqualForFirstAndLastVertex() {
        expectFailure(
                AssertionError.class,
                "not equal",
                () -> assertRevealsStoredValue((builder, storeFirst) -> {
                    Field field = builder.addField("value", FieldType.INT64);
                    return vertex -> vertex.setLong(field, storeFirst.applyAsLong(vertex.getId() % 3));
                }));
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

    /** Every vertex broadcasts its id in tick 0, and records the tick of its last update. */
    private static Consumer<Vertex> defineRandomWakes(
            ModelBuilder builder, UnaryOperator<SignalType.Builder> configureType) {
        Field field = builder.addField("value", FieldType.INT64);
        SignalType type = configureType
                .apply(builder.addSignalType("signal", 1).wakeWithProbability(builder.addRandomStream("wake"), 1))
                .buildUncombined(1);
        return vertex -> {
            vertex.setLong(field, vertex.getTick());
            if (vertex.getTick() == 0) {
                vertex.broadcast(type, vertex.getId());
            }
        };
    }

    /** {@code configure} receives a function that always returns the argument of its first call. */
    private void assertRevealsStoredValue(BiFunction<ModelBuilder, LongUnaryOperator, Consumer<Vertex>> configure)
            throws IOException {
        var results = new ArrayList<List<String>>();
        try (TestGraph graph = TestGraph.createStar(directory, 10, 1)) {
            for (LocalRun.ShardOrder order : LocalRun.ShardOrder.values()) {
                var firstValue = new AtomicLong(-1);
                ModelDefinition model = defineModel(
                        graph.graph(),
                        builder -> configure.apply(
                                builder, value -> firstValue.updateAndGet(first -> first < 0 ? value : first)));
                try (var run = new LocalRun(graph.createProgram(model), graph.shardFiles(), 1, order)) {
                    results.add(Stream.generate(run::executeNextTick)
                            .limit(TICK_COUNT)
                            .map(tick -> tick.digest()
                                    + Arrays.deepToString(tick.outputs().toArray()))
                            .toList());
                }
            }
        }
        assertNotEquals(results.getFirst(), results.getLast());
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
