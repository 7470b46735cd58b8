package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CoordinatorFailureTest extends SystemTestBase {
    @Test
    void continuesAfterKillOfLeaderAndOfRunCoordinator() throws Exception {
        TestRun run = startAuditRun(4, 3);
        String leader = cluster.getClient().getClusterStatus().leader();
        cluster.killProcesses(List.of(leader));
        run.waitForProgress();
        cluster.rejoinProcess(leader);

        String runCoordinator = run.getStatus().coordinator();
        cluster.killProcesses(List.of(runCoordinator));
        assertRunContinues(run);
        assertNotEquals(runCoordinator, run.getStatus().coordinator());
    }

    @Test
    void continuesAfterKillOfEveryProcess() throws Exception {
        TestRun run = startAuditRun(4, 3);
        run.waitForNewCheckpoints();
        int committedTick = run.getCommittedTick();
        cluster.killProcesses(cluster.listProcesses());
        cluster.startProcesses(List.of());
        assertTrue(run.getCommittedTick() >= committedTick);
        assertRunContinues(run);
    }

    @Test
    void continuesAfterKillOfEveryProcessWithoutOneWorkerAndTheLeader() throws Exception {
        TestRun run = startAuditRun(4, 4);
        List<String> lost = List.of(
                run.waitForNewCheckpoints().getFirst().worker(),
                cluster.getClient().getClusterStatus().leader());
        int committedTick = run.getCommittedTick();
        cluster.killProcesses(cluster.listProcesses());
        cluster.startProcesses(cluster.listProcesses().stream()
                .filter(name -> !lost.contains(name))
                .toList());
        assertTrue(run.getCommittedTick() >= committedTick);
        assertRunContinues(run);
    }

    /** The former leader is isolated by stopping all other processes before it resumes. */
    @Test
    void isolatedFormerLeaderReportsNoCommittedTick() throws Exception {
        TestRun run = startAuditRun(4, 3);
        String leader = cluster.getClient().getClusterStatus().leader();
        List<String> others = cluster.listProcesses().stream()
                .filter(name -> !name.equals(leader))
                .toList();
        String path = "/api/v1/runs/" + run.id();
        cluster.sendSignal("STOP", List.of(leader));
        run.waitForProgress();
        cluster.sendSignal("STOP", others);

        CompletableFuture<Integer> queuedRequest = cluster.sendRequest(
                leader, "GET", path, cluster.readClusterFile().token());
        cluster.sendSignal("CONT", List.of(leader));
        assertEquals(503, queuedRequest.join());
        assertEquals(503, cluster.getHttpStatus(leader, path));
        assertEquals(503, cluster.getHttpStatus(leader, path + "/ticks"));

        cluster.sendSignal("CONT", others);
        assertRunContinues(run);
    }

    @Test
    void ignoresResumedRunCoordinator() throws Exception {
        TestRun run = startAuditRun(4, 3);
        String runCoordinator = run.getStatus().coordinator();
        cluster.sendSignal("STOP", List.of(runCoordinator));
        run.waitForProgress();
        assertNotEquals(runCoordinator, run.getStatus().coordinator());
        cluster.sendSignal("CONT", List.of(runCoordinator));
        cluster.waitUntilLive(runCoordinator);
        assertRunContinues(run);
    }
}
