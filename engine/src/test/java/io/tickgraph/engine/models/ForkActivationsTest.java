package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests that the rows of {@code activations} alternate between 1 and 0, and follow the intervention through forks. */
class ForkActivationsTest extends ModelTestBase {
    private static final String MODEL = """
            name='epidemic'
            states=['S', 'I']
            transmissions=[{from='S', to='I', contact='I', probability=0.1}]
            seeds=[{state='I', ids=[0]}]
            interventions=[{type='closure', end=12, threshold={counters='I', on=1}}]
            outputs.activations=true
            """;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            `` | `` | 1[0, 1] 13[0, 0]
            outputs.activations=false | `` | 6[0, 1] 13[0, 0]
            `` | interventions.0={type='closure', end=12} | 1[0, 1] 13[0, 0]
            interventions.0.threshold.on=2 | interventions.0={type='closure', end=12} | 6[0, 1] 13[0, 0]
            interventions.0.threshold.by='sex' | interventions.0={type='closure', end=12} | 1[0, f, 1] 6[0, 1] 6[0, f, 0] 13[0, 0]
            `` | interventions=[] | 1[0, 1] 6[0, 0]
            """)
    void writesStartAndStopRows(String parentOverride, String forkOverride, String expected) throws IOException {
        Graph graph = createGraph(10, List.of());
        List<Scenario> lineage = List.of(
                ModelRun.createScenario(5, MODEL, parentOverride),
                ModelRun.createScenario(9, MODEL, forkOverride),
                ModelRun.createScenario(15, MODEL, forkOverride));
        List<ModelDefinition> models = OutputRecorder.loadLineage(graph, lineage);
        assertEquals(expected, formatRows(OutputRecorder.runReference(graph, models)));
        assertEquals(expected, formatRows(OutputRecorder.runSharded(graph, getGraphPath(0), models)));
    }

    private static String formatRows(OutputRecorder recorder) {
        return IntStream.range(0, recorder.ticks.size())
                .boxed()
                .flatMap(tick -> recorder.ticks.get(tick).rows().stream()
                        .map(row -> row.replace("activations", Integer.toString(tick))))
                .collect(Collectors.joining(" "));
    }
}
