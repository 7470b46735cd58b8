package io.tickgraph.results.verify;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.ShardMerger;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.results.Provenance;
import io.tickgraph.results.ResultDirectory;
import io.tickgraph.results.ResultLayout;
import io.tickgraph.results.ResultSelection;
import io.tickgraph.results.RunDetails;
import io.tickgraph.results.reference.LineageExecution;
import io.tickgraph.results.reference.ReferenceRun;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryVerifierTest {
    private static final RunDetails DETAILS = RunDetails.describeLocalRun("baseline", "ann", "sir", List.of());
    private static final String SCENARIO = """
            seed = 3
            ticks = 20

            [model]
            name = "epidemic"
            states = ["S", "I", "R"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.015 }]
            transitions = [{ from = "I", to = "R", dwell = { distribution = "uniform", min = 4, max = 8 } }]
            seeds = [{ state = "I", count = 20 }]
            schedules = [{ series_file = "mobility.csv" }]
            outputs = { transitions = true, counts = [{ by = ["region"] }] }
            """;

    @TempDir
    Path directory;

    private final List<String> messages = new ArrayList<>();
    private Path results;
    private Scenario scenario;

    @BeforeEach
    void writeResults() throws IOException {
        results = directory.resolve("results");
        generateGraph("graph", 1);
        Path series = Files.writeString(directory.resolve("mobility.csv"), "tick,factor\n5,0.8\n");
        scenario = Scenario.parseToml(SCENARIO, "sir.toml", directory, List.of());
        Files.delete(series);
        try (Graph graph = Graph.open(directory.resolve("graph"))) {
            ReferenceRun.writeResults(scenario, graph, Set.of(7), DETAILS, results, _ -> {});
            ShardMerger.writeMergedGraph(graph, directory.resolve("merged"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"graph", "merged"})
    void confirmsEveryTableWithAnySharding(String graphName) throws IOException {
        Files.writeString(results.resolve("observed.csv"), "tick,cases\n");

        List<String> expectedNames = List.of(
                "counts_by_region.csv",
                "counts_by_region.parquet",
                "rt.csv",
                "rt.parquet",
                "state-7.csv",
                "ticks.csv",
                "transitions.csv",
                "transitions.parquet");
        assertEquals(new DirectoryVerifier.Report(List.of(), expectedNames, 0, 20), verifyResults(graphName));
        assertContains("observed.csv is not a result file", messages);
        assertEquals(List.of(), ResultDirectory.listFileNames(directory.resolve("temporary")));
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 12})
    void reportsWhereTheTablesOfAnUnfinishedRunEnd(int lastOutputTick) throws IOException {
        var tables = new ResultLayout.Tables(ResultSelection.selectAll(scenario.getOutputFormats()), lastOutputTick);
        try (Graph graph = Graph.open(directory.resolve("graph"));
                var execution = new LineageExecution(new Provenance(graph.getManifest(), scenario), graph)) {
            ReferenceRun.writeResults(
                    execution, new ResultLayout(0, 15, List.of(tables), Map.of()), DETAILS, results, _ -> {});
        }

        assertEquals(List.of(), verifyResults("graph").differences());
        assertContains("The table transitions ends at tick " + lastOutputTick, messages);
    }

    @Test
    void namesEachFileWithAnAppendedByte() throws IOException {
        List<String> names = ResultDirectory.listFileNames(results);
        assertEquals(10, names.size());
        for (String name : names) {
            byte[] content = Files.readAllBytes(results.resolve(name));
            Files.writeString(results.resolve(name), "\n", StandardOpenOption.APPEND);
            assertDifference(results.resolve(name) + " ");
            Files.write(results.resolve(name), content);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ticks.csv", "rt.parquet", "run.json", "state-7.csv"})
    void namesMissingFile(String name) throws IOException {
        Files.delete(results.resolve(name));
        assertEquals(
                List.of(results.resolve(name) + " is missing"),
                verifyResults("graph").differences());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ticks.csv            | (?m)^(9,\\w+),\\d+ | $1,1    | first differs at tick 9, row 10: column S is "1"
            ticks.csv            | (?m)^20,.*\\n      | ''      | first differs at tick 20, row 21: the file ends
            ticks.csv            | ,S,I,             | ,I,S,   | differs in its header
            ticks.csv            | (?m)^9,           | "9",    | has the expected values, but other bytes
            transitions.csv      | (?m)^6,.*\\n7,     | 7,      | first differs at tick 6,
            transitions.csv      | (?m)^(6,.*\\n)7,   | $1$1\\7, | first differs at tick 6,
            counts_by_region.csv | (?m)^20,1,.*\\n    | $0$0    | first differs at tick 20, row 43: expected the end
            rt.csv               | (?m)^4,.*         | $0,1    | first differs at tick 4, row 5: found 5 fields
            state-7.csv          | (?m)^12,\\w        | 12,X    | first differs at row 13: column state is "X"
            """)
    void locatesAlterationWithMatchingHash(String name, String pattern, String replacement, String expectedText)
            throws IOException {
        String originalHash = computeHash(name);
        replaceText(name, pattern, replacement);
        replaceHash(name, originalHash);
        assertDifference(name + " " + expectedText);
    }

    @ParameterizedTest
    @ValueSource(strings = {"exit_state || ' '", "NULL"})
    void locatesAlterationOfParquetValue(String expression) throws Exception {
        String originalHash = computeHash("transitions.parquet");
        Path file = results.resolve("transitions.parquet");
        try (var connection = DriverManager.getConnection("jdbc:duckdb:");
                var statement = connection.createStatement()) {
            statement.execute("CREATE TABLE rows AS FROM '" + file + "'");
            statement.execute("UPDATE rows SET exit_state = " + expression + " WHERE tick = 11");
            statement.execute("COPY rows TO '" + file + "'");
        }
        replaceHash("transitions.parquet", originalHash);
        assertDifference("transitions.parquet first differs at tick 11,");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "seed" : 3                     | "seed" : 4              | seed is '4', but the scenario has 3
            (?s)"seed" : 3(.*)"seed" : 3   | "seed" : 4$1"seed" : 4  | ticks.csv first differs at tick 0,
            0\\.015                         | 0.016                   | model_hash is
            "final_digest" : "             | $0f                     | in final_digest
            "final_tick" : 20              | "final_tick" : 19       | ticks.csv first differs at tick 20,
            "final_tick" : 20              | "final_tick" : 21       | final_tick is 21
            "DOUBLE"                       | "BIGINT"                | in the columns of rt.csv
            "rt.csv"                       | "../graph/graph.json"   | graph.json is missing
            --seed=1                       | --seed=2                | manifest.json was altered
            """)
    void reportsAlteredManifest(String pattern, String replacement, String expectedText) throws IOException {
        replaceText("manifest.json", pattern, replacement);
        assertDifference(expectedText);
    }

    @Test
    void reportsAlteredOwnerAndStateOfTickAfterTheRun() throws IOException {
        replaceText("run.json", "\"ann\"", "\"bob\"");
        Files.copy(results.resolve("state-7.csv"), results.resolve("state-21.csv"));
        assertDifference("run.json was altered");
        assertContains("state-21.csv is not a result of the run", messages);
    }

    @Test
    void refusesAnotherGraphAndTellsHowToCreateTheRightOne() throws IOException {
        generateGraph("graph", 2);
        assertRefused("is not the run's graph");
        assertRefused("tickgraph graph generate --people=1000 ");
    }

    @Test
    void refusesUnreadableManifest() throws IOException {
        replaceText("manifest.json", "\"format_version\" : 2", "\"format_version\" : 99");
        assertRefused("format_version is 99");
        replaceText("manifest.json", "\\{", "");
        assertRefused("manifest.json is damaged");
        Files.delete(results.resolve("manifest.json"));
        assertRefused("manifest.json is missing");
    }

    private void generateGraph(String name, long seed) throws IOException {
        new GraphGenerator(GeneratorSpec.of(Profile.REGIONAL, 1000, 2, seed)).writeGraph(directory.resolve(name));
    }

    private DirectoryVerifier.Report verifyResults(String graphName) throws IOException {
        return DirectoryVerifier.verifyDirectory(
                results,
                directory.resolve(graphName),
                directory.resolve("temporary"),
                false,
                (_, _) -> {},
                messages::add);
    }

    private void replaceText(String name, String pattern, String replacement) throws IOException {
        String original = Files.readString(results.resolve(name));
        String altered = original.replaceFirst(pattern, replacement);
        assertNotEquals(original, altered, pattern);
        Files.writeString(results.resolve(name), altered);
    }

    private void replaceHash(String name, String originalHash) throws IOException {
        Path manifest = results.resolve("manifest.json");
        Files.writeString(manifest, Files.readString(manifest).replace(originalHash, computeHash(name)));
    }

    private String computeHash(String name) throws IOException {
        return DigestUtils.sha256Hex(Files.readAllBytes(results.resolve(name)));
    }

    private void assertDifference(String expectedText) throws IOException {
        assertContains(expectedText, verifyResults("graph").differences());
    }

    private void assertRefused(String expectedText) {
        var exception = assertThrows(InvalidInputException.class, () -> verifyResults("graph"));
        assertContains(expectedText, List.of(String.valueOf(exception.getMessage())));
    }

    private static void assertContains(String expectedText, List<String> lines) {
        assertTrue(lines.stream().anyMatch(line -> line.contains(expectedText)), expectedText + " is not in " + lines);
    }
}
