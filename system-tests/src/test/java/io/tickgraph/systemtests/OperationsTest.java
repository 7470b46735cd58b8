package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.ShardStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class OperationsTest extends SystemTestBase {
    @Test
    void movesShardsToJoiningWorker() throws Exception {
        TestRun run = startAuditRun(1, 3);
        run.waitForShardOn(cluster.addMachine());
        assertRunContinues(run);
    }

    @Test
    void replacesEveryWorkerByDraining() throws Exception {
        TestRun run = startAuditRun(1, 3);
        TestRun completed =
                submitRun(createAuditWorkload(generateGraph(1000, 2)).withOverrides("ticks=20"));
        completed.waitForState(RunState.COMPLETED);
        for (String worker : cluster.listWorkers()) {
            cluster.addMachine();
            cluster.runCommand("drain", worker);
            for (ShardStatus shard : run.getShards()) {
                assertFalse(shard.worker().equals(worker) || shard.replicas().contains(worker), shard::toString);
            }
            cluster.destroyProcesses(List.of(worker));
        }
        Polling.waitUntil(
                "the state of the stopped workers",
                () -> cluster.runCommand("status").contains("drained, unreachable"));
        assertRunContinues(run);
        assertExportMatches(completed, 20);
        assertExportMatches(completed, 10);
    }

    @Test
    void continuesThroughRollingRestart() throws Exception {
        TestRun run = startAuditRun(4, 3);
        for (String name : cluster.listProcesses()) {
            cluster.stopProcesses("TERM", List.of(name));
            run.waitForProgress();
            cluster.rejoinProcess(name);
            run.waitForShards("three replicas", shard -> shard.replicas().size() == 3);
        }
        assertRunContinues(run);
    }

    @Test
    void keepsUserPauseAcrossClusterRestart() throws Exception {
        TestRun run = startAuditRun(1, 3);
        cluster.runCommand("pause", run.id());
        RunStatus paused = run.getStatus();
        assertEquals(RunState.PAUSED, paused.state());

        cli.runCommand("cluster", "stop", "--directory", "cluster");
        assertEquals(
                List.of(),
                cluster.listProcesses().stream().filter(cluster::isRunning).toList());
        cluster.startProcesses(List.of());
        for (String worker : cluster.listWorkers()) {
            cluster.waitUntilLive(worker);
        }
        Polling.assertConstant(Duration.ofSeconds(3), paused, run::getStatus);
        cluster.runCommand("resume", run.id());
        assertRunContinues(run);

        assertEquals(
                401,
                cluster.sendRequest("coordinator-1", "DELETE", "/api/v1/runs/" + run.id(), "wrong-token")
                        .join());
        cluster.runCommand("delete", run.id());
        cluster.startCommand("status", run.id()).waitForExit(2);
        for (String worker : cluster.listWorkers()) {
            Polling.waitUntil(
                    "the deletion of the replicas",
                    () -> Directories.listFiles(run.getReplicaDirectory(worker), ""),
                    List::isEmpty);
        }
    }
}
