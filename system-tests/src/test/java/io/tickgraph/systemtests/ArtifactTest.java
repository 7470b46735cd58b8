package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Exports, forks and output tables. */
class ArtifactTest extends SystemTestBase {
    @Test
    void exportsAnyTickAfterLogTruncation() throws Exception {
        TestRun run = startAuditRun(1, 3);
        run.waitForLogTruncation();
        cluster.destroyProcesses(List.of("worker-1"));
        cluster.startProcesses(List.of("worker-1"));
        assertExportMatches(run, 0);
        assertExportMatches(run, 17);
        assertRunContinues(run);
        assertExportMatches(run, run.getCommittedTick());
    }

    @Test
    void exportsTickAgainAfterLossOfItsSnapshot() throws Exception {
        TestRun run = startAuditRun(1, 3);
        run.waitForLogTruncation();
        assertExportMatches(run, 17);
        List<BlobRef> shards = cluster.getClient().requestSnapshot(run.id(), 17).shards();
        assertFalse(shards.isEmpty());
        List<String> names = cluster.listProcesses();
        cluster.killProcesses(names);
        for (String name : names) {
            for (BlobRef shard : shards) {
                Files.deleteIfExists(
                        cluster.getDataDirectory(name).resolve("store").resolve(BlobFiles.getPath(shard)));
            }
        }
        cluster.startProcesses(names);
        assertExportMatches(run, 17);
        assertRunContinues(run);
    }

    @Test
    void recoversExportsAndForksFromAutomaticSnapshots() throws Exception {
        TestRun run = startAuditRun(1, 5);
        // A log that still starts at tick 0 is a complete replica.
        run.waitForLogTruncation();
        int snapshotCount = Math.max(3, run.listSnapshotTicks().size() + 1);
        Polling.waitUntil("automatic snapshots", () -> run.listSnapshotTicks().size() >= snapshotCount);
        // A snapshot of the committed tick would be loaded without a recomputation.
        run.waitForProgress();
        cluster.killProcesses(cluster.listWorkers());
        int committedTick = run.waitForState(RunState.PAUSED).committedTick();
        for (String worker : List.of("worker-1", "worker-2", "worker-3", "worker-4")) {
            cluster.deleteDisk(worker);
        }
        // Migrations can give worker-5 a replica of every shard. It keeps those of all other shards.
        Files.deleteIfExists(run.getReplicaDirectory("worker-5").resolve("checkpoint-0"));
        cluster.startProcesses(List.of("worker-5"));
        assertEquals(committedTick, run.waitForPause("current replica").committedTick());
        cluster.startProcesses(List.of("worker-1", "worker-2"));
        run.waitForProgress();
        assertTrue(
                cluster.getClient().requestSnapshot(run.id(), committedTick).ready(),
                "No recovery recomputed committedTick=" + committedTick);
        assertTrue(run.getEvents("pause").stream().anyMatch(event -> event.fromTick() == committedTick));
        int snapshotTick = run.listSnapshotTicks().get(1);
        assertTrue(cluster.getClient().requestSnapshot(run.id(), snapshotTick).ready());
        int baseTick =
                cluster.getClient().requestSnapshot(run.id(), snapshotTick + 5).recomputedTick();
        assertTrue(baseTick >= snapshotTick, "baseTick=" + baseTick + ", snapshotTick=" + snapshotTick);
        cancelAndCheckRun(run);
        assertExportMatches(run, snapshotTick);
        assertExportMatches(run, snapshotTick + 5);
        assertRunContinues(observeRun(cluster.runCommand("fork", run.id(), "--tick", snapshotTick), run.workload()));
    }

    @Test
    void keepsAdjacentSnapshotTicks() throws Exception {
        cluster.createCluster(1, 3);
        List<Integer> ticks = List.of(0, 20, 21, 22, 23, 24, 25, 26, 39);
        TestRun run = submitRun(createRealisticWorkload().withOverrides("ticks=40", "snapshot_ticks=" + ticks));
        run.waitForState(RunState.COMPLETED);
        for (int tick : ticks) {
            assertTrue(cluster.getClient().requestSnapshot(run.id(), tick).ready(), "tick=" + tick);
        }
        assertExportMatches(run, 25);
    }

