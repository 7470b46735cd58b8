package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks capacities that follow a series. In the tables of this class, ~ stands for a line break. */
class DailyCapacityTest extends ModelTestBase {
    private static final String DOSES = "type='vaccination', from='S', to='V', doses_per_day_file='capacity.csv'";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            doses    | type='vaccination', from='S', to='V', doses_per_day_file
            tests    | type='testing', states='V', tests_per_day_file
            isolated | type='isolation', states='I', duration=1, cases_per_day_file
            """)
    void followsSeriesInBothEngines(String counterName, String keys) throws IOException {
        Graph graph = createGraph(2000, List.of());
        Scenario scenario = createScenario(
                keys + "='capacity.csv'",
                "Date;Count~2021-03-04;7~2021-02-01;99~2021-02-20;20~2021-03-03;0~2021-03-02;30.0");
        ModelRun run = ModelRun.runScenario(graph, scenario);
        assertArrayEquals(new long[] {0, 10, 15, 15, 0, 0, 3, 4, 3, 4}, run.getSeries(counterName));
        assertEquals(
                run.listDigests(),
                OutputRecorder.runSharded(graph, getGraphPath(0), OutputRecorder.loadLineage(graph, List.of(scenario)))
                        .digests);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tick,count~1,2.5           | line 2: expected an integer
            tick,count~1,5.000         | without thousands separators
            tick,count~1,"5,000"       | without thousands separators
            tick,count~1,-1            | found '-1'
            tick,count~1,              | found ''
            tick,count~1,5~1,6         | line 3: an earlier row has the same tick
            tick,region,count~1,1000,5 | the column 'region' names an attribute
            tick,doses~1,5             | a column named 'count'
            """)
    void refusesInvalidSeries(String series, String expectedMessage) throws IOException {
        Graph graph = createGraph(10, List.of());
        Scenario scenario = createScenario(DOSES, series);
        String message =
                String.valueOf(assertThrows(InvalidInputException.class, () -> ModelRun.runScenario(graph, scenario))
                        .getMessage());
        assertTrue(message.contains("capacity.csv") && message.contains(expectedMessage), message);
    }

    private Scenario createScenario(String intervention, String series) throws IOException {
        Files.writeString(directory.resolve("capacity.csv"), series.replace('~', '\n'));
        return Scenario.parseToml("""
                ticks = 9
                [model]
                name = "epidemic"
                states = ["S", "I", "V"]
                start_date = 2021-03-01
                ticks_per_day = 2
                seeds = [{ state = "I", fraction = 0.05, from = "S", every = 1 }]
                interventions = [{ %s }]
                """.formatted(intervention), "scenario.toml", directory, List.of());
    }
}
