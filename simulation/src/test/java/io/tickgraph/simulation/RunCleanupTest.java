package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Ownership;
import io.tickgraph.protocol.state.RunBlobs;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a run leaves on the workers when it is interrupted between storing a blob and referring to it. */
class RunCleanupTest {
    /** An epidemic with output tables, in 6 shards. */
    private static final int VARIANT = 5;

    /** A signal audit in 2 shards, with {@link #SNAPSHOT_TICK} in its {@code snapshot_ticks}. */
    private static final int SNAPSHOT_VARIANT = 22;

    private static final int SNAPSHOT_TICK = 40;

    @Test
    void deletesUnsealedOutputPartsOfADeletedRun() {
        try (var script = startRunUntilFirstPart()) {
            assertEquals(List.of(), script.getRun(1).artifacts().outputParts());
            script.deleteRun();

            script.runFor(60 * SECOND_NANOS);

            assertEquals(Set.of(), listDerivedFiles(script));
        }
    }

    @Test
    void deletesUnsealedOutputPartsOfAnEarlierEpochAndKeepsTheSealedOnes() {
        try (var script = startRunUntilFirstPart()) {
            script.applyChange(new RunChange.DiscardTicks("Corrupt memory"));
            script.finishRuns();
            script.runFor(60 * SECOND_NANOS);

            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
            RunBlobs blobs = script.getRun(1).listBlobs();
            assertFalse(blobs.outputParts().isEmpty());
            assertEquals(
                    Stream.concat(
                                    blobs.outputParts().stream(),
                                    script.world.listSnapshotShards(script.getRun(1)).stream()
                                            .flatMap(List::stream))
                            .map(BlobFiles::getPath)
                            .collect(Collectors.toSet()),
                    listDerivedFiles(script));
        }
    }

    @Test
    void keepsUncommittedSnapshotWhenARunWithEqualBlobsIsDeleted() {
        try (var script = new ScriptedRun(1, SNAPSHOT_VARIANT, 3)) {
            script.finishRuns();
            List<BlobRef> blobs = awaitSnapshotBlobs(script, 1);
            script.cluster.commitLog.applyDirectly(
                    new Command.SubmitRun("repetition", 0, script.cluster.workload.spec, 3, Optional.empty()));
            pauseBeforeSnapshotCommit(script, 2);
            script.deleteRun();

            script.runFor(120 * SECOND_NANOS);

            assertStoredOnAllWorkers(script, blobs);
            script.cluster.commitLog.applyDirectly(new Command.SetPaused(2, false));
            assertEquals(blobs, awaitSnapshotBlobs(script, 2));
        }
    }

    @Test
    void keepsUncommittedSnapshotOnAWorkerThatOnlyOtherCoordinatorsReach() {
        try (var script = new ScriptedRun(1, SNAPSHOT_VARIANT, 3)) {
            script.finishRuns();
            List<BlobRef> blobs = awaitSnapshotBlobs(script, 1);
            script.cluster.commitLog.applyDirectly(
                    new Command.SubmitRun("repetition", 0, script.cluster.workload.spec, 3, Optional.empty()));
            pauseBeforeSnapshotCommit(script, 2);
            Ownership ownership = script.getRun(2).ownership();
            String ownerName = ownership.coordinator().orElseThrow().name();
            String workerName = script.cluster.workers.getFirst().name;
            script.cluster.network.cutRoutes(List.of(
                    new SimulatedNetwork.Route(ownerName, workerName),
                    new SimulatedNetwork.Route(workerName, ownerName)));

            script.deleteRun();
            script.runFor(120 * SECOND_NANOS);
            assertEquals(ownership.epoch(), script.getRun(2).ownership().epoch());
            assertStoredOnAllWorkers(script, blobs);
        }
    }

    @Test
    void keepsUncommittedSnapshotDuringAPauseOfOverAnHour() {
        try (var script = new ScriptedRun(1, SNAPSHOT_VARIANT, 3)) {
            pauseBeforeSnapshotCommit(script, 1);

            script.runFor(3700 * SECOND_NANOS);

            script.resumeRun();
            assertStoredOnAllWorkers(script, awaitSnapshotBlobs(script, 1));
        }
    }

    /** Pauses the run once {@link #SNAPSHOT_TICK} has passed the barrier, and lets it replicate the snapshot. */
    private static void pauseBeforeSnapshotCommit(ScriptedRun script, long runId) {
        script.runUntil(
                "the request for the snapshot",
                () -> script.cluster.lastSnapshotTickByRun.getOrDefault(runId, -1) == SNAPSHOT_TICK);
        if (runId == 1) {
            script.pauseRun();
        } else {
            script.cluster.commitLog.applyDirectly(new Command.SetPaused(runId, true));
        }
        script.runFor(5 * SECOND_NANOS);
        assertTrue(script.getRun(runId).getCommittedTick() < SNAPSHOT_TICK);
    }

    private static List<BlobRef> awaitSnapshotBlobs(ScriptedRun script, long runId) {
        Supplier<Optional<Artifacts.Snapshot>> findSnapshot =
                () -> script.getRun(runId).artifacts().findSnapshot(SNAPSHOT_TICK);
        script.runUntil(
                "the registration of the snapshot", () -> findSnapshot.get().isPresent());
        return script.world.listShards(findSnapshot.get().orElseThrow());
    }

    private static void assertStoredOnAllWorkers(ScriptedRun script, List<BlobRef> blobs) {
        for (BlobRef blob : blobs) {
            String path = BlobFiles.getPath(blob);
            byte[] content = Objects.requireNonNull(script.world.blobContents.get(path));
            assertEquals(
                    3,
                    script.cluster.workers.stream()
                            .filter(worker -> worker.disk.hasFile(path, content))
                            .count(),
                    path);
        }
    }

    private static ScriptedRun startRunUntilFirstPart() {
        var script = new ScriptedRun(1, VARIANT, 3);
        script.runUntil("an output part", () -> !listDerivedFiles(script).isEmpty());
        return script;
    }

    /** Returns the paths of the workers' blobs, without the graph and the commit log's blobs. */
    private static Set<String> listDerivedFiles(ScriptedRun script) {
        Set<String> paths = script.cluster.workers.stream()
                .flatMap(worker -> worker.disk.listDirectory("blobs").stream())
                .map(name -> "blobs/" + name)
                .filter(path -> path.endsWith(".v1"))
                .collect(Collectors.toCollection(HashSet::new));
        script.cluster.workload.graph.listBlobs().forEach(blob -> paths.remove(BlobFiles.getPath(blob)));
        script.cluster.commitLog.getState().runs().stream()
                .flatMap(run -> run.listBlobs().streamLogBlobs())
                .forEach(blob -> paths.remove(BlobFiles.getPath(blob)));
        return paths;
    }
}
