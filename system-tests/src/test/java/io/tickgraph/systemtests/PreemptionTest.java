package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.ApiJson;
import io.tickgraph.server.api.RunEstimate;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** P6: a run stops another only by priority, and the other then continues with the same results. */
class PreemptionTest extends SystemTestBase {
    @Test
    void preemptedRunSurvivesARestartAndResumes() throws Exception {
        Workload workload = createAuditWorkload(generateGraph(30_000, 3)).withOverrides("model.history_words=100");
        long shardBytes = ApiJson.MAPPER
                .readValue(cli.runCommand("estimate", workload.listArguments(), "--json"), RunEstimate.class)
                .largestShardMemoryBytes();
        cluster.createCluster(1, 3, "--worker-memory", 2 * shardBytes);
        TestRun first = submitRun(workload);
        first.waitForProgress();
        TestRun second = submitRun(workload.withOverrides("seed=7"));
        assertEquals(1, second.getStatus().queuePosition());
        assertMatches("Waiting for memory", second.getStatus().reason());

        cluster.runCommand("priority", second.id(), "high");
        int preemptedTick = first.waitForState(RunState.QUEUED).committedTick();
        second.waitForProgress();
        cluster.killProcesses(cluster.listProcesses());
        cluster.startProcesses(cluster.listProcesses());
        second.waitForProgress();
        assertEquals(preemptedTick, first.getCommittedTick());

        cancelAndCheckRun(second);
        assertRunContinues(first);
        assertEquals(
                "Pre-empted for run " + second.id(),
                first.getEvents("preemption").getFirst().detail());
    }

    /** {@code system-tests/create-preemption-fixture} wrote the fixture. */
    @Test
    void runThatAnEarlierVersionPreemptedResumes() throws Exception {
        Path fixture = startFixture(CompatibilityTest.FIXTURE_DIRECTORY.resolve("preemption-6347b605.zip"));
        cluster.getClient().cancelRun(2);
        TestRun run = observeRun("1", Workload.ofStoredRun(fixture.resolve("scenario.toml"), fixture.resolve("graph")));

        assertTrue(run.getCommittedTick() >= Integer.parseInt(Files.readString(fixture.resolve("committed-tick"))));
        assertRunContinues(run);
        assertEquals(
                "Pre-empted for run 2", run.getEvents("preemption").getFirst().detail());
    }
}
