package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Assertions.fail;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.EventStatus;
import io.tickgraph.server.api.ShardStatus;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class WorkerFailureTest extends SystemTestBase {
    private static final int MAX_FAULT_COUNT = 3;

    @ParameterizedTest
    @EnumSource(names = {"CURRENT", "EMPTY"})
    void replaysOnlyShardsOfKilledWorker(DiskState disk) throws Exception {
        TestRun run = startAuditRun(1, 4);
        run.waitForNewCheckpoints();
        int earlierEventCount = cluster.getClient().getEvents(run.id()).size();

        String worker = causeTakeover(run, "KILL");
        disk.applyTo(cluster, worker);
        run.waitForProgress();
        cluster.startProcesses(List.of(worker));
        waitForReplicaOn(run, worker);

        List<EventStatus> events = cluster.getClient().getEvents(run.id()).stream()
                .skip(earlierEventCount)
                .toList();
        Set<Integer> lostShards = collectShards(
                events,
                event -> event.type().equals("takeover") && event.detail().equals("from " + worker));
        assertFalse(lostShards.isEmpty(), events::toString);
        // On a loaded machine, another worker may miss the failure detector's timeout, which is a second fault.
        String coordinatorLog = cluster.readLog("coordinator-1");
        Set<String> failedSources = cluster.listWorkers().stream()
                .filter(name ->
                        name.equals(worker) || coordinatorLog.contains(name + " is unavailable because it is silent"))
                .map(name -> "from " + name)
                .collect(Collectors.toSet());
        Set<Integer> replayedShards =
                collectShards(events, event -> event.type().equals("replay"));
        assertEquals(
                collectShards(
                        events, event -> event.type().equals("takeover") && failedSources.contains(event.detail())),
                replayedShards,
                events::toString);
        assertTrue(replayedShards.size() < run.getShards().size(), events::toString);
        for (int shard : lostShards) {
            assertTrue(run.getShards().get(shard).recoveryCount() > 0);
        }
        assertRunContinues(run);
    }

    @Test
    void workerWithOldDiskCatchesUpBeforeItServes() throws Exception {
        TestRun run = startAuditRun(1, 3);
        cluster.backUpDisk("worker-1");
        run.waitForNewCheckpoints();
        cluster.killProcesses(cluster.listWorkers());
        cluster.restoreDisk("worker-1");

        cluster.startProcesses(List.of("worker-1"));
        run.waitForEvent("pause", "");
        cluster.startProcesses(List.of("worker-2"));
        run.waitForProgress();

        cluster.destroyProcesses(List.of("worker-2"));
        cluster.startProcesses(List.of("worker-3"));
        assertRunContinues(run);
    }

    /** Every shard of the uniform graph sends to every other. */
    @ParameterizedTest(name = "combines={0}")
    @ValueSource(booleans = {true, false})
    void survivesLossOfSenderAndReceiver(boolean combines) throws Exception {
        cluster.createCluster(1, 4);
        TestRun run = submitRun(createAuditWorkload(generateGraph(4000, 8, "--hub-degree", 3000))
                .withOverrides("model.combine=" + combines));
        run.waitForNewCheckpoints();
        cluster.destroyProcesses(Polling.waitUntil(
                "two workers with shards",
                () -> run.getShards().stream()
                        .map(ShardStatus::worker)
                        .distinct()
                        .limit(2)
                        .toList(),
                workers -> workers.size() == 2));
        assertRunContinues(run);
    }

    @Test
    void survivesLossOfTwoMachines() throws Exception {
        TestRun run = startAuditRun(1, 4, "--workers-per-machine", 2);
        List<String> machines = run.waitForNewCheckpoints().getFirst().replicas().stream()
                .map(name -> cluster.getProcess(name).machine())
                .distinct()
                .toList();
        assertTrue(machines.size() >= 3, machines::toString);
        cluster.destroyProcesses(cluster.listWorkers().stream()
                .filter(name ->
                        machines.subList(0, 2).contains(cluster.getProcess(name).machine()))
                .toList());
        assertRunContinues(run);
    }

    @Test
    void recomputesShardAfterLossOfAllReplicas() throws Exception {
        TestRun run = startAuditRun(1, 3);
        run.waitForNewCheckpoints();
        run.waitForCommitAfterSnapshot();
        cluster.killProcesses(cluster.listWorkers());
        int committedTick = run.waitForState(RunState.PAUSED).committedTick();
        for (String worker : cluster.listWorkers()) {
            Directories.deleteTree(run.getReplicaDirectory(worker));
        }

        cluster.startProcesses(cluster.listWorkers());
        assertEquals(committedTick, run.waitForPause("current replica").committedTick());
        assertRunContinues(run);
        assertTrue(run.getEvents("resume").stream().anyMatch(event -> event.fromTick() == committedTick));
    }

    @Test
    void recomputesShardFromFirstTickAfterLossOfAllReplicasAndSnapshots() throws Exception {
        TestRun run = startAuditRun(1, 3);
        run.waitForNewCheckpoints();
        cluster.killProcesses(cluster.listWorkers());
        int committedTick = run.waitForState(RunState.PAUSED).committedTick();
        cluster.killProcesses(cluster.listCoordinators());
        for (String name : cluster.listProcesses()) {
            deleteSnapshotBlobs(name);
        }
        for (String worker : cluster.listWorkers()) {
            Directories.deleteTree(run.getReplicaDirectory(worker));
        }

        cluster.startProcesses(cluster.listProcesses());
        assertEquals(committedTick, run.waitForPause("current replica").committedTick());
        assertRunContinues(run);
    }

    /**
     * The disks hold the shard's graph file too, which leaves only the coordinator's copy. The listed replicas omit a member
     * that lags or is being added, and if such a one survives, the shard was not lost.
     */
    @Test
    void recomputesShardAfterLossOfAllItsMachines() throws Exception {
        TestRun run = startAuditRun(1, 6);
        for (int attempt = 0; attempt < MAX_FAULT_COUNT; attempt++) {
            List<String> holders = run.waitForNewCheckpoints().stream()
                    .map(ShardStatus::replicas)
                    .min(Comparator.comparingInt(List::size))
                    .orElseThrow();
            int pauseCount = run.getEvents("pause").size();
            cluster.destroyProcesses(holders);
            run.waitForProgress();
            if (cluster.readLog("coordinator-1").contains("Coordinating runId=" + (run.id() + 1))) {
                assertTrue(run.getEvents("pause").size() > pauseCount);
                assertRunContinues(run);
                return;
            }
            cluster.startProcesses(holders);
        }
        fail("None of " + MAX_FAULT_COUNT + " losses caused a recomputation");
    }

    @Test
    void ignoresStaleExecutorsOfResumedWorker() throws Exception {
        TestRun run = startAuditRun(1, 4);
        String worker = causeTakeover(run, "STOP");
        run.waitForNewCheckpoints();
        cluster.sendSignal("CONT", List.of(worker));
        waitForReplicaOn(run, worker);
        assertRunContinues(run);
    }

    @Test
    void survivesCrashesDuringAndAfterRecovery() throws Exception {
        TestRun run = startAuditRun(1, 3);
        run.waitForNewCheckpoints();
        int replayCount = run.getEvents("replay").size();
        restartWorkers();
        Polling.waitUntil("the start of a replay", () -> run.getEvents("replay").size() > replayCount);
        restartWorkers();
        run.waitForNewCheckpoints();
        restartWorkers();
        assertRunContinues(run);
    }

    /**
     * Sends {@code signal}, KILL or STOP, to the primary of shard 0, and returns its name after a takeover from it. The balancer
     * may empty that worker just before the signal. Only if the events show that, it rejoins and the new primary gets the signal.
     */
    private String causeTakeover(TestRun run, String signal) throws Exception {
        for (int attempt = 0; attempt < MAX_FAULT_COUNT; attempt++) {
            int eventCount = cluster.getClient().getEvents(run.id()).size();
            List<ShardStatus> shards = run.waitForShards(
                    "a primary of each shard", shard -> !shard.worker().isEmpty());
            String worker = shards.getFirst().worker();
            if (signal.equals("KILL")) {
                cluster.killProcesses(List.of(worker));
            } else {
                cluster.sendSignal(signal, List.of(worker));
            }
            run.waitForShards("no shard on " + worker, shard -> !shard.worker().equals(worker));
            run.waitForProgress();

            List<EventStatus> events = cluster.getClient().getEvents(run.id()).stream()
                    .skip(eventCount)
                    .filter(event -> event.detail().equals("from " + worker))
                    .toList();
            if (events.stream().anyMatch(event -> event.type().equals("takeover"))) {
                return worker;
            }
            Set<Integer> migratedShards =
                    collectShards(events, event -> event.type().equals("migration"));
            assertTrue(
                    shards.stream()
                            .allMatch(
                                    shard -> !shard.worker().equals(worker) || migratedShards.contains(shard.shard())),
                    events::toString);
            if (signal.equals("KILL")) {
                cluster.rejoinProcess(worker);
            } else {
                cluster.sendSignal("CONT", List.of(worker));
            }
        }
        throw new AssertionError("None of " + MAX_FAULT_COUNT + " signals " + signal + " caused a takeover");
    }

    private void deleteSnapshotBlobs(String processName) throws IOException {
        for (Path blob :
                Directories.listTree(cluster.getDataDirectory(processName).resolve("store/blobs"))) {
            if (Files.isRegularFile(blob) && isSnapshot(blob)) {
                Files.delete(blob);
            }
        }
    }

    /** The magic number of a checkpoint file follows the header of its first block. */
    private static boolean isSnapshot(Path blob) throws IOException {
        try (InputStream input = Files.newInputStream(blob)) {
            return new String(input.readNBytes(12), StandardCharsets.ISO_8859_1).endsWith("TGCP");
        }
    }

    private void restartWorkers() throws Exception {
        cluster.killProcesses(cluster.listWorkers());
        cluster.startProcesses(cluster.listWorkers());
    }

    private static void waitForReplicaOn(TestRun run, String worker) throws Exception {
        Polling.waitUntil(
                "a replica on " + worker,
                run::getShards,
                shards -> shards.stream().anyMatch(shard -> shard.replicas().contains(worker)));
    }

    private static Set<Integer> collectShards(List<EventStatus> events, Predicate<EventStatus> condition) {
        return events.stream().filter(condition).map(EventStatus::shard).collect(Collectors.toSet());
    }
}
