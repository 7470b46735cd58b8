package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.engine.models.naive.TickOutput;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WakeScaleTest extends ModelTestBase {
    private static final int LEAF_COUNT = 6000;

    /** The centre of a star wakes each leaf with {@code probability}, scaled by 1/4, by 0, or by a function that fails. */
    public static final class ScaledModel implements Model {
        @Override
        public String getName() {
            return "scaled";
        }

        @Override
        public VertexProgram configure(ModelBuilder builder) {
            double probability = builder.getParameters().get("probability").asDouble();
            Field kind = builder.addField("kind", FieldType.UINT8);
            List<Counter> wakeCounts = Stream.of("quarter", "zero", "failure")
                    .map(builder::addCounter)
                    .toList();
            SignalType type = builder.addSignalType("signal", 0)
                    .withEdgeFunction(_ -> true, (_, _) -> probability)
                    .wakeWithProbability(builder.addRandomStream("wake"), 1)
                    .scaleWakeBy((recipient, _) -> List.of(0.25, 0.0).get((int) recipient.getLong(kind)))
                    .buildCombined();
            return new VertexProgram() {
                @Override
                public void initialize(Vertex vertex) {
                    vertex.setLong(kind, vertex.getId() % 3);
                    if (vertex.getId() == 0) {
                        vertex.startBroadcast(type);
                    }
                }

                @Override
                public void update(Vertex vertex) {
                    vertex.addToCounter(wakeCounts.get(vertex.getInt(kind)), 1);
                }
            };
        }
    }

    @ParameterizedTest
    @CsvSource({"0.301, 0.07525, 0", "1, 1, 1"})
    void scalesOnlySumsBelowOneOnBothEngines(double probability, double expectedQuarter, double expectedZero)
            throws IOException {
        Graph graph = createGraph(
                LEAF_COUNT + 1,
                IntStream.rangeClosed(1, LEAF_COUNT)
                        .mapToObj(id -> new TestEdge(0, id))
                        .toList());
        Scenario scenario =
                ModelRun.createScenario(9, "name='" + ScaledModel.class.getName() + "'", "probability=" + probability);
        List<ModelDefinition> models = OutputRecorder.loadLineage(graph, List.of(scenario));
        List<TickOutput> ticks = OutputRecorder.runReference(graph, models).ticks;

        assertEquals(ticks, OutputRecorder.runSharded(graph, getGraphPath(0), models).ticks);
        Map<String, Long> counts = ticks.getLast().counts();
        assertBinomial(LEAF_COUNT / 3, expectedQuarter, counts.getOrDefault("quarter", 0L));
        assertBinomial(LEAF_COUNT / 3, expectedZero, counts.getOrDefault("zero", 0L));
        assertBinomial(LEAF_COUNT / 3, probability, counts.getOrDefault("failure", 0L));
    }
}
