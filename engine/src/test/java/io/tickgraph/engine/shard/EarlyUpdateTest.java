package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Column;
import io.tickgraph.api.Counter;
import io.tickgraph.api.CounterTable;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.GroupColumn;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.local.TickTotals;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The updates that {@code prepareNextTick} executes. {@link LocalRun} calls it after every tick. */
final class EarlyUpdateTest {
    @TempDir
    Path directory;

    /** Vertex 1 is updated early and adds to two groups. Vertex 0 is woken by a signal and adds in the other order. */
    @Test
    void ordersComputedGroupsAsInOnePass() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 2, 1)) {
            ModelDefinition model = defineModel(graph.graph(), builder -> {
                Field group = builder.addField("group", FieldType.UINT8);
                Counter total = builder.addCounter("total");
                SignalType type = builder.addSignalType("signal", 0).buildCombined();
                GroupColumn column = GroupColumn.ofInteger("key", vertex -> vertex.getLong(group));
                builder.addCounterTable("totals", List.of(column), List.of(total), CounterTable.Period.EVERY_TICK);
                return vertex -> {
                    for (long key = 0; key < 2; key++) {
                        vertex.setLong(group, key ^ vertex.getId());
                        vertex.addToCounter(total, 1);
                    }
                    if (vertex.getId() == 1) {
                        vertex.broadcast(type);
                        vertex.stayActive();
                    }
                };
            });
            try (LocalRun run = graph.startRun(model)) {
                run.executeNextTick();
                // A reloaded executor has no early updates. The output of tick 0 also registers the groups.
                run.reloadShard(
                        0,
                        new ShardedEngine().createProgram(model, graph.graph().getManifest()));
                byte[] expected = run.executeNextTick().outputs().getFirst();
                assertArrayEquals(expected, run.executeNextTick().outputs().getFirst());
            }
        }
    }

    @Test
    void repeatsUpdateOnlyAfterMispredictedTrigger() throws IOException {
        var updatedTicks = new ArrayList<Integer>();
        try (TestGraph graph = TestGraph.createStar(directory, 2, 1);
                LocalRun run = graph.startRun(defineModel(graph.graph(), builder -> {
                    Counter level = builder.addGauge("level");
                    Trigger trigger = builder.addTrigger(
                            "limit", TriggerRule.ALWAYS.withThreshold(new Threshold(List.of(level), 3, 0, 0, 1, 1)));
                    return vertex -> {
                        if (vertex.getId() == 0) {
                            updatedTicks.add(vertex.getTick());
                            vertex.addToCounter(level, vertex.isActive(trigger) ? 0 : 1);
                            vertex.stayActive();
                        }
                    };
                }))) {
            for (int tick = 0; tick < 5; tick++) {
                assertEquals(Math.min(3, tick + 1), run.executeNextTick().counters()[0]);
            }
            assertEquals(List.of(0, 1, 2, 3, 3, 4, 5), updatedTicks);
        }
    }

    /** After the rollback in tick 1, the shard skips the early update of tick 2. */
    @Test
    void keepsNoRowsBeyondTheShardsPartOfTheHeap() throws IOException {
        int shardCount = 256;
        long rowCount = Runtime.getRuntime().maxMemory() / 16 / shardCount / (2 * Long.BYTES) + 4096;
        var updatedTicks = new ArrayList<Integer>();
        try (TestGraph graph = TestGraph.createStar(directory, shardCount, shardCount);
                LocalRun run = graph.startRun(defineModel(graph.graph(), builder -> {
                    RowTable table = builder.addRowTable("rows", "id", List.of(Column.ofInteger("value")));
                    return vertex -> {
                        if (vertex.getId() == 0) {
                            updatedTicks.add(vertex.getTick());
                            vertex.stayActive();
                            for (long row = 0; row < rowCount; row++) {
                                vertex.emitRow(table, row);
                            }
                        }
                    };
                }))) {
            Object[] expected = run.executeNextTick().outputs().toArray();
            assertArrayEquals(expected, run.executeNextTick().outputs().toArray());
            assertEquals(List.of(0, 1, 1), updatedTicks);
        }
    }

    @Test
    void failureWaitsForItsTickAndLeavesPreviousState() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 1000, 1);
                LocalRun run = graph.startRun(defineModel(graph.graph(), builder -> {
                    Field field = builder.addField("value", FieldType.UINT8);
                    return vertex -> {
                        vertex.setLong(field, vertex.getTick() * vertex.getId() / 3);
                        vertex.stayActive();
                    };
                }))) {
            TickTotals totals = run.executeNextTick();
            run.verifyState();
            assertEquals(totals.digest(), run.getExecutor(0).computeFullDigest());
            String message =
                    assertThrows(ModelException.class, run::executeNextTick).toString();
            assertTrue(message.contains("id=768 in shard=0 at tick=1"), message);
        }
    }

    @Test
    void modelCannotSuppressAbort() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 2, 1);
                LocalRun run = graph.startRun(defineModel(graph.graph(), builder -> {
                    Counter total = builder.addCounter("total");
                    return vertex -> {
                        vertex.stayActive();
                        try {
                            vertex.addToCounter(total, vertex.getCounter(total) + 1);
                        } catch (RuntimeException _) {
                            vertex.addToCounter(total, 1000);
                        }
                    };
                }))) {
            for (long expected : new long[] {2, 6, 14, 30, 62}) {
                assertEquals(expected, run.executeNextTick().counters()[0]);
            }
        }
    }
}
