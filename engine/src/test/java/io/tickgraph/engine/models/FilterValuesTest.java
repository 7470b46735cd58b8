package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.testing.GraphRows;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks thousands of filter values and series groups on both engines. Each even county has one person. */
class FilterValuesTest extends ModelTestBase {
    private static final int COUNTY_COUNT = 3000;
    private static final int SHARD_COUNT = 3;
    private static final String MODEL = """
            name = "epidemic"
            states = ["S", "I"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.05 }]
            seeds = [{ state = "I", count = 20 }]
            """;

    private Graph graph;

    @BeforeEach
    void createCountyGraph() throws IOException {
        var rows = new GraphRows();
        for (long id = 0; id < COUNTY_COUNT; id++) {
            rows.addVertex(
                    id, (int) (id % SHARD_COUNT), 2 * id, (1L << 60) + 2 * id, Double.doubleToLongBits(id * -0.5));
        }
        List<Attribute> attributes =
                List.of(Attribute.ofInteger("county"), Attribute.ofInteger("code"), Attribute.ofFloat("depth"));
        rows.writeGraph(getGraphPath(0), new GraphSchema(false, attributes, List.of()), SHARD_COUNT);
        graph = Graph.open(getGraphPath(0));
    }

    @AfterEach
    void closeCountyGraph() {
        graph.close();
    }

    @Test
    void findsOneMistypedGroupOfSeries() throws IOException {
        assertAccepted(createSeries(5996));
        assertRefused(createSeries(5997), "no person has county = 5997, and some people have no row");
    }

    @Test
    void findsOneMistypedValueOfFilter() throws IOException {
        assertAccepted(createSchedule("county = [" + joinCounties(5996, Long::toString, ",") + "]"));
        assertRefused(
                createSchedule("county = [" + joinCounties(5997, Long::toString, ",") + "]"),
                "where.county[2998]: no person has county = 5997");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            county={min=3, max=4}                 |
            county={min=4, max=5}                 |
            county={min=5, max=5}                 | no person has county in this range
            county={min=5998}                     |
            county={min=5999}                     | no person has county in this range
            depth={min=0}                         |
            depth={max=-1499.5}                   |
            depth={min=-0.4, max=-0.1}            | no person has depth in this range
            code=[1152921504606846978]            |
            code=[1152921504606846977]            | no person has code = 1152921504606846977
            county=4, code=1152921504606846975    | no person has code = 1152921504606846975
            """)
    void checksConditionsThatOverlapOthers(String condition, String expectedMessage) throws IOException {
        String schedules = createSchedule("county={min=0}, depth={max=0}") + "," + createSchedule("county=[4, 6]") + ","
                + createSchedule(condition);
        if (expectedMessage == null) {
            assertAccepted(schedules);
        } else {
            assertRefused(schedules, expectedMessage);
        }
    }

    /** Returns all counties, with the last but one replaced by {@code replacement}. */
    private static String joinCounties(long replacement, LongFunction<String> formatter, String delimiter) {
        return LongStream.range(0, COUNTY_COUNT)
                .map(index -> index == COUNTY_COUNT - 2 ? replacement : 2 * index)
                .mapToObj(formatter)
                .collect(Collectors.joining(delimiter));
    }

    private static String createSeries(long replacement) {
        return "{by = 'county', series = \"tick,county,factor\\n"
                + joinCounties(replacement, county -> "0," + county + ",0.5", "\\n") + "\"}";
    }

    private static String createSchedule(String conditions) {
        return "{weekdays = {sun = 0}, where = {" + conditions + "}}";
    }

    private static Scenario createScenario(String schedules) {
        return ModelRun.createScenario(0, MODEL + "schedules = [" + schedules + "]");
    }

    private List<Long> runSharded(Scenario scenario) throws IOException {
        List<ModelDefinition> models = OutputRecorder.loadLineage(graph, List.of(scenario));
        return OutputRecorder.runSharded(graph, getGraphPath(0), models).digests;
    }

    private void assertAccepted(String schedules) throws IOException {
        Scenario scenario = createScenario(schedules);
        assertEquals(ModelRun.runScenario(graph, scenario).listDigests(), runSharded(scenario));
    }

    private void assertRefused(String schedules, String expectedMessage) {
        Scenario scenario = createScenario(schedules);
        for (Executable run :
                List.<Executable>of(() -> ModelRun.runScenario(graph, scenario), () -> runSharded(scenario))) {
            String message = assertThrows(RuntimeException.class, run).toString();
            assertTrue(message.contains(expectedMessage), message);
        }
    }
}
