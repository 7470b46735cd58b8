package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Opens the runs that release 0.1.0 stored in {@code system-tests/create-corrected-rules-fixture}. */
class CorrectedRulesTest extends SystemTestBase {
    private static final Path FIXTURE_DIRECTORY = Cli.REPOSITORY.resolve("system-tests/fixtures");
    private static final Path ARCHIVE = FIXTURE_DIRECTORY.resolve("corrected-rules-0.1.0.zip");

    @Test
    void keepsResultsOfAffectedRunsWithoutExecutingThem() throws Exception {
        Path fixture = startFixture(ARCHIVE);
        RunStatus unfinished = Polling.waitUntil(
                "the end of run 6", () -> cluster.getClient().getRun(6), run -> run.state() == RunState.FAILED);
        assertMatches("tracing along closed edges.*To upgrade", unfinished.reason());

        Path state = createPath("state.csv");
        assertRefused(1, "repeated doses", "export", 2, "--tick", 10, "--output", state);
        assertRefused(2, "repeated doses", "fork", 2, "--tick", 20, "--set", "ticks=30");
        assertRefused(2, "'fraction' seeds", "verify", 3, "--graph", fixture.resolve("graph"));
        assertRefused(2, "a seed that a fork adds", "fork", 4, "--tick", 30);
        assertRefused(2, "a seed that a fork adds", "verify", 4, "--graph", fixture.resolve("graph"));
        assertRefused(2, "repeated doses", "verify", 2, "--graph", fixture.resolve("graph"));

        cluster.runCommand("export", 2, "--tick", 20, "--output", state);
        assertEquals(-1, Files.mismatch(fixture.resolve("state-20.csv"), state));
        for (int runId : List.of(2, 3, 4, 6)) {
            Path results = createPath("results");
            cluster.runCommand("results", runId, "--output", results);
            assertSameTables(fixture.resolve("results-" + runId), results);
            assertRefused(2, "(?s)Each file has the SHA-256", "verify", results, "--graph", fixture.resolve("graph"));
        }
    }

    @Test
    void continuesAndForksUnaffectedRuns() throws Exception {
        Path graph = startFixture(ARCHIVE).resolve("graph");
        var workload = Workload.ofStoredRun(FIXTURE_DIRECTORY.resolve("interventions.toml"), graph);
        cluster.runCommand("resume", 5);
        assertRunContinues(observeRun("5", workload.withOverrides(UNREACHABLE_TICK_COUNT)));

        String seed = "model.seeds.3={state='I', among='S', count=40}";
        String forkId = cluster.runCommand("fork", 1, "--tick", 12, "--set", seed);
        assertRunCompletes(observeRun(forkId, workload.withOverrides(seed, "model.seeds.3.tick=13")));
    }

    private void assertRefused(int expectedStatus, String expectedRule, Object... arguments) throws Exception {
        assertMatches(
                expectedRule + ".*To upgrade",
                cluster.startCommand(arguments).waitForExit(expectedStatus).stderr());
    }
}