    /** The scenario has a threshold trigger, so the global values must survive the restart too. */
    @Test
    void writesEachOutputRowOnceUnderFaults() throws Exception {
        cluster.createCluster(1, 4);
        TestRun run =
                submitRun(createRealisticWorkload().withOverrides(UNREACHABLE_TICK_COUNT, "snapshot_ticks=[100]"));
        run.waitForTick(150);
        cluster.destroyProcesses(List.of(run.waitForFirstPrimary()));
        run.waitForProgress();
        cluster.killProcesses(
                cluster.listProcesses().stream().filter(cluster::isRunning).toList());
        cluster.startProcesses(List.of());
        Path results = assertRunContinues(run);
        assertTrue(Files.readAllLines(results.resolve("transitions.csv")).size() > 5000);

        cluster.destroyProcesses(List.of("worker-1", "worker-2"));
        assertSameTables(results, downloadResults(run));
        assertExportMatches(run, 100);

        // With every copy of the output parts and of the snapshot lost, both are recomputed.
        cluster.destroyProcesses(List.of("worker-3", "worker-4"));
        cluster.startProcesses(List.of());
        assertSameTables(results, downloadResults(run));
        assertExportMatches(run, 100);
    }

    @Test
    void forkUnderFaultsMatchesRunWithSameChangeFromTickZero() throws Exception {
        cluster.createCluster(1, 4);
        TestRun parent = submitRun(createRealisticWorkload().withOverrides("ticks=100"));
        parent.waitForState(RunState.COMPLETED);
        String closure = "model.interventions.2={type=\"closure\",layers=[\"school\"],start=61}";
        String forkId = cluster.runCommand(
                "fork", parent.id(), "--tick", 60, "--set", closure, "--set", UNREACHABLE_TICK_COUNT);
        cluster.killProcesses(List.of("coordinator-1", "worker-1"));
        cluster.startProcesses(List.of());

        TestRun fork = observeRun(forkId, parent.workload().withOverrides(closure, UNREACHABLE_TICK_COUNT));
        fork.waitForTick(100);
        cluster.destroyProcesses(List.of(fork.waitForFirstPrimary()));
        assertNotEquals(
                cluster.getClient().getTicks(parent.id(), 100, 100).getFirst().digest(),
                cluster.getClient().getTicks(fork.id(), 100, 100).getFirst().digest());
        cluster.runCommand("delete", parent.id());
        assertRunContinues(fork);
        assertExportMatches(fork, 80);
        cluster.runCommand("verify", fork.id(), "--graph", fork.workload().graph());
    }

    @Test
    void refusesForkThatChangesColumnsOfAnyAncestor() throws Exception {
        cluster.createCluster(1, 1);
        String table = "model.outputs.counts=[{name=\"cases\",counters=[\"new_H\"],by=[\"%s\"]}]";
        TestRun parent = submitRun(createRealisticWorkload().withOverrides("ticks=10", table.formatted("region")));
        parent.waitForState(RunState.COMPLETED);
        String childId = cluster.runCommand("fork", parent.id(), "--tick", 3, "--set", "model.outputs.counts=[]")
                .strip();
        cluster.runCommand("wait", childId);

        for (Object runId : List.of(parent.id(), childId)) {
            assertMatches(
                    "columns of the output table 'cases'",
                    cluster.startCommand("fork", runId, "--tick", 6, "--set", table.formatted("age"))
                            .waitForExit(2)
                            .stderr());
        }
    }

    private Workload createRealisticWorkload() throws Exception {
        return loadExample("realistic", generateGraph(3000, 8, "--profile", "regional", "--weighted"))
                .withOverrides(
                        "model.interventions.1.threshold={counters=\"H\",on=8,off=3}",
                        "model.outputs.counts=[{by=[\"region\"]}]");
    }
}
