package io.tickgraph.cli.sweep;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.cli.run.TemporaryCluster;
import io.tickgraph.results.verify.DirectoryVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Sweeps that start from saved states, compared with the reference engine and with runs from tick 0. */
@Timeout(600)
class ContinuedSweepTest {
    private static final String STUDY = """
            scenario = "sirs.toml"
            replicates = 2
            keep_states = true
            grid."model.seeds.0.count" = [20, 40]
            fork = { counters = "R", threshold = 10 }
            [[scenarios]]
            name = "open"
            [[scenarios]]
            name = "closed"
            set."model.interventions" = [{ type = "closure", factor = 0.5 }]
            """;

    @TempDir
    static Path directory;

    @BeforeAll
    static void runStudy() throws Exception {
        new CommandRunner(directory)
                .assertSuccess("graph generate --people 2000 --profile regional --shards 3 --output graph");
        Files.writeString(directory.resolve("sirs.toml"), """
                seed = 7
                ticks = 10
                output_formats = ["csv"]
                [model]
                name = "epidemic"
                states = ["S", "I", "R"]
                transmissions = [{ from = "S", to = "I", contact = "I", probability = 0.02 }]
                transitions = [
                  { from = "I", to = "R", dwell = { distribution = "geometric", mean = 4 } },
                  { from = "R", to = "S", dwell = { distribution = "geometric", mean = 9 } },
                ]
                seeds = [{ state = "I", count = 30 }]
                outputs.transitions = true
                outputs.counts = [{ name = "weekly", by = "region", counters = ["new_I", "I"], period = "week" }]
                """);
        runSweep("study", STUDY);
        runSweep("waiting", "scenario = 'sirs.toml'\nfork = { counters = 'R', threshold = 5000 }");
    }

    @Test
    void continuationEqualsALongerSweep() throws IOException {
        runSweep("longer", "set.ticks = 19\n" + STUDY);
        runSweep("continued", "continue_from = 'study'\nadded_ticks = 9");

        for (String name : List.of("sweep.csv", "summary.csv", "sweep-weekly.csv", "sweep-rt.csv")) {
            assertEquals(readFile("longer/" + name), readFile("continued/" + name), name);
        }
        verifyRuns("study");
    }

    /** With {@code all}, the second execution saves and restores the unmerged shards in a child JVM. */
    @ParameterizedTest
    @CsvSource({"event, standby, 28", "per_tick, standby, 28", "event, all, 2", "per_tick, all, 2"})
    void resampledLineageEqualsTheReferenceEngine(String method, String verify, int forkCount) throws IOException {
        String prefix = method + "-" + verify + "-";
        runSweep(prefix + 0, """
                scenario = "sirs.toml"
                keep_states = true
                set = { "model.transmission_method" = "%s", verify = "%s" }
                """.formatted(method, verify));
        for (int index = 1; index <= forkCount; index++) {
            runSweep(prefix + index, """
                    continue_from = "%s"
                    added_ticks = 1
                    keep_states = true
                    members = %s
                    set."model.transmissions.0.probability" = 0.0%d
                    """.formatted(
                            prefix + (index - 1), index == forkCount ? "[0, 0]" : "[0]", 20 + index / 4));
        }

        List<Path> runs = listRuns(prefix + forkCount);
        assertNotEquals(
                Files.readString(runs.get(0).resolve("ticks.csv")),
                Files.readString(runs.get(1).resolve("ticks.csv")));
        assertEquals(
                forkCount <= 25,
                Files.readString(runs.getFirst().resolve("manifest.json")).contains("\"parent\""));
        verifyRuns(prefix + forkCount);
    }

    @Test
    void damagedAndMissingStatesChangeNoResult() throws IOException {
        String continuation = """
                set.ticks = 15
                members = [7, 7, 0, 3]
                samples = "samples.csv"
                replicates = 2
                scenarios = [{ name = "a" }, { name = "b", set."model.transitions.0.dwell.mean" = 2 }]
                """;
        Files.writeString(
                directory.resolve("samples.csv"), "model.transmissions.0.probability\n0.01\n0.02\n0.03\n0.04\n");
        runSweep("intact", "continue_from = 'study'\n" + continuation);
        PathUtils.copyDirectory(directory.resolve("study"), directory.resolve("damaged"));
        try (Stream<Path> files = Files.list(directory.resolve("damaged/states"))) {
            List<Path> states = files.sorted().toList();
            assertEquals(16, states.size());
            for (int index = 0; index < states.size(); index++) {
                byte[] content = Files.readAllBytes(states.get(index));
                content[content.length - 20] ^= 1;
                switch (index % 3) {
                    case 0 -> Files.delete(states.get(index));
                    case 1 -> Files.write(states.get(index), content);
                    default -> Files.write(states.get(index), new byte[0]);
                }
            }
        }
        runSweep("recomputed", "continue_from = 'damaged'\n" + continuation);

        for (String name : List.of("sweep.csv", "runs.csv", "summary.csv", "sweep-transitions.csv")) {
            assertEquals(readFile("intact/" + name), readFile("recomputed/" + name), name);
        }
        assertTrue(readFile("intact/runs.csv").startsWith("scenario,sample,member,model.transmissions.0.probability,"));
        assertFalse(Files.exists(directory.resolve("recomputed/runs/.states")));
        verifyRuns("intact");
    }

