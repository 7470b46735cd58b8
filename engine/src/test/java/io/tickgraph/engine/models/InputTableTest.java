package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks how series and life tables are read. In the tables of this class, ~ stands for a line break. */
class InputTableTest extends ModelTestBase {
    private static final String MODEL = """
            name = "epidemic"
            transmission_method = "per_tick" # New runs are compared with those of earlier releases.
            states = ["S", "I", "D"]
            start_date = 2021-03-01
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.05 }]
            seeds = [{ state = "I", count = 20 }]
            """;
    private static final String SERIES = "tick,factor~2,0.5~5,2";
    private static final String AGES_OF_FIVE_YEARS = "~0,0.1~5,0.1~10,0.1~15,0.1~20,0.1";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "Tick;FACTOR~2;0,5~5;2",
                "tick\tfactor\r~2\t0.5\r~\t\r~5\t2.000\r~",
                "Contact factor by date~~date|factor~2021-03-03|.5~2021-03-06|2",
                "sep=;~Date;Factor;~2021/3/3;5,0E-01;~;;~2021/3/6;2;",
                "# tick factor~2.0e+00 5.0e-01~5.0e+00 2.0e+00",
                "\"date\" \"factor\"~\"1\" 2021-03-03 0.5~\"2\" 2021-03-06 2",
                "date,factor~20210303,0.5~20210306,2",
                "date,factor~2021-03-03 00:00:00,0.5~2021-03-06T00:00,2",
                "tick,factor,note~2,0.5,\"two~lines\"~tick,factor,note~5,2,"
            })
    void readsSeriesInAnyLayout(String series) throws IOException {
        Graph graph = createContactGraph();
        List<Long> expectedDigests = computeDigests(graph, createSeriesScenario("", SERIES));
        assertNotEquals(expectedDigests, computeDigests(graph, createSeriesScenario("", "tick,factor~0,1")));
        assertEquals(expectedDigests, computeDigests(graph, createSeriesScenario("", series)));
    }

    @Test
    void readsCommentedRowOnlyInStoredRun() throws IOException {
        Graph graph = createContactGraph();
        Scenario scenario = createSeriesScenario("", "phase,tick,factor~a,2,0.5~# b,5,2");
        var error = assertThrows(InvalidInputException.class, () -> computeDigests(graph, scenario));
        assertTrue(error.toString().contains("could be a comment or data"), error.toString());
        assertEquals(
                computeDigests(graph, convertToStored(createSeriesScenario("", SERIES))),
                computeDigests(graph, convertToStored(scenario)));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tick,factor,note~2,0.5,\"~3,1,\"~5,2,",
                "tick,note,factor~2,\",0~3,\",0.5~5,,2",
                "tick,factor,note~2,0.5,\"first~3,1,b~4,1,last\"~5,2,"
            })
    void skipsRowsBetweenStrayQuotesOnlyInStoredRun(String series) throws IOException {
        Graph graph = createContactGraph();
        Scenario scenario = createSeriesScenario("", series);
        assertRefused(graph, scenario, "line 2: the quoted field spans lines that could be rows");
        assertEquals(
                computeDigests(graph, createSeriesScenario("", SERIES)),
                computeDigests(graph, ModelRun.convertToVersion(scenario, ScenarioHistory.FOURTH_VERSION)));
    }

    /** The serial number of 2021-03-03 is 44258. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "interventions = [{ type = 'closure', start = 44258 }]",
                "interventions = [{ type = 'closure', end = 20210303 }]",
                "interventions = [{ type = 'vaccination', efficacy = 1, doses_per_day = \"tick,count\\n44258,5\" }]",
                "schedules = [{ season = { amplitude = 0.5, peak = 44258 } }]",
                "schedules = [{ series = \"tick,factor\\n20210303,0\" }]"
            })
    void refusesDateNumberAsTickUnlessStored(String entry) throws IOException {
        Graph graph = createContactGraph();
        Scenario scenario = ModelRun.createScenario(9, MODEL + entry);
        assertRefused(graph, scenario, "could be the date 2021-03-03");
        assertEquals(
                10,
                computeDigests(graph, ModelRun.convertToVersion(scenario, ScenarioHistory.FOURTH_VERSION))
                        .size());
    }

    @ParameterizedTest
    @CsvSource({"9, 10", "9, 36500", "9, 99999", "9, 20219999", "9, 2000000000", "44258, 44258"})
    void acceptsTickThatIsInTheRunOrNoNearbyDate(int finalTick, int endTick) throws IOException {
        Scenario scenario = ModelRun.createScenario(
                finalTick, MODEL + "interventions = [{ type = 'closure', end = " + endTick + " }]");
        GraphManifest graph = createContactGraph().getManifest();
        assertDoesNotThrow(() -> ModelLoader.loadModel(scenario, graph, new byte[0]));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            by='sex',    | tick,sex,factor~2,m,0       | TICK;SEX;FACTOR~2;M;0
            by='region', | tick,region,factor~2,1070,0 | tick,Region,factor~2,1070.0,0
            """)
    void readsGroupsInAnySpelling(String keys, String expectedSeries, String series) throws IOException {
        Graph graph = createContactGraph();
        assertEquals(
                computeDigests(graph, createSeriesScenario(keys, expectedSeries)),
                computeDigests(graph, createSeriesScenario(keys, series)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tick,Region,factor~2,1000,0 | the column 'Region' names an attribute
            tick,layer,factor~2,home,0  | the column 'layer' names an attribute
            date,factor~44258,0         | line 2: expected a date that starts with its year
            date,factor~03/04/2021,0    | found '03/04/2021'
            date,factor~20211345,0      | found '2021-13-45'
            tick;factor~2;1.200         | thousands separator
            tick;factor~2;1,200         | thousands separator
            tick;factor~2;0,5~3;0.7     | line 3: expected a number
            2,0.5~tick,factor~5,2       | line 1: the row could be data
            2,0.5~5,2                   | expected a header with a column named 'factor'
            tick,factor~,               | at least one row
            """)
    void refusesAmbiguousSeries(String series, String expectedMessage) throws IOException {
        assertRefused(createSeriesScenario("", series), expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "date,factor~2,0.5~5,2",
                "tick,region,factor~2,1000,0.5~5,1000,2",
                "tick,factor,~2,0.5,a~5,2,",
                "#,tick,factor~#1,2,0.5~#2,5,2",
                "0,Tick,tick,factor~a;b,9,2,0.5~c;d,9,5,2"
            })
    void continuesStoredSeries(String series) throws IOException {
        Graph graph = createContactGraph();
        assertEquals(
                computeDigests(graph, createSeriesScenario("", SERIES)),
                computeDigests(graph, convertToStored(createSeriesScenario("", series))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            tick,region,factor~0,1,0~0,3,0       | no person has any region of the series
            tick,region,factor~0,1000,0~0,1071,0 | no person has region = 1071
            """)
    void refusesGroupsWithoutPeopleUnlessStored(String series, String expectedMessage) throws IOException {
        Scenario scenario = createSeriesScenario("by='region',", series);
        assertRefused(scenario, expectedMessage);
        assertEquals(
                10,
                computeDigests(createContactGraph(), convertToStored(scenario)).size());
    }

    @Test
    void acceptsFurtherGroupsIfAllPeopleHaveRows() throws IOException {
        Graph graph = createContactGraph();
        String series = "tick,region,factor~0,1000,0~0,1070,2~0,1140,0.5";
        assertEquals(
                computeDigests(graph, convertToStored(createSeriesScenario("by='region',", series))),
                computeDigests(graph, createSeriesScenario("by='region',", series + "~0,7,0")));
    }

    @Test
    void loadsButDoesNotContinueStoredRunsWithMisreadTables() throws IOException {
        Graph graph = createContactGraph();
        for (Scenario scenario : List.of(
                createSeriesScenario("", "date,factor~20210303,0"),
                createLifeTableScenario("", "age,n,qx~0,50,0.5~50,,1"))) {
            var model = ModelLoader.loadModel(convertToStored(scenario), graph.getManifest(), new byte[0]);
            assertThrows(InvalidInputException.class, model::checkExecutable);
        }
        ModelRun.runScenario(graph, convertToStored(createLifeTableScenario("", "age,qx" + AGES_OF_FIVE_YEARS)));
    }

    /** Each table has the annual probabilities 0.1 below age 4 and 0.2 from then on; 0.9^4 = 0.6561. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "age,n,qx~0,1,0.1~4,1,0.2",
                "age,qx,lx~0,0.1,1000~4,0.2,656",
                "age,n,qx~0,4,0.3439~4,4,0.5904",
                "age,n,qx~0,4,0.3439~4,1,0.2",
                "age,n,qx~0,1,0.1~4,2,0.36",
                "age,n,qx~0,4,0.3439~4,,0.5904",
                "age,qx,lx,mx~0,0.3439,1000,~4,1,656,0.2231435513",
                "age,qx,mx~0,0.1,~1,0.1,~2,0.1,~3,0.1,~4+,1,0.2231435513",
                "age,qx,ex~0,0.1,~1,0.1,~2,0.1,~3,0.1,~4,1,4.4814201177",
                "age,n,qx,mx~0,1,0.1,~4+,1,1,0.2231435513",
                "Table 1: both sexes~Age;nqx;ex~0-3;0,3439;6,2~4+;1;4,4814201177"
            })
    void convertsLifeTablesToAnnualProbabilities(String lifeTable) throws IOException {
        int personCount = 5000;
        Graph graph = createGraph(personCount, List.of());
        long[] expectedDeaths = ModelRun.runScenario(graph, createLifeTableScenario("", "age,qx~0,0.1~4,0.2"))
                .listIdsInState("D");
        assertBinomial(personCount, 0.035 * 0.1 + 0.965 * 0.2, expectedDeaths.length);
        assertEquals(
                Arrays.toString(expectedDeaths),
                Arrays.toString(ModelRun.runScenario(graph, createLifeTableScenario("", lifeTable))
                        .listIdsInState("D")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``           | age,n,qx~0,5,0.1~5,,1           | open interval
            ``           | age,qx~0,0.1~1,0.1~2,1          | line 4: qx = 1 in the open interval
            ``           | age,qx~0,0.1~85+,1              | line 3: qx = 1 in the open interval
            ``           | age,n,qx~0,812,0.1~5,790,0.2    | line 2: expected n = 5.0
            ``           | age,sex,qx~0,f,0.1              | the column 'sex' names an attribute
            by='sex',    | age,sex,qx~0,f,0.1              | no row for sex = 'm'
            by='region', | age,region,qx~0,1000,0~0,1140,0 | no row for region = '1070'
            """)
    void refusesIncompleteLifeTables(String keys, String lifeTable, String expectedMessage) throws IOException {
        assertRefused(createLifeTableScenario(keys, lifeTable), expectedMessage);
    }

    @ParameterizedTest
    @ValueSource(strings = {AGES_OF_FIVE_YEARS, "~0,0.1~1,0.1~5,0.1~15,0.1~25,0.1~35,0.1~45,0.1"})
    void refusesAbridgedAgesWithUnknownPeriod(String rows) throws IOException {
        assertRefused(createLifeTableScenario("", "age,qx" + rows), "Add a column 'n'");
    }

    @ParameterizedTest
    @ValueSource(strings = {"age,qx~0,0~2,1", "age,n,qx~0,1,0~1,1,0~2,1,1"})
    void readsDeclaredMaximumAge(String lifeTable) throws IOException {
        Graph graph = createContactGraph();
        Scenario stored = ModelRun.convertToVersion(
                createLifeTableScenario("", "age,qx,mx~0,0,~1,0,~2+,1,0.1"), ScenarioHistory.FOURTH_VERSION);
        assertEquals(computeDigests(graph, stored), computeDigests(graph, createLifeTableScenario("", lifeTable)));
    }

    @Test
    void refusesForkThatInheritsMisreadOpenInterval() throws IOException {
        Graph graph = createContactGraph();
        String lifeTable = "age,qx,mx~0,0,~1,0,~2+,1,0.1";
        Scenario stored =
                ModelRun.convertToVersion(createLifeTableScenario("", lifeTable), ScenarioHistory.FOURTH_VERSION);
        Function<String, Executable> loadFork = forkTable -> () -> ModelLoader.loadModel(
                createLifeTableScenario("", forkTable).asForkOf(stored, 5), graph.getManifest(), new byte[0]);
        var error = assertThrows(InvalidInputException.class, loadFork.apply(lifeTable));
        assertTrue(error.toString().contains("Repeat the parent"), error.toString());
        assertDoesNotThrow(loadFork.apply("age,qx~0,0~2,0.1"));
    }

    private void assertRefused(Scenario scenario, String expectedMessage) throws IOException {
        assertRefused(createContactGraph(), scenario, expectedMessage);
    }

    private static void assertRefused(Graph graph, Scenario scenario, String expectedMessage) {
        String message =
                String.valueOf(assertThrows(RuntimeException.class, () -> ModelRun.runScenario(graph, scenario))
                        .getMessage());
        assertTrue(message.contains(expectedMessage), message);
    }

    private Graph createContactGraph() throws IOException {
        return createGraph(500, generateRandomEdges(500, 3000));
    }

    private static List<Long> computeDigests(Graph graph, Scenario scenario) {
        return ModelRun.runScenario(graph, scenario).listDigests();
    }

    private static Scenario createSeriesScenario(String keys, String series) {
        return ModelRun.createScenario(9, MODEL + "schedules = [{" + keys + " series = " + quoteTable(series) + "}]");
    }

    private static Scenario createLifeTableScenario(String keys, String lifeTable) {
        return ModelRun.createScenario(
                365,
                MODEL + "demography = {" + keys + " dead = 'D', births = false, life_table = " + quoteTable(lifeTable)
                        + "}");
    }

    private static String quoteTable(String table) {
        return '"' + table.replace("\"", "\\\"").replace("~", "\\n").replace("\r", "\\r") + '"';
    }

    /** Returns {@code scenario} as release 0.2.0 stored it. */
    private static Scenario convertToStored(Scenario scenario) {
        return ModelRun.convertToVersion(scenario, ScenarioHistory.SECOND_VERSION);
    }
}
