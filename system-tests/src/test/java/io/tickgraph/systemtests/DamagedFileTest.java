package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.worker.common.RunDescription;
import io.tickgraph.server.api.RunInputs;
import io.tickgraph.storage.CheckpointFile;
import io.tickgraph.storage.DiskStreams;
import io.tickgraph.storage.LocalDisk;
import io.tickgraph.storage.StoredCheckpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DamagedFileTest extends SystemTestBase {
    private static final List<String> DAMAGED_WORKERS = List.of("worker-1", "worker-2");

    enum Damage {
        CORRUPT,
        TRUNCATED,
        FOREIGN,
        OUTDATED,
        MISSING
    }

    @ParameterizedTest(name = "{0} {1}")
    @CsvSource({
        "CORRUPT,checkpoint-",
        "TRUNCATED,checkpoint-",
        "FOREIGN,checkpoint-",
        "OUTDATED,checkpoint-",
        "MISSING,checkpoint-",
        "CORRUPT,log-",
        "TRUNCATED,log-",
        "FOREIGN,log-"
    })
    void refusesAndRepairsDamagedReplicas(Damage damage, String filePrefix) throws Exception {
        TestRun run = startAuditRun(1, 3);
        TestRun sourceRun = damage == Damage.FOREIGN ? submitRun(run.workload().withOverrides("seed=43")) : run;
        waitForCheckpointFiles(sourceRun);
        if (damage == Damage.FOREIGN || damage == Damage.OUTDATED) {
            cluster.backUpDisk("worker-3");
        }
        Path replacementDirectory = cluster.getBackupDirectory("worker-3").resolve("store/runs/" + sourceRun.id());
        waitForCheckpointFiles(run);
        if (filePrefix.equals("checkpoint-")) {
            // A log that still starts at tick 0 is a complete replica.
            run.waitForLogTruncation();
        }
        run.waitForCommitAfterSnapshot();
        cluster.killProcesses(cluster.listWorkers());
        int committedTick = run.waitForState(RunState.PAUSED).committedTick();
        for (String worker : DAMAGED_WORKERS) {
            damageFiles(run.getReplicaDirectory(worker), filePrefix, damage, replacementDirectory);
        }

        cluster.startProcesses(DAMAGED_WORKERS);
        assertEquals(committedTick, run.waitForPause("current replica").committedTick());

        cluster.startProcesses(List.of("worker-3"));
        run.waitForProgress();
        run.waitForShards("three replicas", shard -> shard.replicas().size() == 3);
        cluster.destroyProcesses(List.of("worker-3"));
        assertRunContinues(run);
    }

    @Test
    void keepsReplicasWithTornTailsAndUnfinishedFiles() throws Exception {
        TestRun run = startAuditRun(1, 3);
        waitForCheckpointFiles(run);
        cluster.killProcesses(cluster.listWorkers());
        for (String worker : cluster.listWorkers()) {
            Path replicaDirectory = run.getReplicaDirectory(worker);
            for (Path segment : Directories.listFiles(replicaDirectory, "log-")) {
                Files.write(segment, Arrays.copyOf(Files.readAllBytes(segment), 50), StandardOpenOption.APPEND);
            }
            Files.createFile(replicaDirectory.resolve("log-99999"));
            Files.write(
                    replicaDirectory.resolve("temporary-0"),
                    Arrays.copyOf(Files.readAllBytes(replicaDirectory.resolve("checkpoint-0")), 50));
        }
        cluster.startProcesses(cluster.listWorkers());
        assertRunContinues(run);
        assertEquals(List.of(), run.getEvents("corruption"));
        assertEquals(run.id() + 1, submitRun(run.workload()).id(), "A recomputation would have consumed a run id");
    }

    @Test
    void failsRunWhoseIntactCheckpointCannotBeRestored() throws Exception {
        TestRun run = startAuditRun(1, 3);
        waitForCheckpointFiles(run);
        cluster.killProcesses(cluster.listWorkers());
        RunInputs inputs = cluster.getClient().getInputs(run.id());
        long runKey = RunDescription.computeRunKey(
                Long.parseLong(cluster.readClusterId()),
                run.id(),
                inputs.graphId(),
                inputs.segments().getLast().scenarioJson());
        for (String worker : cluster.listWorkers()) {
            var disk = new LocalDisk(run.getReplicaDirectory(worker));
            try (var original = StoredCheckpoint.open(disk, "checkpoint-0");
                    var file = disk.createFile("checkpoint-0")) {
                CheckpointFile.writeCheckpoint(
                        DiskStreams.openOutput(file),
                        original.openReader(runKey, 0).header(),
                        state -> state.write(new byte[1000]));
                CheckpointFile.sealFile(file);
            }
        }

        cluster.startProcesses(List.of());

        assertMatches(
                "shard 0 .*Cannot restore", run.waitForState(RunState.FAILED).reason());
    }

    private void waitForCheckpointFiles(TestRun run) throws Exception {
        int shardCount = run.getStatus().shardCount();
        for (String worker : cluster.listWorkers()) {
            Polling.waitUntil(
                    "all checkpoints on " + worker,
                    () -> Directories.listFiles(run.getReplicaDirectory(worker), "checkpoint-"),
                    files -> files.size() == shardCount);
        }
        run.waitForProgress();
    }

    private static void damageFiles(Path replicaDirectory, String filePrefix, Damage damage, Path replacementDirectory)
            throws IOException {
        List<Path> files = Directories.listFiles(replicaDirectory, filePrefix);
        assertFalse(files.isEmpty());
        for (Path file : files) {
            byte[] content = Files.readAllBytes(file);
            switch (damage) {
                case CORRUPT -> {
                    for (int offset = 100; offset < content.length; offset += 251) {
                        content[offset] ^= 1;
                    }
                    Files.write(file, content);
                }
                case TRUNCATED -> Files.write(file, Arrays.copyOf(content, Math.min(1000, content.length / 2)));
                case FOREIGN, OUTDATED, MISSING -> Files.delete(file);
            }
        }
        for (Path file : Directories.listFiles(replacementDirectory, filePrefix)) {
            Files.copy(file, replicaDirectory.resolve(replacementDirectory.relativize(file)));
        }
    }
}
