package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.EventStatus;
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

        assertReplaysStoredLog(fork, FORK_TICK + 1, storedTick);
        assertNoRecomputation(fixture);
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
            assertReplaysStoredLog(run, 1, stored.tick());
        }
        assertNoRecomputation(fixture);
    }

    /** Requires that each shard restored a checkpoint after {@code minTick} and replayed stored log records. */
    private static void assertReplaysStoredLog(TestRun run, int minTick, int storedTick) throws IOException {
        assertEquals(List.of(), run.getEvents("corruption"));
        assertEquals(
                run.getStatus().shardCount(),
                run.getEvents("replay").stream()
                        .filter(event -> event.fromTick() > minTick && event.fromTick() <= storedTick)
                        .map(EventStatus::shard)
                        .distinct()
                        .count(),
                "Shards of run " + run.id() + " that replayed the stored log");
    }

    /** Unreadable files would be recomputed with the same results, by an internal run that takes a run id. */
    private void assertNoRecomputation(Path fixture) throws Exception {
        long lastRunId = cluster.getClient().listRuns().stream()
                .mapToLong(RunStatus::runId)
                .max()
                .orElseThrow();
        assertEquals(lastRunId + 1, submitRun(getBaseWorkload(fixture)).id());
    }

    private static Workload getBaseWorkload(Path fixture) {
        return new Workload(fixture.resolve("scenario.toml"), fixture.resolve("graph"), List.of());
    }
}
