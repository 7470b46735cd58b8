package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.cli.client.ClusterClient;
import io.tickgraph.protocol.state.RunLabels;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the data directories that each release wrote. A fixture has a graph, a commit log with a snapshot, a completed
 * run, and a fork that was killed with checkpoints, log records and output parts. It has no credentials. Since
 * 0.2.0, it also has a list of {@link StoredRun}s.
 */
class CompatibilityTest extends SystemTestBase {
    static final Path FIXTURE_DIRECTORY = Cli.REPOSITORY.resolve("system-tests/fixtures");
    static final int FORK_TICK = 20;

    static List<Path> listFixtures() throws IOException {
        return Directories.listFiles(FIXTURE_DIRECTORY, "cluster-");
    }

    static List<Path> listFixturesWithRunList() throws IOException {
        return listFixtures().stream()
                .filter(archive -> !archive.endsWith("cluster-0.1.0.zip"))
                .toList();
    }

    @ParameterizedTest
    @MethodSource("listFixtures")
    void resumesStoredRun(Path archive) throws Exception {
        Path fixture = startFixture(archive);
        Workload workload = getBaseWorkload(fixture);
        TestRun fork = observeRun("2", workload.withOverrides(UNREACHABLE_TICK_COUNT));
        int storedTick = Integer.parseInt(Files.readString(fixture.resolve("committed-tick")));

        assertTrue(fork.getCommittedTick() >= storedTick);
        assertRunContinues(fork);
        TestRun parent = observeRun("1", workload);
        assertRunCompletes(parent);
        assertExportMatches(parent, FORK_TICK);

        assertReplacesStoredReplicas(fork);
    }

    @ParameterizedTest
    @MethodSource("listFixturesWithRunList")
    void keepsResultsOfFinishedRuns(Path archive) throws Exception {
        Path fixture = startFixture(archive);
        cluster.getClient().cancelRun(2);
        for (StoredRun run : StoredRun.readList(fixture)) {
            if (run.kind() == StoredRun.Kind.PAUSED) {
                continue;
            }
            Path results = createPath("results");
            cluster.runCommand("results", run.id(), "--output", results);
            cluster.runCommand("export", run.id(), "--tick", run.tick(), "--output", results.resolve("state.csv"));
            assertSameTables(run.getResultDirectory(fixture), results);
            if (run.kind() == StoredRun.Kind.COMPLETED) {
                cluster.runCommand("verify", run.id(), "--graph", fixture.resolve(run.graph()));
                cli.runCommand("verify", results, "--graph", fixture.resolve(run.graph()), "--execute-jar");
                assertForkContinuesSnapshot(run);
            }
        }
        List<RunStatus> runs = cluster.getClient().listRuns();
        assertTrue(runs.size() > FixtureCreationTest.PAGE_RUN_COUNT);
        assertEquals(List.of(), runs.stream().filter(RunStatus::hasSuspectTicks).toList());
    }

    @ParameterizedTest
    @MethodSource("listFixturesWithRunList")
    void resumesPausedRuns(Path archive) throws Exception {
        Path fixture = startFixture(archive);
        cluster.getClient().cancelRun(2);
        for (StoredRun stored : StoredRun.readList(fixture)) {
            if (stored.kind() != StoredRun.Kind.PAUSED) {
                continue;
            }
            TestRun run = observeRun(Long.toString(stored.id()), stored.getWorkload(fixture));
            assertEquals(RunState.PAUSED, run.getStatus().state());
            assertTrue(run.getCommittedTick() >= stored.tick());
            cluster.runCommand("resume", run.id());
            assertRunContinues(run);
            assertReplacesStoredReplicas(run);
        }
    }

    /** The counter tables of a stored run have no rows of zeros, so {@code verify} computes them from its stored scenario. */
    @Override
    void assertExpectedTables(Workload workload, Path reference, Path results) throws Exception {
        assertEquals(-1, Files.mismatch(reference.resolve("ticks.csv"), results.resolve("ticks.csv")));
        String report = cli.runCommand("verify", results, "--graph", workload.graph(), "--execute-jar");
        for (Path table : Directories.listFiles(reference, "")) {
            String name = String.valueOf(table.getFileName());
            assertTrue(!name.endsWith(".csv") || report.contains(name), () -> name + " is missing in: " + report);
        }
    }

    /** An unchanged fork starts from the snapshot that the earlier release stored, and so decodes its state and batches. */
    private void assertForkContinuesSnapshot(StoredRun parent) throws Exception {
        ClusterClient client = cluster.getClient();
        int finalTick = client.getRun(parent.id()).finalTick();
        if (parent.tick() < finalTick) {
            long forkId = client.forkRun(
                            "fork of " + parent.id(), parent.id(), parent.tick(), List.of(), RunLabels.NONE)
                    .runId();
            RunStatus fork = Polling.waitUntil(
                    "the end of the fork",
                    () -> client.getRun(forkId),
                    run -> run.state().isTerminal());
            assertEquals(RunState.COMPLETED, fork.state(), fork.reason());
            assertEquals(
                    client.getTicks(parent.id(), finalTick, finalTick)
                            .getFirst()
                            .digest(),
                    client.getTicks(forkId, finalTick, finalTick).getFirst().digest());
        }
    }

    /** The logs and checkpoints of the earlier release are deleted without being read, so they count as no damage. */
    private static void assertReplacesStoredReplicas(TestRun run) throws IOException {
        assertEquals(List.of(), run.getEvents("corruption"));
        assertEquals(List.of(), run.getEvents("divergence"));
        assertTrue(
                run.getEvents("pause").stream().anyMatch(event -> event.detail().startsWith("An upgrade")),
                "Run " + run.id() + " has no event of its recomputation");
    }

    private static Workload getBaseWorkload(Path fixture) throws IOException {
        return Workload.ofStoredRun(fixture.resolve("scenario.toml"), fixture.resolve("graph"));
    }
}