    @Test
    void clusterWritesTheSameFilesOrRefuses() throws Exception {
        runSweep("local", "continue_from = 'study'\nadded_ticks = 4\nmembers = [7, 7, 0]");
        var runner = new CommandRunner(directory);
        String options = ".toml --graph graph --cluster cluster --output ";

        try (var _ = TemporaryCluster.startCluster(directory, TemporaryCluster.SINGLE_WORKER)) {
            runner.assertSuccess("sweep local" + options + "remote");
            runner.assertFailure(2, "execute as tasks", "sweep local" + options + "separate --separate-runs");
            runner.assertFailure(2, "'keep_states' requires", "sweep study" + options + "kept");
        }

        runner.assertSameFiles(
                "local", "remote", "sweep.json", "sweep.csv", "runs.csv", "sweep-weekly.csv", "report.html");
    }

    @Test
    void repeatedCommandSavesMissingStates() throws IOException {
        runSweep("repeated", "scenario = 'sirs.toml'");
        assertFalse(Files.exists(directory.resolve("repeated/states")));

        runSweep("repeated", "scenario = 'sirs.toml'\nkeep_states = true");

        assertFalse(PathUtils.isEmptyDirectory(directory.resolve("repeated/states")));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            study   | members = [0]                                        | either 'added_ticks', or 'ticks'
            study   | set.ticks = 10                                       | expected a tick after 10
            study   | added_ticks = 1; members = [8]                       | 0..7
            study   | added_ticks = 1; members = []                        | at least one row number
            study   | added_ticks = 1; replicates = 3                      | each run keeps its replicate
            study   | added_ticks = 1; scenario = 'sirs.toml'              | continues with its own scenario
            study   | added_ticks = 1; scenarios = [{ name = 'a' }]        | has several already
            study   | added_ticks = 1; set.'model.seeds' = []              | which labels the runs
            study   | added_ticks = 1; set.'model.states.3' = 'X'          | must keep the states
            study   | added_ticks = 1; set.'model.outputs.counts.1' = { name = 'added', counters = 'new_I' } | must exist from tick 0
            waiting | added_ticks = 1                                      | ended before the threshold
            graph   | added_ticks = 1                                      | sweep.json is missing
            """)
    void refusesInvalidContinuation(String earlierName, String settings, String expectedMessage) {
        String text = "continue_from = '" + earlierName + "'\n" + settings.replace(';', '\n');

        String message = String.valueOf(assertThrows(InvalidInputException.class, () -> runSweep("refused", text))
                .getMessage());

        assertTrue(message.contains(expectedMessage), message);
    }

    @Test
    void refusesToReplaceTheEarlierSweep() {
        var refusal = assertThrows(
                InvalidInputException.class, () -> runSweep("study", "continue_from = 'study'\nadded_ticks = 1"));

        assertTrue(String.valueOf(refusal.getMessage()).contains("Choose another output directory"));
    }

    private static void runSweep(String name, String text) throws IOException {
        Path file = Files.writeString(directory.resolve(name + ".toml"), text);
        var _ = CommandLine.populateCommand(
                        new SweepCommand(),
                        file.toString(),
                        "--graph=" + directory.resolve("graph"),
                        "--output=" + directory.resolve(name),
                        "--parallel=2")
                .call();
    }

    private static void verifyRuns(String name) throws IOException {
        for (Path run : listRuns(name)) {
            DirectoryVerifier.Report report = DirectoryVerifier.verifyDirectory(
                    run, directory.resolve("graph"), directory, false, (_, _) -> {}, _ -> {});
            assertEquals(List.of(), report.differences());
            assertEquals(
                    List.of("rt.csv", "ticks.csv", "transitions.csv", "weekly.csv"),
                    report.comparedNames().stream().sorted().toList());
        }
    }

    private static List<Path> listRuns(String name) throws IOException {
        return readFile(name + "/runs.csv")
                .lines()
                .skip(1)
                .map(line -> directory.resolve(name).resolve(line.substring(line.lastIndexOf(',') + 1)))
                .toList();
    }

    private static String readFile(String name) throws IOException {
        return Files.readString(directory.resolve(name));
    }
}
