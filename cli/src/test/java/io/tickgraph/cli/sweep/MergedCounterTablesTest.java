package io.tickgraph.cli.sweep;

import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.run.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that the runs in a sweep's counter table have equal ticks and groups, so that a plain mean over them is unbiased. */
@Timeout(300)
class MergedCounterTablesTest {
    private static final int REPLICATE_COUNT = 4;
    private static final String COMMAND = "sweep sweep.toml --graph graph --output ";
    private static final String REPLICATES = "replicates = " + REPLICATE_COUNT + "\n";

    /** Everyone is 30 in tick 0, so the group of the age 31 forms later, in a tick that depends on the seed. */
    private static final String SCENARIO = """
            ticks = 60
            [model]
            name = "epidemic"
            start_date = 2024-01-01
            states = ["S", "I", "D"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.05 }]
            seeds = [{ state = "I", count = 2 }]
            demography = { dead = "D", mortality = 0 }
            """;

    @TempDir
    Path directory;

    private CommandRunner runner;

    @BeforeEach
    void createInputs() throws Exception {
        runner = new CommandRunner(directory);
        Files.writeString(
                directory.resolve("edges.csv"),
                IntStream.range(0, 40)
                        .mapToObj(id -> id + "," + (id + 1) % 40 + "\n")
                        .collect(Collectors.joining("", "source,target\n", "")));
        // One label needs quotes and the escape of a formula. It has no comma, so that the test can split rows.
        Files.writeString(
                directory.resolve("people.csv"),
                IntStream.range(0, 40)
                        .mapToObj(id -> id + ",30,"
                                + List.of("north", "=south#", "\"\"").get(id % 3) + "\n")
                        .collect(Collectors.joining("", "id,age,region\n", "")));
        runner.assertSuccess("graph import edges.csv --people people.csv --output graph");
        Files.writeString(directory.resolve("scenario.toml"), SCENARIO);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", period = 'week'"})
    void completesIntegerGroupsThatFormLater(String period) throws Exception {
        writeSweep(REPLICATES + defineTable("['region', 'age']" + period));
        runner.assertSuccess(COMMAND + "study");
        assertCompleted();
    }

    @Test
    void completesMoreThan256LabelCombinations() throws Exception {
        String breaks = IntStream.rangeClosed(1, 300).boxed().toList().toString();
        writeSweep(REPLICATES + defineTable("['region', { attribute = 'age', breaks = " + breaks + " }]"));
        runner.assertSuccess(COMMAND + "study");
        assertCompleted();
    }

    @Test
    void mergesCounterTablesThatRunsStoreOnlyAsParquet() throws Exception {
        String sweep = REPLICATES + defineTable("['region', 'age']");
        writeSweep(sweep + "set.output_formats = ['csv']");
        runner.assertSuccess(COMMAND + "csv");
        writeSweep(sweep + "set.output_formats = ['parquet']");
        runner.assertSuccess(COMMAND + "parquet");
        runner.assertSameFiles("csv", "parquet", "sweep-counts.csv");
    }

    @Test
    void addsNoRowsBeforeTheForkThatAddsTheTable() throws Exception {
        writeSweep(REPLICATES + "fork = { tick = 9 }\n[[scenarios]]\nname = 'added'\n"
                + defineEventTable("['region', 'age'], period = 'week'"));
        runner.assertSuccess(COMMAND + "study");
        assertCompleted();
        assertEquals("13", readRows("study/sweep-counts.csv").getFirst().get(3));
    }

    @Test
    void refusesTableThatAForkAtAThresholdAdds() throws Exception {
        writeSweep(REPLICATES + "fork = { counters = 'I', threshold = 4 }\n[[scenarios]]\nname = 'added'\n"
                + defineEventTable("'region'"));
        runner.assertFailure(2, "adds the counter table 'counts'", COMMAND + "study");
    }

    @Test
    void omitsTableThatAForkRemovesAlsoForRunsBelowTheThreshold() throws Exception {
        writeSweep(REPLICATES + defineTable("'region'") + """
                fork = { counters = "I", threshold = 1000 }
                scenarios = [{ name = "kept" }, { name = "removed", set = { "model.outputs.counts" = [] } }]
                """);
        runner.assertSuccess(COMMAND + "study");
        assertEquals(
                List.of("kept"),
                readRows("study/sweep-counts.csv").stream()
                        .map(List::getFirst)
                        .distinct()
                        .toList());
    }

    /** Expected to fail: see journal/bugs/count-tables-omit-zero-rows.md. */
    @Test
    void filesOfSingleRunsHaveEqualGroups() throws Exception {
        writeSweep(REPLICATES + defineTable("['region', 'age']"));
        runner.assertSuccess(COMMAND + "study");
        long distinctKeyListCount = readRunTables().stream()
                .map(MergedCounterTablesTest::removeCounters)
                .distinct()
                .count();
        expectFailure(AssertionError.class, "keys differ", () -> assertEquals(1, distinctKeyListCount, "keys differ"));
    }

    /** Asserts that all runs have equal rows but for the counters, and that only rows of zeros were added. */
    private void assertCompleted() throws IOException {
        List<List<String>> mergedRows = readRows("study/sweep-counts.csv");
        List<List<List<String>>> runTables = readRunTables();
        var keysByRun = new ArrayList<List<List<String>>>();
        var addedRows = new ArrayList<List<String>>();
        for (int replicate = 0; replicate < REPLICATE_COUNT; replicate++) {
            String replicateField = Integer.toString(replicate);
            List<List<String>> rows = mergedRows.stream()
                    .filter(row -> row.get(1).equals(replicateField))
                    .map(row -> row.subList(3, row.size()))
                    .toList();
            List<List<String>> runRows = runTables.get(replicate);
            assertEquals(runRows, rows.stream().filter(runRows::contains).toList());
            rows.stream().filter(row -> !runRows.contains(row)).forEach(addedRows::add);
            keysByRun.add(removeCounters(rows));
        }
        assertEquals(1, keysByRun.stream().distinct().count(), "distinct lists of ticks and groups");
        assertEquals(keysByRun.getFirst().stream().distinct().toList(), keysByRun.getFirst());
        assertFalse(addedRows.isEmpty());
        assertTrue(addedRows.stream().allMatch(row -> row.subList(3, 5).equals(List.of("0", "0"))));
    }

    /** A run's row has the tick, two group columns, two counters, possibly {@code tick_count}, and the date. */
    private static List<List<String>> removeCounters(List<List<String>> rows) {
        return rows.stream()
                .map(row -> {
                    List<String> keys = new ArrayList<>(row);
                    keys.subList(3, 5).clear();
                    return keys;
                })
                .toList();
    }

    private static String defineTable(String grouping) {
        return "set.'model.outputs.counts' = [{ name = 'counts', counters = ['I', 'new_I'], by = " + grouping + " }]\n";
    }

    /** A fork cannot add a table with a gauge. */
    private static String defineEventTable(String grouping) {
        return defineTable(grouping).replace("'I'", "'new_D'");
    }

    private void writeSweep(String content) throws IOException {
        Files.writeString(directory.resolve("sweep.toml"), "scenario = 'scenario.toml'\n" + content);
    }

    private List<List<List<String>>> readRunTables() throws IOException {
        var tables = new ArrayList<List<List<String>>>();
        for (List<String> run : readRows("study/runs.csv")) {
            tables.add(readRows("study/" + run.getLast() + "/counts.csv"));
        }
        return tables;
    }

    private List<List<String>> readRows(String fileName) throws IOException {
        return Files.readAllLines(directory.resolve(fileName)).stream()
                .skip(1)
                .map(line -> List.of(line.split(",", -1)))
                .toList();
    }
}
