package io.tickgraph.engine.shard;

import static io.tickgraph.engine.testing.ScriptedModel.defineModel;
import static io.tickgraph.engine.testing.ScriptedModel.defineProgram;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.Counter;
import io.tickgraph.api.GroupThreshold;
import io.tickgraph.api.GroupTrigger;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls without a net effect, which only some executions of a tick make, change no byte that a replay compares. */
final class NetEffectsTest {
    @TempDir
    Path directory;

    @Test
    void ignoresCounterAdditionsOfZero() throws IOException {
        compareDeferringModel(builder -> {
            Counter counter = addGroupedCounter(builder);
            return vertex -> vertex.addToCounter(counter, isDue(vertex) ? 1 : 0);
        });
    }

    @Test
    void ignoresCounterAdditionsThatCancel() throws IOException {
        compareDeferringModel(builder -> {
            Counter counter = addGroupedCounter(builder);
            return vertex -> {
                vertex.addToCounter(counter, -1);
                vertex.addToCounter(counter, isDue(vertex) ? 2 : 1);
            };
        });
    }

    @Test
    void ignoresGroupAdditionsOfZero() throws IOException {
        compareDeferringModel(builder -> {
            GroupTrigger trigger = builder.addGroupTrigger("regional", new GroupThreshold(0, 1, 1, 1, 1, 0, 1, 1));
            return vertex ->
                    vertex.addToGroup(trigger, vertex.getId() % 50, GroupTrigger.Measure.EVENTS, isDue(vertex) ? 1 : 0);
        });
    }

    @Test
    void ignoresReplacedPayloads() throws IOException {
        compareDeferringModel(builder -> {
            SignalType type = builder.addSignalType("level", 1).buildCombined(Combiner.of(Reduction.SUM));
            return vertex -> {
                vertex.setWakeOnSignal(type, false);
                vertex.startBroadcast(type, 0);
                vertex.startBroadcast(type, 1 + vertex.getTick() / 10);
            };
        });
    }

    @Test
    void ignoresPayloadsOfBroadcastsThatStopInTheSameUpdate() throws IOException {
        compareDeferringModel(builder -> {
            SignalType type = builder.addSignalType("level", 1).buildCombined(Combiner.of(Reduction.SUM));
            return vertex -> {
                vertex.startBroadcast(type, 1 + vertex.getTick());
                vertex.stopBroadcast(type);
            };
        });
    }

    @Test
    void ignoresBlocksThatSkipAdditionsOfZero() throws IOException {
        compareExecutions(graph -> defineProgram(graph.graph(), 1, builder -> {
            Counter counter = addGroupedCounter(builder);
            builder.addTrigger("always", TriggerRule.ALWAYS.withWake(TriggerRule.Wake.WHILE_ACTIVE));
            return new BlockProgram() {
                @Override
                public void initializeBlock(VertexBlock block) {}

                @Override
                public void updateBlock(VertexBlock block) {
                    long[] flags = block.createColumn();
                    for (int row = 0; row < block.getRowCount(); row++) {
                        flags[row] = block.getVertex(row).getId() % 40 == block.getTick() ? 1 : 0;
                    }
                    if (Arrays.stream(flags, 0, block.getRowCount()).sum() > 0) {
                        block.addToCounter(counter, flags);
                    }
                }
            };
        }));
    }

    private static Counter addGroupedCounter(ModelBuilder builder) {
        Counter counter = builder.addCounter("events");
        builder.addCounterTable(
                "by_age", List.of(builder.getGraph().findVertexAttribute("age").orElseThrow()), List.of(counter));
        return counter;
    }

    /** One vertex in ten is due in each tick, and all of them in every tenth. */
    private static boolean isDue(Vertex vertex) {
        return vertex.getTick() % 10 == 0 || vertex.getTick() % 10 == vertex.getId() % 10;
    }

    /** An update of {@code configuration} must have no effect unless {@link #isDue}. */
    private void compareDeferringModel(Function<ModelBuilder, Consumer<Vertex>> configuration) throws IOException {
        compareExecutions(graph -> defineModel(graph.graph(), builder -> {
            builder.addTrigger("always", TriggerRule.ALWAYS.withWake(TriggerRule.Wake.WHILE_ACTIVE));
            return configuration.apply(builder).andThen(vertex -> {
                int firstTick = vertex.getTick() / 10 * 10;
                int dueTick = firstTick + (int) (vertex.getId() % 10);
                vertex.deferTriggerWakes(dueTick > vertex.getTick() ? dueTick : firstTick + 10);
            });
        }));
    }

    private void compareExecutions(Function<TestGraph, ModelDefinition> createModel) throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, 100, 2)) {
            ModelDefinition model = createModel.apply(graph);
            for (long seed = 0; seed < 8; seed++) {
                try (var run = new DifferentialRun(graph, model, model, new SplittableRandom(seed))) {
                    for (int tick = 0; tick < 25; tick++) {
                        run.compareNextTick();
                    }
                }
            }
        }
    }
}
