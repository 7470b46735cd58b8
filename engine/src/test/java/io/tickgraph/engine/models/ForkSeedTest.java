package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.graph.Graph;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Tests which random values a fork with another seed keeps. */
class ForkSeedTest extends ModelTestBase {
    private static final String ALL_STREAMS = """
            name='epidemic'
            states=['S', 'I', 'R', 'V']
            transmissions=[{from='S', to='I', contact='I', probability=0.1}]
            transitions=[{from='I', to='R', dwell={distribution='geometric', mean=4}}]
            infectivity={distribution='gamma', mean=1, shape=1}
            susceptibility=[0.5, {distribution='gamma', mean=1, shape=1}]
            seeds=[{state='I', count=5}, {state='I', fraction=0.01, every=3}]
            interventions=[
              {type='vaccination', from='S', to='V', count=20, rollout=30, compliance=0.5},
              {type='tracing', states='I', duration=2, compliance=0.5},
              {type='testing', tests_per_day=5, compliance=0.5},
              {type='vaccination', start=11, efficacy=0.5, count=20, rollout=30, compliance=0.5},
              {type='closure', end=5, compliance=0.5},
            ]
            """;

    /** Counts, in each tick, the vertices that each of its random decisions selects. */
    public static final class DrawingModel implements Model {
        @Override
        public String getName() {
            return "drawing";
        }

        @Override
        public VertexProgram configure(ModelBuilder builder) {
            List<RandomStream> streams = List.of(
                    builder.addPersistentStream("kept"),
                    builder.addPersistentStream("late", 15),
                    builder.addRandomStream("redrawn"));
            List<Counter> counters = streams.stream()
                    .map(stream -> builder.addCounter(stream.name()))
                    .toList();
            Sample sample = builder.addPersistentSample("sample", 10, _ -> true, 0);
            Counter sampledIds = builder.addCounter("sample");
            return new VertexProgram() {
                @Override
                public void initialize(Vertex vertex) {
                    update(vertex);
                }

                @Override
                public void update(Vertex vertex) {
                    streams.forEach(stream -> vertex.addToCounter(
                            counters.get(stream.index()), stream.draw(vertex.getId(), 0, 0) >>> 40));
                    vertex.addToCounter(sampledIds, vertex.isInSample(sample) ? vertex.getId() : 0);
                    vertex.stayActive();
                }
            };
        }
    }

    @Test
    void keepsExactlyThePerPersonValuesInUse() throws IOException {
        List<ModelDefinition> models = loadForks(createGraph(100, List.of()), ALL_STREAMS);
        Map<String, Long> parentKeys = mapKeys(models.getFirst());
        Map<String, Long> forkKeys = mapKeys(models.get(11));
        assertEquals(
                List.of(
                        "infectivity",
                        "interventions.0",
                        "interventions.0.compliance",
                        "interventions.0.rollout",
                        "interventions.1.compliance",
                        "interventions.2.compliance",
                        "susceptibility.1"),
                parentKeys.entrySet().stream()
                        .filter(forkKeys.entrySet()::contains)
                        .map(Map.Entry::getKey)
                        .toList());
        Map<String, Long> secondForkKeys = mapKeys(models.getLast());
        for (String name :
                List.of("infectivity", "interventions.3", "interventions.3.compliance", "interventions.3.rollout")) {
            assertEquals(forkKeys.get(name), secondForkKeys.get(name), name);
        }
    }

    @Test
    void keepsPersistentValuesOfAnyModelOnBothEngines() throws IOException {
        Graph graph = createGraph(100, List.of());
        List<ModelDefinition> models = loadForks(graph, "name='" + DrawingModel.class.getName() + "'");
        var ticks = OutputRecorder.runReference(graph, models).ticks;
        assertEquals(ticks, OutputRecorder.runSharded(graph, getGraphPath(0), models).ticks);
        Map.of("kept", 1L, "sample", 1L, "late", 2L, "redrawn", 3L)
                .forEach((name, expectedCount) -> assertEquals(
                        expectedCount,
                        ticks.stream()
                                .map(tick -> tick.counts().get(name))
                                .distinct()
                                .count(),
                        name));
    }

    /** The forks at the ticks 10 and 20 have the seeds 2 and 3. */
    private static List<ModelDefinition> loadForks(Graph graph, String model) {
        return OutputRecorder.loadLineage(
                graph,
                Stream.of(1, 2, 3)
                        .map(seed -> ModelRun.createScenario(10 * seed, model).withOverrides(List.of("seed=" + seed)))
                        .toList());
    }

    private static Map<String, Long> mapKeys(ModelDefinition model) {
        var keys = new TreeMap<String, Long>();
        model.randomStreams().forEach(stream -> keys.put(stream.name(), stream.key()));
        model.samples().forEach(sample -> keys.put(sample.name(), sample.key()));
        return keys;
    }
}
