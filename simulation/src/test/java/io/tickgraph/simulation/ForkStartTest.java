package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.RunFiles;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replicas of a fork start from links to its parent's snapshot. */
class ForkStartTest {
    /** An epidemic in 4 shards, with output rows and {@link #SNAPSHOT_TICK} in its {@code snapshot_ticks}. */
    private static final int VARIANT = 31;

    private static final int SNAPSHOT_TICK = 40;

    @ParameterizedTest(name = "machineCount={0}")
    @ValueSource(ints = {3, 6})
    void linksAllReplicasAndSurvivesItsParentAndARestart(int machineCount) {
        try (var script = new ScriptedRun(1, VARIANT, machineCount)) {
            long forkId = startPausedFork(script);
            List<BlobRef> blobs = script.world.listShards(
                    script.getRun(1).artifacts().findSnapshot(SNAPSHOT_TICK).orElseThrow());
            for (int shard = 0; shard < blobs.size(); shard++) {
                List<Host> holders = listHolders(script, forkId, shard);
                assertEquals(3, holders.size());
                for (Host holder : holders) {
                    assertSame(
                            holder.disk.getDurableFiles("blobs").get(BlobFiles.getPath(blobs.get(shard))),
                            holder.disk.getDurableFiles("runs").get(getCheckpointPath(forkId, shard)));
                }
            }

            script.deleteRun();
            script.cluster.commitLog.applyDirectly(new Command.DropSnapshot(forkId, SNAPSHOT_TICK));
            script.runFor(100 * SECOND_NANOS);
            script.cluster.workers.forEach(Host::kill);
            script.cluster.workers.forEach(Host::start);
            script.runFor(10 * SECOND_NANOS);

            finishFork(script, forkId);
            assertEquals(List.of(), script.listEvents(forkId, RunEvent.Type.CORRUPTION));
        }
    }

    @Test
    void copiesTheSnapshotOnDisksWithoutHardLinks() {
        try (var script = new ScriptedRun(1, VARIANT, 3)) {
            script.cluster.workers.stream().skip(1).forEach(worker -> worker.disk.hasHardLinks = false);

            finishFork(script, startPausedFork(script));
        }
    }

    @Test
    void refusesASnapshotWithoutItsMarker() {
        try (var script = new ScriptedRun(1, VARIANT, 3)) {
            long forkId = startPausedFork(script);
            Host worker = script.cluster.workers.getFirst();
            worker.kill();
            worker.hasDamagedFiles = true;
            List.copyOf(worker.disk.getFiles(RunFiles.getDirectory(forkId)).keySet()).stream()
                    .filter(path -> path.contains("/snapshot-0-"))
                    .forEach(path -> worker.disk.setFile(path, null));
            worker.start();
            script.runFor(10 * SECOND_NANOS);

            finishFork(script, forkId);
            assertFalse(script.listEvents(forkId, RunEvent.Type.CORRUPTION).isEmpty());
        }
    }

    @Test
    void waitsForTheFinalSnapshotOfItsParent() {
        try (var script = new ScriptedRun(1, VARIANT, 4)) {
            script.runUntil("the last tick", () -> script.getRun(1).lifecycle().phase() == RunState.COMPLETED);
            int tick = script.getRun(1).getCommittedTick();
            long forkId = script.forkRun(tick);
            assertTrue(script.getRun(forkId).isAwaitingSnapshot());

            finishFork(script, forkId);
        }
    }

    /** Returns a fork that has its replicas, and has committed no tick. */
    private static long startPausedFork(ScriptedRun script) {
        script.finishRuns();
        long forkId = script.forkRun(SNAPSHOT_TICK);
        script.runUntil(
                "the fork's admission", () -> script.getRun(forkId).lifecycle().isLive());
        script.cluster.commitLog.applyDirectly(new Command.SetPaused(forkId, true));
        script.runFor(5 * SECOND_NANOS);
        assertEquals(SNAPSHOT_TICK, script.getRun(forkId).getCommittedTick());
        return forkId;
    }

    private static void finishFork(ScriptedRun script, long forkId) {
        script.cluster.commitLog.applyDirectly(new Command.SetPaused(forkId, false));
        script.runUntil(
                "the fork's end", () -> script.getRun(forkId).lifecycle().isRetired());
        assertEquals(RunState.COMPLETED, script.getRun(forkId).lifecycle().getState());
        assertEquals(forkId + 1, script.cluster.commitLog.getState().nextRunId(), "the id after all recomputations");
    }

    private static List<Host> listHolders(ScriptedRun script, long runId, int shard) {
        return script.cluster.workers.stream()
                .filter(worker -> worker.disk.getDurableFiles("runs").containsKey(getCheckpointPath(runId, shard)))
                .toList();
    }

    private static String getCheckpointPath(long runId, int shard) {
        return RunFiles.getDirectory(runId) + "/" + RunFiles.CHECKPOINT_PREFIX + shard;
    }
}
