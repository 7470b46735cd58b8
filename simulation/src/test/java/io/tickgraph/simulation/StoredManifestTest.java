package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunSpec;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scenarios and snapshot manifests that have left the commit log, and the loss of their copies. */
class StoredManifestTest {
    /** An epidemic in 4 shards, with output rows and {@link #SNAPSHOT_TICK} in its {@code snapshot_ticks}. */
    private static final int VARIANT = 31;

    private static final int AUDIT_VARIANT = 22;

    private static final int SNAPSHOT_TICK = 40;

    /** Longer than the time after which a blob without references is collected, or a missing one counts as lost. */
    private static final long COLLECTION_NANOS = 70 * SECOND_NANOS;

    @Test
    void startsForkFromReferencesWithoutARecomputation() {
        try (ScriptedRun script = storeFinishedRun()) {
            long forkId = script.forkRun(SNAPSHOT_TICK);
            RunRecord fork = script.getRun(forkId);
            assertFalse(fork.progress().frontier().orElseThrow().isResident());
            assertEquals(
                    script.getRun(1).getSpec().listScenarioFiles(),
                    fork.getSpec().listScenarioFiles());

            script.finishRuns();

            assertEquals(RunState.COMPLETED, script.getRun(forkId).lifecycle().getState());
            assertEquals(forkId + 1, script.cluster.commitLog.getState().nextRunId());
        }
    }

    @Test
    void keepsBlobsThatOnlyAManifestListsUntilTheRunIsDeleted() {
        try (ScriptedRun script = storeFinishedRun()) {
            List<BlobRef> blobs = Stream.concat(
                            script.getRun(1).listBlobs().streamLogBlobs(), listShards(script, SNAPSHOT_TICK).stream())
                    .toList();
            script.cluster.coordinators.forEach(Host::kill);
            script.cluster.coordinators.forEach(Host::start);
            script.runFor(COLLECTION_NANOS);
            blobs.forEach(blob -> assertEquals(3, countCopies(script, script.cluster.workers, blob)));

            script.deleteRun();
            script.runFor(COLLECTION_NANOS);

            blobs.forEach(blob -> assertEquals(0, countCopies(script, script.cluster.workers, blob)));
        }
    }

    @ParameterizedTest(name = "losesWorkers={0}")
    @ValueSource(booleans = {false, true})
    void survivesTheLossOfAllDisksOfOneKind(boolean losesWorkers) {
        try (ScriptedRun script = storeFinishedRun()) {
            List<BlobRef> blobs = script.getRun(1).listBlobs().streamLogBlobs().toList();
            for (Host host : losesWorkers ? script.cluster.workers : script.cluster.coordinators) {
                host.kill();
                host.disk.restoreImage(new TreeMap<>());
                host.start();
            }

            script.runUntil(
                    "the repair",
                    () -> blobs.stream().allMatch(blob -> countCopies(script, script.cluster.getHosts(), blob) == 7));

            long forkId = script.forkRun(SNAPSHOT_TICK);
            script.runUntil(
                    "the fork's end", () -> script.getRun(forkId).lifecycle().isRetired());
            assertEquals(RunState.COMPLETED, script.getRun(forkId).lifecycle().getState());
        }
    }

    /** A copy from before its holder's restart is otherwise deleted after an hour without a reference. */
    @Test
    void deletesNothingWhileAManifestIsUnreadable() throws IOException {
        try (ScriptedRun script = storeFinishedRun()) {
            BlobRef manifest = getManifest(script, SNAPSHOT_TICK);
            List<BlobRef> shards = listShards(script, SNAPSHOT_TICK);
            // A run with a failure is not reproducible, so its snapshot stays registered.
            script.cluster.checker.isEnabled = false;
            markFailed(script);
            script.destroyBlobs(List.of(manifest));

            script.runFor(3700 * SECOND_NANOS);

            shards.forEach(blob -> assertEquals(3, countCopies(script, script.cluster.workers, blob)));
            returnBlob(script, manifest);
            script.runUntil("the repair", () -> countCopies(script, script.cluster.getHosts(), manifest) == 7);
        }
    }

