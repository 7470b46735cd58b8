package io.tickgraph.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.Graph;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.results.reference.LineageExecution;
import io.tickgraph.results.reference.ReferenceRun;
import io.tickgraph.scenario.OutputFormat;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks that a counter table has the rows of a group whose counters have been 0 so far, so that replicates can be averaged. */
class ZeroRowsTest {
    private static final int LAST_TICK = 13;
    private static final int FORK_TICK = 4;
    private static final String TABLE = "model.outputs.counts=[{name='counts', counters='new_I', by=%s}]";
    private static final String BY_REGION = TABLE.formatted("'region'");
    private static final Scenario SCENARIO = Scenario.parseToml("""
            ticks = 13
            [model]
            name = "epidemic"
            states = ["S", "I", "D"]
            transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.01 }]
            seeds = [{ tick = 8, state = "I", among = "S", count = 2 }]
            """);

    @TempDir
    Path directory;

    @BeforeEach
    void generateGraph() throws IOException {
        new GraphGenerator(GeneratorSpec.of(Profile.REGIONAL, 2000, 8, 1)).writeGraph(directory.resolve("graph"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"'region'", "['region', 'age']", "'region', period='week'"})
    void everySeedHasTheRowsOfAllPopulatedGroups(String grouping) throws IOException {
        String table = TABLE.formatted(grouping);
        // Everyone is in S in tick 0, so that table has always had all rows.
        List<String> expectedKeys = listKeys(writeRows(createScenario(table.replace("new_I", "S"))), grouping);
        assertTrue(expectedKeys.size() > 2, expectedKeys::toString);
        for (int seed = 1; seed <= 2; seed++) {
            assertEquals(expectedKeys, listKeys(writeRows(createScenario(table, "seed=" + seed)), grouping));
        }
    }

    @Test
    void hasRowsForABandThatNobodyIsInYet() throws IOException {
        List<String> rows = writeRows(createScenario(
                TABLE.formatted("{attribute='age', breaks=[140]}"), "model.demography={dead='D', mortality=0}"));
        assertEquals(List.of("0,<140,0", "0,140+,0"), rows.subList(0, 2));
        assertEquals(2 * (LAST_TICK + 1), rows.size());
    }

    @Test
    void storedRunKeepsItsRows() throws IOException {
        List<String> rows = writeRows(convertToFourthVersion(createScenario(BY_REGION)));
        assertTrue(rows.getFirst().startsWith("8,"), rows::toString);
    }

    @Test
    void forkHasAllRowsFromItsFirstTick() throws IOException {
        Scenario scenario = createScenario(BY_REGION);
        List<String> expectedRows = writeRows(scenario).stream()
                .filter(row -> Integer.parseInt(row.substring(0, row.indexOf(','))) > FORK_TICK)
                .toList();
        assertEquals(expectedRows, writeForkRows(SCENARIO, scenario));
        assertEquals(expectedRows, writeForkRows(convertToFourthVersion(scenario), scenario));
    }

    @Test
    void unchangedForkHasTheRowsOfItsParent() throws IOException {
        Scenario scenario =
                createScenario(TABLE.formatted("['region', 'age']"), "model.demography={dead='D', mortality=0}");
        assertEquals(writeRows(scenario), writeForkRows(scenario, scenario));
    }

    /** Removes the value of the counter from each row. */
    private static List<String> listKeys(List<String> rows, String grouping) {
        String counterPattern = grouping.contains("period") ? ",[0-9]+(?=,[0-9]+$)" : ",[0-9]+$";
        return rows.stream().map(row -> row.replaceFirst(counterPattern, "")).toList();
    }

    private static Scenario createScenario(String... overrides) {
        return SCENARIO.withOverrides(List.of(overrides));
    }

    private static Scenario convertToFourthVersion(Scenario scenario) {
        return Scenario.parseJson(scenario.toJson().replaceFirst("\"format_version\":[0-9]+", "\"format_version\":4"));
    }

    private List<String> writeRows(Scenario scenario) throws IOException {
        return writeLineageRows(Map.of(0, scenario));
    }

    private List<String> writeForkRows(Scenario parent, Scenario fork) throws IOException {
        return writeLineageRows(Map.of(0, parent, FORK_TICK + 1, fork.asForkOf(parent, FORK_TICK)));
    }

    private List<String> writeLineageRows(Map<Integer, Scenario> scenariosByFirstTick) throws IOException {
        Path outputDirectory = Files.createTempDirectory(directory, "results");
        var tables = new ResultLayout.Tables(ResultSelection.selectAll(List.of(OutputFormat.CSV)), LAST_TICK);
        try (Graph graph = Graph.open(directory.resolve("graph"));
                var execution = new LineageExecution(
                        Provenance.createForLineage(graph.getManifest(), new TreeMap<>(scenariosByFirstTick)), graph)) {
            ReferenceRun.writeResults(
                    execution,
                    new ResultLayout(0, LAST_TICK, List.of(tables), Map.of()),
                    RunDetails.describeLocalRun("", "", "", List.of()),
                    outputDirectory,
                    _ -> {});
        }
        return Files.readAllLines(outputDirectory.resolve("counts.csv")).stream()
                .skip(1)
                .toList();
    }
}
