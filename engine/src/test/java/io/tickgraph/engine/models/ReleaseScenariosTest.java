package io.tickgraph.engine.models;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.engine.models.RunHashes.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.aggregator.ArgumentsAccessor;
import org.junit.jupiter.params.provider.CsvFileSource;

/**
 * Compares the sharded engine and the {@code epidemic} model with release 0.2.0, on stored random scenarios with forks.
 * Some also continue from a stored snapshot. That release computed the hashes. Never regenerate them; delete a row only if its scenario uses a corrected rule.
 */
final class ReleaseScenariosTest {
    private static final String RESOURCE_DIRECTORY = "/release-0.2.0/";

    /** Each scenario is executed as a stored run, and those with an id that is a multiple of this also as a new run. */
    private static final int NEW_RUN_INTERVAL = 3;

    /** A new run of these does not count the tests, doses or isolations of people who die in the same tick. */
    private static final Map<Integer, String> CORRECTED_COUNTER_HASHES_BY_ID = Map.of(
            39,
            "c6eadb2ae4aa1a39",
            54,
            "21b10ab266b68b78",
            66,
            "75aa37c765e50894",
            69,
            "59e4c01b78ea21ba",
            108,
            "2f146c07bfe5e437");

    private static final Map<Integer, String> NEW_RUN_REFUSALS_BY_ID =
            Map.of(204, "'repeat = true'", 1002, "cannot add the contact states");

    private static List<PinnedScenario> scenarios = List.of();
    private static List<StoredSnapshot> snapshots = List.of();

    @BeforeAll
    static void readScenarios() throws IOException {
        scenarios = readResource("scenarios.json.gz", PinnedScenario[].class);
        snapshots = readResource("snapshots.json.gz", StoredSnapshot[].class);
    }

    private static <T> List<T> readResource(String name, Class<T[]> type) throws IOException {
        try (InputStream input = new GZIPInputStream(
                Objects.requireNonNull(ReleaseScenariosTest.class.getResourceAsStream(RESOURCE_DIRECTORY + name)))) {
            return List.of(new ObjectMapper().readValue(input, type));
        }
    }

    /** A row has the id of a scenario, and then a hash for each {@link Kind}. The further ones are of that release's encodings. */
    @Execution(ExecutionMode.CONCURRENT)
    @ParameterizedTest(name = "id={0}")
    @CsvFileSource(resources = RESOURCE_DIRECTORY + "hashes.csv", numLinesToSkip = 1)
    void reproducesRelease(ArgumentsAccessor row, @TempDir Path directory) throws IOException {

        PinnedScenario scenario = scenarios.stream()
                .filter(candidate -> Objects.equals(candidate.id(), row.getInteger(0)))
                .findFirst()
                .orElseThrow();
        scenario.graph().writeGraph(directory);
        assertHashes(row, scenario, scenario.computeHashes(scenario.parseAsStoredRuns(), directory), Kind.values());
        for (StoredSnapshot snapshot : snapshots) {
            if (snapshot.id() == scenario.id()) {
                assertHashes(
                        row,
                        scenario,
                        scenario.computeHashes(scenario.parseAsStoredRuns(), directory, snapshot),
                        Kind.values());
            }
        }
        // A new run may have further validations, which change its globals.
        String expectedRefusal = NEW_RUN_REFUSALS_BY_ID.get(scenario.id());
        if (expectedRefusal != null) {
            var error = assertThrows(
                    InvalidInputException.class, () -> scenario.computeHashes(scenario.parseAsNewRuns(), directory));
            assertTrue(error.toString().contains(expectedRefusal), error.toString());
        } else if (scenario.id() % NEW_RUN_INTERVAL == 0) {
            RunHashes hashes = scenario.computeHashes(scenario.parseAsNewRuns(), directory);
            assertHashes(row, scenario, hashes, Kind.DIGESTS, Kind.TABLES);
            String correctedHash = CORRECTED_COUNTER_HASHES_BY_ID.get(scenario.id());
            if (correctedHash == null) {
                assertHashes(row, scenario, hashes, Kind.COUNTERS);
            } else {
                assertEquals(correctedHash, hashes.formatHash(Kind.COUNTERS));
            }
        }
    }

    private static void assertHashes(ArgumentsAccessor row, PinnedScenario scenario, RunHashes hashes, Kind... kinds) {
        List<Kind> changedKinds = Stream.of(kinds)
                .filter(kind -> !hashes.formatHash(kind)
                        .equals(row.getString(1 + List.of(Kind.values()).indexOf(kind))))
                .toList();
        assertTrue(
                changedKinds.isEmpty(),
                () -> changedKinds + " of scenario id=" + scenario.id() + " differ from release 0.2.0 on "
                        + scenario.graph() + "\n" + String.join("# Fork\n", scenario.lineage()));
    }
}
