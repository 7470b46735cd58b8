package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The stored results of a jar's run do not depend on what the jar does in this release. */
class StoredJarTest extends SystemTestBase {
    /** Written by {@code system-tests/create-jar-fixture}. */
    private static final Path ARCHIVE = CompatibilityTest.FIXTURE_DIRECTORY.resolve("jars-0.1.0.zip");

    private static final int PORTABLE_RUN_ID = 1;
    private static final int CLOCK_RUN_ID = 2;
    private static final int TIME_ZONE_RUN_ID = 3;
    private static final int PAUSED_TIME_ZONE_RUN_ID = 4;

    @Test
    void keepsResultsOfJarsThatNoLongerReproduceThem() throws Exception {
        Path fixture = startFixture(ARCHIVE);
        var portable = new Workload(fixture.resolve("scenario.toml"), fixture.resolve("graph"), List.of());
        assertExportMatches(observeRun(Integer.toString(PORTABLE_RUN_ID), portable), 10);
        assertExportFails(CLOCK_RUN_ID, "System.nanoTime");
        assertExportFails(TIME_ZONE_RUN_ID, "0\\.1\\.0.*To upgrade");
        cluster.getClient().setPaused(PAUSED_TIME_ZONE_RUN_ID, false);
        RunStatus resumed = Polling.waitUntil(
                "the failure of the resumed run",
                () -> cluster.getClient().getRun(PAUSED_TIME_ZONE_RUN_ID),
                run -> run.state() == RunState.FAILED);
        assertMatches("0\\.1\\.0.*To upgrade", resumed.reason());

        for (int runId : List.of(CLOCK_RUN_ID, TIME_ZONE_RUN_ID, PAUSED_TIME_ZONE_RUN_ID)) {
            assertFalse(cluster.getClient().getRun(runId).hasSuspectTicks());
            Path results = createPath("results");
            cluster.runCommand("results", runId, "--output", results);
            if (runId != PAUSED_TIME_ZONE_RUN_ID) {
                cluster.runCommand("export", runId, "--tick", 20, "--output", results.resolve("state.csv"));
            }
            assertSameTables(fixture.resolve("results-" + runId), results);
        }
    }

    private void assertExportFails(int runId, String expectedPattern) throws Exception {
        Cli.Invocation export =
                cluster.startCommand("export", runId, "--tick", 10, "--output", createPath("state.csv"));
        assertMatches(expectedPattern, export.waitForExit(1).stderr());
    }
}