    @Test
    void replacesSnapshotsWhoseManifestsAreLost() throws IOException {
        try (ScriptedRun script = storeFinishedRun()) {
            int finalTick = script.getRun(1).getSpec().finalTick();
            List<BlobRef> finalShards = listShards(script, finalTick);
            BlobRef requested = getManifest(script, SNAPSHOT_TICK);
            script.destroyBlobs(script.getRun(1).listBlobs().streamManifests().toList());

            script.runUntil(
                    "a new manifest of the requested snapshot",
                    () -> script.getRun(1)
                            .artifacts()
                            .findSnapshot(SNAPSHOT_TICK)
                            .flatMap(snapshot -> snapshot.getFiles().manifest())
                            .filter(manifest -> !manifest.equals(requested))
                            .isPresent());

            script.runFor(3700 * SECOND_NANOS);
            assertTrue(script.getRun(1).artifacts().findSnapshot(finalTick).isEmpty());
            finalShards.forEach(blob -> assertEquals(0, countCopies(script, script.cluster.workers, blob)));
        }
    }

    @Test
    void recomputesTheStartOfAForkWhoseManifestIsLost() throws IOException {
        try (ScriptedRun script = storeFinishedRun()) {
            script.destroyBlobs(List.of(getManifest(script, SNAPSHOT_TICK)));
            long forkId = script.forkRun(SNAPSHOT_TICK);

            waitForStall(script, forkId, Stall.Resource.REPLICA);

            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(forkId).lifecycle().getState());
        }
    }

    @ParameterizedTest(name = "isCancelled={0}")
    @ValueSource(booleans = {false, true})
    void pausesForkUntilItsScenarioFileReturns(boolean isCancelled) throws IOException {
        try (ScriptedRun script = storeFinishedRun()) {
            BlobRef scenario = script.getRun(1).getSpec().listScenarioFiles().getFirst();
            script.destroyBlobs(List.of(scenario));
            long forkId = script.forkRun(SNAPSHOT_TICK);
            waitForStall(script, forkId, Stall.Resource.INPUT);

            if (isCancelled) {
                script.cluster.commitLog.applyDirectly(new Command.CancelRun(forkId));
                assertTrue(script.getRun(forkId).lifecycle().isRetired());
            } else {
                script.runFor(600 * SECOND_NANOS);
                returnBlob(script, scenario);
                script.finishRuns();
                assertEquals(
                        RunState.COMPLETED, script.getRun(forkId).lifecycle().getState());
            }
        }
    }

    /** The signal audit has no output tables, so its schemas are never decoded. */
    @Test
    void loadsLargeScenarioOnlyWhileTheStartedRunsLeaveRoom() {
        try (var script = new ScriptedRun(1, AUDIT_VARIANT, 1)) {
            script.finishRuns();
            RunSpec spec = script.cluster.workload.spec;
            script.cluster.commitLog.applyDirectly(new Command.Batch(List.of(
                    new Command.SubmitRun("started", 0, spec.withResultSchema(new byte[97 << 20]), 1, Optional.empty()),
                    new Command.AdmitRun(2, List.of()),
                    new Command.SetPaused(2, true),
                    // Its scenario leaves the commit log while its first state is recomputed.
                    new Command.SubmitRun(
                            "fork",
                            0,
                            spec.withResultSchema(new byte[2 << 20]),
                            1,
                            Optional.of(new Command.ForkPoint(1, spec.finalTick() - 1))))));

            waitForStall(script, 3, Stall.Resource.COMMIT_LOG);
            script.cluster.commitLog.applyDirectly(new Command.DeleteRun(2));

            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(3).lifecycle().getState());
        }
    }

    /** While the coordinators' disks are full, all values stay in the log, as in a cluster of an earlier release. */
    @ParameterizedTest(name = "crashMillis={0}")
    @ValueSource(ints = {100, 200, 250, 300, 350, 400, 500})
    void storesResidentValuesDespiteAPowerLoss(int crashMillis) {
        try (var script = startRun()) {
            script.cluster.coordinators.forEach(host -> host.disk.isFull = true);
            script.finishRuns();
            RunRecord original = script.getRun(1);
            assertEquals(List.of(), original.listBlobs().streamManifests().toList());
            assertTrue(original.getSpec().isResident());

            script.cluster.coordinators.forEach(host -> host.disk.isFull = false);
            script.runFor(crashMillis * SECOND_NANOS / 1000);
            script.cluster.getHosts().forEach(Host::cutPower);
            script.cluster.getHosts().forEach(Host::start);
            waitUntilStored(script);

            for (Artifacts.Snapshot snapshot : original.artifacts().snapshots()) {
                assertEquals(snapshot.residentShards(), listShards(script, snapshot.getTick()));
            }
            script.forkRun(SNAPSHOT_TICK);
            script.finishRuns();
        }
    }

    /** Every scenario and snapshot manifest leaves the commit log, however small it is. */
    private static ScriptedRun startRun() {
        var script = new ScriptedRun(1, VARIANT, 3);
        script.cluster.residentValueBytes = 0;
        script.cluster.coordinators.forEach(Host::kill);
        script.cluster.coordinators.forEach(Host::start);
        return script;
    }

    private static ScriptedRun storeFinishedRun() {
        var script = startRun();
        script.finishRuns();
        waitUntilStored(script);
        script.runFor(10 * SECOND_NANOS);
        return script;
    }

    private static void waitUntilStored(ScriptedRun script) {
        script.runUntil(
                "the storing of all values",
                () -> !script.getRun(1).getSpec().isResident()
                        && script.getRun(1).artifacts().snapshots().stream().noneMatch(Artifacts.Snapshot::isResident));
    }

    private static void waitForStall(ScriptedRun script, long runId, Stall.Resource resource) {
        script.runUntil(
                "the pause", () -> script.getRun(runId).lifecycle().stall().isPresent());
        assertEquals(
                resource, script.getRun(runId).lifecycle().stall().orElseThrow().resource());
        assertEquals(RunState.PAUSED, script.getRun(runId).lifecycle().getState());
    }

    private static void markFailed(ScriptedRun script) {
        RunRecord run = script.getRun(1);
        var lifecycle = new Lifecycle(
                RunState.FAILED,
                "injected",
                false,
                Optional.empty(),
                true,
                OptionalInt.empty(),
                Lifecycle.Suspension.NONE);
        script.cluster.commitLog.replaceState(script.cluster
                .commitLog
                .getState()
                .withRuns(List.of(new RunRecord(
                        run.id(),
                        run.submission(),
                        lifecycle,
                        run.ownership(),
                        run.progress(),
                        run.artifacts(),
                        run.activity()))));
    }

    private static void returnBlob(ScriptedRun script, BlobRef blob) {
        Host worker = script.cluster.workers.getFirst();
        worker.kill();
        worker.disk.setFile(BlobFiles.getPath(blob), script.world.blobContents.get(BlobFiles.getPath(blob)));
        worker.start();
    }

    private static BlobRef getManifest(ScriptedRun script, int tick) {
        return script.getRun(1)
                .artifacts()
                .findSnapshot(tick)
                .orElseThrow()
                .getFiles()
                .manifest()
                .orElseThrow();
    }

    private static List<BlobRef> listShards(ScriptedRun script, int tick) {
        return script.world.listShards(
                script.getRun(1).artifacts().findSnapshot(tick).orElseThrow());
    }

    private static long countCopies(ScriptedRun script, List<Host> hosts, BlobRef blob) {
        String path = BlobFiles.getPath(blob);
        byte[] content = Objects.requireNonNull(script.world.blobContents.get(path));
        return hosts.stream().filter(host -> host.disk.hasFile(path, content)).count();
    }
}
