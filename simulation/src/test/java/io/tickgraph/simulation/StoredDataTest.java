package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stored results that a fault must not cost, or that the leader restores without a request. */
class StoredDataTest {
    /** An epidemic in 4 shards, with output rows and {@link #SNAPSHOT_TICK} in its {@code snapshot_ticks}. */
    private static final int EPIDEMIC_VARIANT = 31;

    /** A signal audit in 2 shards, with the same {@code snapshot_ticks}. */
    private static final int AUDIT_VARIANT = 22;

    private static final int SNAPSHOT_TICK = 40;

    @Test
    void restoresRequestedSnapshotThatACrashInterrupts() {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, 3)) {
            script.runUntil(
                    "the request", () -> script.cluster.lastSnapshotTickByRun.getOrDefault(1L, -1) == SNAPSHOT_TICK);
            script.cluster.workers.forEach(host -> {
                host.disk.failingPathPrefix = "blobs/";
                host.disk.isHung = true;
            });
            script.runUntilTick(SNAPSHOT_TICK + 1);
            for (Host host : script.cluster.getHosts()) {
                host.kill();
                host.disk.isHung = false;
                host.start();
            }
            script.runUntil("the end", () -> script.getRun(1).lifecycle().isRetired());
            assertTrue(script.getRun(1).artifacts().findSnapshot(SNAPSHOT_TICK).isEmpty());
            script.runUntil(
                    "the snapshot",
                    () -> script.getRun(1)
                            .artifacts()
                            .findSnapshot(SNAPSHOT_TICK)
                            .isPresent());
        }
    }

    @Test
    void restoresRequestedSnapshotWithoutCopies() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.finishRuns();
            script.destroyBlobs(script.world.listShards(getSnapshot(script)));
            script.runUntil("the snapshot", () -> isStored(script, script.world.listShards(getSnapshot(script))));
        }
    }

    @Test
    void repeatsFailedRepairOfOutputsAtGrowingIntervals() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.finishRuns();
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.destroyBlobs(script.getRun(1).listBlobs().outputParts());
            for (int retentionSeconds : List.of(60, 120)) {
                failOutputRepair(script);
                long failedId = failOutputRepair(script);
                script.runFor((retentionSeconds - 5) * SECOND_NANOS);
                assertEquals(failedId, findOutputRepair(script).orElseThrow().id());
            }
            script.runUntil(
                    "the parts",
                    () -> isStored(script, script.getRun(1).listBlobs().outputParts()));
            script.finishRuns();
        }
    }

    @Test
    void recomputesUnsealedRowsOfACancelledRunWithAFailure() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.runUntil(
                    "unsealed rows",
                    () -> script.getRun(1).getOutputTick() < script.getRun(1).getCommittedTick());
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.cluster.commitLog.applyDirectly(new Command.CancelRun(1));
            script.applyChange(new RunChange.Fail("injected"));
            assertTrue(script.getRun(1).getOutputTick() < script.getRun(1).getCommittedTick());
            script.runUntil(
                    "the rows",
                    () -> script.getRun(1).getOutputTick() == script.getRun(1).getCommittedTick());
            assertTrue(isStored(script, script.getRun(1).listBlobs().outputParts()));
        }
    }

    @Test
    void repairsLostOutputsOfARunWithAFailure() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.runUntil(
                    "the last seal",
                    () -> script.getRun(1).getOutputTick()
                            == script.getRun(1).getSpec().finalTick());
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            script.applyChange(new RunChange.Fail("injected"));
            assertTrue(script.getRun(1).lifecycle().hasFailure());
            script.destroyBlobs(script.getRun(1).listBlobs().outputParts());
            script.runUntil(
                    "the parts",
                    () -> isStored(script, script.getRun(1).listBlobs().outputParts()));
            script.finishRuns();
        }
    }

    @Test
    void repairsOutputsAlthoughCoordinatorsRestartEveryFortySeconds() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.finishRuns();
            script.destroyBlobs(script.getRun(1).listBlobs().outputParts());
            for (int restartCount = 0; restartCount < 3; restartCount++) {
                script.cluster.coordinators.forEach(Host::kill);
                script.cluster.coordinators.forEach(Host::start);
                script.runFor(40 * SECOND_NANOS);
            }
            assertTrue(
                    script.world.pathCounts.containsKey("recovery: recomputation for OUTPUTS"),
                    "No repair has started");
        }
    }

    @Test
    void repairsOutputsBesideAPendingExport() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.finishRuns();
            script.destroyBlobs(script.getRun(1).listBlobs().outputParts());
            script.cluster.commitLog.applyDirectly(Command.Recompute.createForSnapshot(1, 100));
            script.cluster.commitLog.applyDirectly(new Command.SetPaused(2, true));
            script.runUntil(
                    "the parts",
                    () -> isStored(script, script.getRun(1).listBlobs().outputParts()));
            assertFalse(script.getRun(2).lifecycle().isRetired());
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsFinalSnapshotBesideFailedDisk(boolean isHung) {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            script.finishRuns();
            script.runFor(60 * SECOND_NANOS);
            int finalTick = script.getRun(1).getCommittedTick();
            script.cluster.commitLog.applyDirectly(
                    new Command.SubmitRun("second", 0, script.cluster.workload.spec, 1, Optional.empty()));
            script.runUntil("a commit", () -> script.getRun(2).getCommittedTick() >= 0);
            SimulatedDisk disk = script.cluster.workers.getFirst().disk;
            // Eviction ignores snapshots that would add less than a tenth to the free space.
            long snapshotBytes = script.getRun(1)
                    .artifacts()
                    .findSnapshot(finalTick)
                    .orElseThrow()
                    .sumSizeBytes();
            disk.capacityBytes -= disk.getFreeBytes() - 5 * snapshotBytes;
            disk.isHung = isHung;
            disk.isReadOnly = !isHung;
            script.runFor(90 * SECOND_NANOS);

            assertEquals(
                    Stall.Resource.DISK,
                    script.getRun(2).lifecycle().stall().orElseThrow().resource());
            assertTrue(script.getRun(1).artifacts().findSnapshot(finalTick).isPresent());
            disk.isHung = false;
        }
    }

    @Test
    void keepsGraphOnAMachineThatJoinsLater() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            script.finishRuns();
            Host joined = script.cluster.addWorker("joining-machine", SimulatedCluster.AMPLE_MEMORY_BYTES);
            joined.start();
            script.runFor(5 * SECOND_NANOS);
            assertTrue(script.cluster.workload.graph.shards().stream()
                    .allMatch(blob -> joined.disk.getDurableFiles("blobs").containsKey(BlobFiles.getPath(blob))));
        }
    }

    private static long failOutputRepair(ScriptedRun script) {
        script.runUntil(
                "a started repair",
                () -> findOutputRepair(script)
                        .filter(run -> run.lifecycle().isLive())
                        .isPresent());
        RunRecord run = findOutputRepair(script).orElseThrow();
        script.cluster.commitLog.applyDirectly(new Command.UpdateRun(
                run.id(), run.ownership().epoch(), Long.MAX_VALUE, List.of(new RunChange.Fail("killed"))));
        return run.id();
    }

    private static Optional<RunRecord> findOutputRepair(ScriptedRun script) {
        return script.cluster.commitLog.getState().getRecomputations(1).stream()
                .filter(run -> run.submission().hasGoal(Submission.Goal.OUTPUTS))
                .findFirst();
    }

    private static Artifacts.Snapshot getSnapshot(ScriptedRun script) {
        return script.getRun(1).artifacts().findSnapshot(SNAPSHOT_TICK).orElseThrow();
    }

    private static boolean isStored(ScriptedRun script, List<BlobRef> blobs) {
        return blobs.stream()
                .map(BlobFiles::getPath)
                .allMatch(path -> script.cluster.workers.stream()
                        .allMatch(host ->
                                host.disk.hasFile(path, Objects.requireNonNull(script.world.blobContents.get(path)))));
    }
}
