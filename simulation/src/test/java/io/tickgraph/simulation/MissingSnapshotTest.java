package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Snapshots whose blobs have no live holder, for a while or for good, and exports that recompute one. */
class MissingSnapshotTest {
    /** An epidemic in 4 shards, with output rows and a snapshot at {@link #SNAPSHOT_TICK}. */
    private static final int EPIDEMIC_VARIANT = 31;

    private static final int SNAPSHOT_TICK = 40;

    @Test
    void keepsSnapshotsThroughAStaggeredRestart() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.finishRuns();
            List<List<BlobRef>> expectedSnapshots = script.world.listSnapshotShards(script.getRun(1));
            List<Host> holders = List.copyOf(script.cluster.workers);
            holders.forEach(Host::kill);
            script.cluster.addWorker("empty-machine", 1).start();
            script.runFor(120 * SECOND_NANOS);
            requestExport(script, SNAPSHOT_TICK);
            assertEquals(2, listRecomputations(script).size(), "The outputs and the snapshot are recomputed");

            holders.forEach(Host::start);
            script.runFor(120 * SECOND_NANOS);
            assertEquals(expectedSnapshots, script.world.listSnapshotShards(script.getRun(1)));
            assertFalse(isMissing(script, SNAPSHOT_TICK));
            assertEquals(List.of(), listRecomputations(script));
        }
    }

    @Test
    void recomputesLostSnapshotsOnDemand() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.finishRuns();
            script.destroyBlobs(script.world.listSnapshotShards(script.getRun(1)).stream()
                    .flatMap(List::stream)
                    .toList());
            script.runFor(20 * SECOND_NANOS);
            for (String workerName : List.of(script.cluster.workers.getFirst().name, "unreachable")) {
                assertTrue(getService(script).areBlobsReplicated(script.cluster.commitLog.getState(), workerName));
            }

            int finalTick = script.getRun(1).getCommittedTick();
            assertTrue(isMissing(script, finalTick));
            requestExport(script, finalTick);
            script.finishRuns();
            assertFalse(isMissing(script, finalTick));

            long forkId = script.forkRun(SNAPSHOT_TICK);
            script.finishRuns();
            assertEquals(RunState.COMPLETED, script.getRun(forkId).lifecycle().getState());
        }
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void recomputesLostOutputsAlthoughTheLeaderPauses(int seed) throws IOException {
        try (var script = new ScriptedRun(seed, EPIDEMIC_VARIANT, 3)) {
            script.finishRuns();
            script.destroyBlobs(script.getRun(1).listBlobs().outputParts());
            for (int pauseCount = 0; pauseCount < 3; pauseCount++) {
                script.runFor(25 * SECOND_NANOS);
                script.cluster.coordinators.forEach(
                        host -> Objects.requireNonNull(host.process).setPaused(true));
                script.runFor(3 * SECOND_NANOS / 2);
                script.cluster.coordinators.forEach(
                        host -> Objects.requireNonNull(host.process).setPaused(false));
            }
            assertTrue(script.world.pathCounts.containsKey("recovery: recomputation for OUTPUTS"));
        }
    }

    @Test
    void repeatsAFailedExportLater() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.runUntilTick(20);
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            requestExport(script, 10);
            for (int attempt = 0; attempt < 2; attempt++) {
                script.runUntil(
                        "a started recomputation",
                        () -> listRecomputations(script).getFirst().lifecycle().isLive());
                RunRecord run = listRecomputations(script).getFirst();
                script.cluster.commitLog.applyDirectly(new Command.UpdateRun(
                        run.id(), run.ownership().epoch(), Long.MAX_VALUE, List.of(new RunChange.Fail("killed"))));
            }
            assertEquals(
                    "killed", listRecomputations(script).getFirst().lifecycle().failure());
            script.runUntil("the expiry", () -> listRecomputations(script).isEmpty());
            requestExport(script, 10);
            script.finishRuns();
            assertFalse(isMissing(script, 10));
            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
        }
    }

    private static void requestExport(ScriptedRun script, int tick) {
        script.cluster.commitLog.applyDirectly(Command.Recompute.createForSnapshot(1, tick)
                .skipMissingSnapshots(script.getRun(1), getService(script)::isSnapshotMissing));
    }

    private static boolean isMissing(ScriptedRun script, int tick) {
        Artifacts.Snapshot snapshot =
                script.getRun(1).artifacts().findSnapshot(tick).orElseThrow();
        return getService(script).isSnapshotMissing(snapshot);
    }

    private static List<RunRecord> listRecomputations(ScriptedRun script) {
        return script.cluster.commitLog.getState().getRecomputations(1);
    }

    private static ClusterService getService(ScriptedRun script) {
        return (ClusterService) Objects.requireNonNull(script.cluster.coordinators.getFirst().process).node;
    }
}
