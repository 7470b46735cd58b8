package io.tickgraph.reference;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ArrayField;
import io.tickgraph.api.Combiner;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.models.epidemic.EpidemicModel;
import io.tickgraph.testing.LiteralGraph;
import io.tickgraph.testing.ModelHarness;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;

class ModelHarnessTest {
    /** Each vertex sends its {@code size} times the weight, and keeps the negated sums of the last ticks. */
    public static final class HistoryModel implements Model {
        @Override
        public String getName() {
            return "history";
        }

        @Override
        public VertexProgram configure(ModelBuilder builder) {
            ArrayField history = builder.addArrayField(
                    "history",
                    FieldType.INT16,
                    builder.getParameters().get("length").asIntIn(0, 9));
            int period = builder.getParameters().get("period").asIntIn(1, 9, history.getLength());
            Field half = builder.addField("half", FieldType.DOUBLE);
            VertexAttribute size =
                    builder.getGraph().findVertexAttribute("size").orElseThrow();
            EdgeAttribute weight =
                    builder.getGraph().findEdgeAttribute("weight").orElseThrow();
            SignalType type = builder.addSignalType("size", 1)
                    .withEdgeFunction(signal -> {
                        signal.setWord(0, (long) ((double) signal.getPayload(0) * signal.getDouble(weight)));
                        return true;
                    })
                    .buildCombined(Combiner.of(Reduction.SUM));
            return new VertexProgram() {
                @Override
                public void initialize(Vertex vertex) {
                    vertex.setDouble(half, vertex.getDouble(size) / 2);
                    vertex.startBroadcast(type, vertex.getLong(size));
                }

                @Override
                public void update(Vertex vertex) {
                    vertex.setLong(
                            history.getElement(vertex.getTick() % period),
                            -vertex.getTick() * vertex.getCombined(type, 0));
                }
            };
        }
    }

    private final LiteralGraph pair = LiteralGraph.createDirected()
            .addEdge(70, 3, Map.of("weight", 2.5))
            .addVertex(70, Map.of("size", 4))
            .addVertex(3, Map.of("size", 1));

    @Test
    void readsArrayElementsAndRealFields() throws IOException {
        try (var run = ModelHarness.startRun(HistoryModel.class, pair, 1, "length = 3")) {
            run.runUntil(4);
            assertEquals(
                    List.of(-30L, -40L, -20L),
                    IntStream.range(0, 3)
                            .mapToObj(index -> run.getLong(3, "history_" + index))
                            .toList());
            assertEquals(0, run.getLong(70, "history_1"));
            assertEquals(0.5, run.getDouble(3, "half"));
        }
    }

    @Test
    void namesCauseOfEachError() throws IOException {
        assertFails(
                "unknown key 'model.perod'",
                () -> ModelHarness.startRun(HistoryModel.class, pair, 1, "length = 3\nperod = 1")
                        .close());
        assertFails(
                "length in 1..65536, found 0",
                () -> ModelHarness.startRun(HistoryModel.class, pair, 1, "length = 0")
                        .close());
        try (var run = ModelHarness.startRun(HistoryModel.class, pair, 1, "length = 2\nperiod = 3")) {
            assertFails("[history_0, history_1], found 'half'", () -> run.getLong(3, "half"));
            assertFails("no vertex with id=4", () -> run.getLong(4, "history_0"));
            assertFails("'history' has no index=2", () -> run.runUntil(2));
        }
        assertFails(
                "'size' must be a number everywhere",
                () -> ModelHarness.startRun(HistoryModel.class, pair.addVertex(9, Map.of()), 1, "")
                        .close());
    }

    @Test
    void recordsOutputsAcrossFork() throws IOException {
        LiteralGraph path = LiteralGraph.createUndirected().addEdge(2, 1).addEdge(2, 3);
        LongStream.of(1, 2, 3).forEach(id -> path.addVertex(id, Map.of("region", id == 1 ? "west" : "east")));
        try (var run = ModelHarness.startRun(EpidemicModel.class, path, 1, """
                states = ["S", "I"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 1 }]
                seeds = [{ state = "I", ids = [1] }]
                outputs = { transitions = true, counts = [{ by = "region" }] }
                """)) {
            run.continueAsFork("model.interventions=[{type='closure'}]");
            run.runUntil(5);
            assertEquals(List.of("I", "S"), List.of(run.getLabel(2, "state"), run.getLabel(3, "state")));
            assertEquals(2, run.getCounter("I"));
            assertEquals(1, run.getGroupCounter("counts_by_region", "I", 0));
            assertEquals(0, run.getGroupCounter("counts_by_region", "new_I", 0));
            assertEquals(
                    List.of(new ModelHarness.Row(0, 1, List.of(1L, -1L)), new ModelHarness.Row(1, 2, List.of(1L, 1L))),
                    run.listRows("transitions"));
        }
    }

    private static void assertFails(String expectedMessage, Executable action) {
        String message = assertThrows(RuntimeException.class, action).toString();
        assertTrue(message.contains(expectedMessage), message);
    }
}
