package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Capacities with {@code by}, and {@code seeds_file}. In a table, {@code ~} separates the lines. */
class StratifiedInputTest extends ModelTestBase {
    private static final String SEEDS = "seeds_file = 'table.csv'";
    private static final String DOSES = """
            [[model.interventions]]
            type = "vaccination"
            from = "S"
            to = "V"
            by = ["region", { attribute = "age", breaks = [18, 65] }]
            doses_per_day_file = "table.csv"
            """;
    private static final String IMPORTS =
            "date,region,state,count~2021-03-01,1000,I,3~2021-03-03,1070,I,40~2021-03-03,1070,V,25~2021-03-05,1000,V,1";

    @Test
    void givesDosesOfEachStratum() throws IOException {
        ModelRun run = runOnBothEngines(
                createGraph(30_000, List.of()),
                createScenario(
                        DOSES,
                        "date,region,age,count~2021-02-01,1000,<18,7~2021-03-04,1000,<18,0~2021-03-03,1000,65+,900"
                                + "~2021-03-06,1140,18-64,300~2021-03-02,5,18-64,0"));
        long elderlyCount = LongStream.range(0, 30_000)
                .filter(id -> getRegion(id) == 1000 && id % 100 >= 65)
                .count();

        assertArrayEquals(new long[] {0, 7, 907, 900, 900, 300 + elderlyCount - 2700, 300}, run.getSeries("new_V"));
        assertEquals(Map.of("1000 0", 14L, "1000 2", elderlyCount, "1140 1", 600L), countByStratum(run, "V"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"event", "per_tick"})
    void seedsCountOfEachRow(String method) throws IOException {
        ModelRun run = runOnBothEngines(
                createGraph(300, List.of()),
                createScenario(SEEDS + "\ntransmission_method = '" + method + "'", IMPORTS));

        assertArrayEquals(new long[] {3, 0, 40, 0, 0, 0, 0}, run.getSeries("new_I"));
        assertArrayEquals(new long[] {0, 0, 25, 0, 1, 0, 0}, run.getSeries("new_V"));
        assertEquals(40, countInRegion(run, "I", 1070));
        assertEquals(25, countInRegion(run, "V", 1070));
    }

    @Test
    void seedsAllSusceptiblePeopleIfThereAreFewer() throws IOException {
        ModelRun run = runOnBothEngines(
                createGraph(100, List.of()),
                createScenario(SEEDS, "tick,age,state,count~0,<10,V,4~1,<10,I,50~2,<10,I,1~2,90+,I,2"));

        assertArrayEquals(new long[] {0, 6, 2, 0, 0, 0, 0}, run.getSeries("new_I"));
    }

    /** The people of a uniform sample are hypergeometric in any subset, and so vary less than binomial counts. */
    @Test
    void selectsUniformlyInStratum() throws IOException {
        ModelRun run = runOnBothEngines(
                createGraph(40_000, List.of()), createScenario(SEEDS, "tick,sex,state,count~1,f,V,4000~2,f,I,4000"));
        long[] ids = run.listIdsInState("I");

        assertEquals(4000, LongStream.of(ids).filter(id -> id % 2 == 0).count());
        for (int divisor : new int[] {2, 64, 1000, 20_000}) {
            assertBinomial(
                    4000,
                    0.5,
                    LongStream.of(ids).filter(id -> id / divisor % 2 == 0).count());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\uFEFFCount;State;Region;Date\r~1;V;1000;2021-03-05\r~25.0;V;1070;2021-03-03\r~40;i;1070.0;2021-03-03\r~3;I;1000;2021-03-01\r~;;;\r~",
                "\"\",\"tick\",\"region\",\"state\",\"count\"~\"1\",0,1000,\"I\",3~\"2\",2,1070,\"I\",40~\"3\",2,1070,\"V\",25~\"4\",4,1000,\"V\",1",
                IMPORTS + "~2021-03-02,1140,I,0~2022-01-01,1140,I,9~2022-01-01,1070,S,9"
            })
    void ignoresFormatOrderAndLaterRows(String table) throws IOException {
        Graph graph = createGraph(300, List.of());
        assertEquals(
                ModelRun.runScenario(graph, createScenario(SEEDS, IMPORTS)).listDigests(),
                ModelRun.runScenario(graph, createScenario(SEEDS, table)).listDigests());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            true  | tick,region,state,count~1,1001,I,1       | no person has region = 1001
            true  | tick,sex,age,state,count~1,f,3,I,1       | no person has age = 3 and sex = f
            true  | tick,sex,state,count~1,x,I,1             | line 2: 'x' is no value of the attribute 'sex'
            true  | tick,sex,state,count~1,,I,1              | line 2: '' is no value
            true  | tick,sex,state,count~1,f,I,1~1,f,I,0     | line 3: an earlier row has the same
            true  | tick,regoin,state,count~1,1000,I,1       | the column 'regoin' is unknown
            true  | tick,age,state,count~1,<18,I,1~1,5-9,I,1 | line 2: expected one of the bands
            true  | tick,state,count~1,Texas,1               | line 2: expected one of the states [S, I, V]
            true  | tick,state,variant,count~1,I,b,1         | line 2: expected one of the variants []
            true  | tick,state,count~1,I,1.5                 | line 2: expected an integer
            true  | date,state,count~2021-02-28,I,1          | line 2: expected a tick in 0..
            true  | tick,count~1,1                           | one column named 'state'
            false | tick,region,age,count~1,1001,<18,1       | no person has region = 1001 and age = <18
            false | tick,region,age,count~1,1000,0-17,1      | line 2: expected one of the bands [<18, 18-64, 65+]
            false | tick,region,age,count~1,1000,<18,1~1,1000,<18,2 | line 3: an earlier row has the same tick and stratum
            false | tick,region,count~1,1000,1               | one column named 'age'
            false | tick,region,age,sex,count~1,1000,<18,f,1 | the column 'sex' names an attribute
            """)
    void refusesInvalidTable(boolean isSeeds, String table, String expectedMessage) throws IOException {
        assertRefused(createScenario(isSeeds ? SEEDS : DOSES, table), expectedMessage);
    }

    @Test
    void refusesStrataWithoutTableOrAboveLimit() throws IOException {
        String rows = IntStream.rangeClosed(0, 1 << 14)
                .mapToObj(region -> "~1," + region + ",<18,1")
                .collect(Collectors.joining());

        assertRefused(createScenario(DOSES, "tick,region,age,count" + rows), "at most 16384 strata, found 16385");
        assertRefused(
                createScenario(SEEDS, "tick,region,age,count,state" + rows.replace("<18,1", "<18,1,I")),
                "found 1 and 16385");
        assertRefused(
                createScenario(DOSES.replace("_file = \"table.csv\"", " = 5"), ""),
                "'by' requires 'doses_per_day_file'");
    }

    @Test
    void changesOnlyLaterSeedsInFork() throws IOException {
        Graph graph = createGraph(300, List.of());
        Scenario parent = createScenario(SEEDS, IMPORTS).withOverrides(List.of("ticks=2"));
        String laterRow = "~2021-03-04,1140,I,9";
        List<Long> expected = ModelRun.runScenario(graph, createScenario(SEEDS, IMPORTS + laterRow))
                .listDigests();
        assertNotEquals(
                ModelRun.runScenario(graph, createScenario(SEEDS, IMPORTS)).listDigests(), expected);

        for (String table : List.of(IMPORTS + laterRow, "date,region,state,count~2021-03-05,1000,V,1" + laterRow)) {
            var models = OutputRecorder.loadLineage(graph, List.of(parent, createScenario(SEEDS, table)));
            assertEquals(expected, OutputRecorder.runSharded(graph, getGraphPath(0), models).digests);
        }
        assertRefused(
                createScenario(SEEDS, IMPORTS.replace("I,40", "I,41")).asForkOf(parent, 2),
                "line 3: a fork cannot add or change a seed of tick 2");
    }

    private void assertRefused(Scenario scenario, String expectedMessage) throws IOException {
        Graph graph = createGraph(100, List.of());
        String message = assertThrows(RuntimeException.class, () -> ModelRun.runScenario(graph, scenario))
                .toString();
        assertTrue(message.contains(expectedMessage), message);
    }

    private ModelRun runOnBothEngines(Graph graph, Scenario scenario) throws IOException {
        ModelRun run = ModelRun.runScenario(graph, scenario);
        var models = OutputRecorder.loadLineage(graph, List.of(scenario));
        assertEquals(run.listDigests(), OutputRecorder.runSharded(graph, getGraphPath(0), models).digests);
        return run;
    }

    private static long countInRegion(ModelRun run, String state, long region) {
        return LongStream.of(run.listIdsInState(state))
                .filter(id -> getRegion(id) == region)
                .count();
    }

    /** A key has the region and the index of the age band. */
    private static Map<String, Long> countByStratum(ModelRun run, String state) {
        return LongStream.of(run.listIdsInState(state))
                .mapToObj(id -> getRegion(id) + " " + ((id % 100 >= 18 ? 1 : 0) + (id % 100 >= 65 ? 1 : 0)))
                .collect(Collectors.groupingBy(key -> key, Collectors.counting()));
    }

    private Scenario createScenario(String keys, String table) throws IOException {
        Files.writeString(directory.resolve("table.csv"), table.replace('~', '\n'));
        return Scenario.parseToml("""
                ticks = 6
                [model]
                name = "epidemic"
                states = ["S", "I", "V"]
                start_date = 2021-03-01
                """ + keys, "scenario.toml", directory, List.of());
    }
}
