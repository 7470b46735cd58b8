package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.server.api.ApiJson;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives each test its own directory and cluster. The directory of a failed test is kept, with logs and histories.
 *
 * <p>Fault tests use a run that is too long to finish, so a fault hits it on a machine of any speed. They then cancel
 * it and compare the ticks that it committed with the reference engine's.
 */
abstract class SystemTestBase {
    static final String UNREACHABLE_TICK_COUNT = "ticks=1000000";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    Cli cli;
    TestCluster cluster;
    boolean expectsHalt;

    private final Thread shutdownHook = new Thread(this::stopProcesses);
    private int pathCount;

    @BeforeEach
    final void createFixtures() throws IOException {
        cli = new Cli(directory.toRealPath());
        cluster = new TestCluster(cli, directory.resolve("cluster"));
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    @AfterEach
    final void stopProcessesAndCheckLogs() throws IOException {
        stopProcesses();
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        cluster.releasePortGuard();
        if (cluster.isCreated() && !expectsHalt) {
            for (String name : cluster.listProcesses()) {
                assertEquals(
                        List.of(),
                        cluster.readLog(name)
                                .lines()
                                .filter(line -> line.contains("Halting the process"))
                                .toList(),
                        name + " halted");
            }
        }
    }

    final Path createPath(String name) {
        return directory.resolve(pathCount++ + "-" + name);
    }

    final Path writeFile(String name, String content) throws IOException {
        return Files.writeString(createPath(name), content);
    }

    final Path generateGraph(int peopleCount, int shardCount, Object... options) throws Exception {
        Path graph = createPath("graph");
        cli.runCommand(
                "graph",
                "generate",
                "--people",
                peopleCount,
                "--shards",
                shardCount,
                "--seed",
                1,
                "--output",
                graph,
                List.of(options));
        return graph;
    }

    final Path importGraph(String edges, Object... options) throws Exception {
        Path graph = createPath("graph");
        cli.runCommand(
                "graph",
                "import",
                writeFile("edges.csv", "source,target\n" + edges),
                "--output",
                graph,
                List.of(options));
        return graph;
    }

    final Workload createWorkload(Path graph, String scenario) throws IOException {
        return new Workload(writeFile("scenario.toml", scenario), graph, List.of());
    }

    static Workload loadExample(String name, Path graph) {
        return new Workload(Cli.REPOSITORY.resolve("examples/" + name + ".toml"), graph, List.of());
    }

    /** In this model, any lost, repeated, early or late signal changes the digest. */
    final Workload createAuditWorkload(Path graph) throws IOException {
        return createWorkload(graph, UNREACHABLE_TICK_COUNT + """

                seed = 42
                [model]
                name = "signal-audit"
                period = 3
                stride = 50
                relay_permille = 25
                """);
    }

    final Workload createAuditWorkload() throws Exception {
        return createAuditWorkload(generateGraph(4000, 8));
    }

    /** Starts a cluster and a {@code signal-audit} run, and returns after its first commits. */
    final TestRun startAuditRun(int coordinatorCount, int machineCount, Object... clusterOptions) throws Exception {
        cluster.createCluster(coordinatorCount, machineCount, clusterOptions);
        TestRun run = submitRun(createAuditWorkload());
        run.waitForProgress();
        return run;
    }

    final Path extractFixture(Path archive) throws IOException {
        Path fixture = createPath("fixture");
        try (FileSystem zip = FileSystems.newFileSystem(archive)) {
            Directories.copyTree(zip.getPath("/fixture"), fixture);
        }
        return fixture;
    }

    /** Starts a cluster on the data directories in {@code archive}, and returns the directory of its content. */
    final Path startFixture(Path archive) throws Exception {
        List<String> processNames = List.of("coordinator-1", "worker-1");
        Path fixture = extractFixture(archive);
        cluster.createCluster(1, 1);
        cluster.destroyProcesses(processNames);
        cluster.setClusterId(Files.readString(fixture.resolve("cluster-id")));
        for (String name : processNames) {
            Directories.copyTree(fixture.resolve(name), cluster.getDataDirectory(name));
        }
        cluster.startProcesses(processNames);
        return fixture;
    }

    final TestRun submitRun(Workload workload) throws Exception {
        return observeRun(cluster.runCommand("run", workload.listArguments(), "--detach"), workload);
    }

    /** {@code workload} is what the reference engine must run to get the same results. */
    final TestRun observeRun(String printedRunId, Workload workload) throws Exception {
        long runId = Long.parseLong(printedRunId.strip());
        Path historyFile = createPath("history.jsonl");
        Cli.Invocation checker = cluster.startCommand("check", runId, "--history", historyFile);
        Polling.waitUntil(
                "the first status in " + historyFile,
                () -> Files.exists(historyFile) && Files.readString(historyFile).contains("committed_tick"));
        return new TestRun(cluster, runId, workload, checker, historyFile);
    }

    final Path runReference(Workload workload, Object... options) throws Exception {
        Path outputDirectory = createPath("reference");
        cli.runCommand("reference", workload.listArguments(), "--output", outputDirectory, List.of(options));
        return outputDirectory;
    }

    /** Requires further commits, then cancels the run and checks its history and results. */
    final Path assertRunContinues(TestRun run) throws Exception {
        run.waitForProgress();
        return cancelAndCheckRun(run);
    }

    final Path cancelAndCheckRun(TestRun run) throws Exception {
        int lastTick = cluster.getClient().cancelRun(run.id()).committedTick();
        return assertMatchesReference(run, run.workload().withOverrides("ticks=" + lastTick));
    }

    final void assertRunCompletes(TestRun run) throws Exception {
        cluster.runCommand("wait", run.id());
        assertMatchesReference(run, run.workload());
    }

    /** Checks the history and all result tables of a run that has ended, and returns the directory of the tables. */
    private Path assertMatchesReference(TestRun run, Workload workload) throws Exception {
        Path reference = runReference(workload);
        Path results = downloadResults(run);
        assertExpectedTables(workload, reference, results);
        assertValidHistory(run, reference);
        return results;
    }

    /** {@code reference} has the results of {@code workload} as a new run. */
    void assertExpectedTables(Workload workload, Path reference, Path results) throws Exception {
        assertSameTables(reference, results);
    }

    final void assertExportMatches(TestRun run, int tick) throws Exception {
        Path reference =
                runReference(run.workload().withOverrides("ticks=" + Math.max(1, tick)), "--export-tick", tick);
        Path exported = createPath("state.csv");
        cluster.runCommand("export", run.id(), "--tick", tick, "--output", exported);
        assertSameContent(reference.resolve("state-" + tick + ".csv"), exported);
    }

    static void assertSameTables(Path expectedDirectory, Path actualDirectory) throws IOException {
        assertTrue(Files.exists(expectedDirectory.resolve("ticks.csv")));
        for (Path expected : Directories.listTree(expectedDirectory)) {
            if (expected.toString().endsWith(".csv")) {
                assertSameContent(expected, actualDirectory.resolve(expectedDirectory.relativize(expected)));
            }
        }
    }

    static void assertMatches(String expectedPattern, String actual) {
        assertTrue(
                Pattern.compile(expectedPattern).matcher(actual).find(),
                () -> "Expected /" + expectedPattern + "/ in: " + actual);
    }

    private static void assertSameContent(Path expected, Path actual) throws IOException {
        assertEquals(
                -1,
                Files.mismatch(expected, actual),
                "Offset of the first difference between " + expected + " and " + actual);
    }

    final Path downloadResults(TestRun run) throws Exception {
        Path outputDirectory = createPath("results");
        cluster.runCommand("results", run.id(), "--output", outputDirectory);
        return outputDirectory;
    }

    private void assertValidHistory(TestRun run, Path reference) throws Exception {
        run.checker().waitForExit(0);
        JsonNode report = ApiJson.MAPPER.readTree(
                cli.runCommand("check", "--history", run.historyFile(), "--reference", reference, "--json"));
        assertEquals(
                run.getCommittedTick() + 1, report.path("compared_tick_count").asInt(), report::toString);
    }

    private void stopProcesses() {
        cli.close();
        try {
            cluster.stopCluster();
        } catch (Exception exception) {
            throw new IllegalStateException("Cannot stop the cluster in " + directory, exception);
        }
    }
}
