package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers that answer every poll although their disk or their links have failed for good. */
class FailedDiskTest {
    /** An epidemic in 4 shards, with output rows and a snapshot at {@link #SNAPSHOT_TICK}. */
    private static final int EPIDEMIC_VARIANT = 31;

    private static final int SNAPSHOT_TICK = 40;

    @Test
    void startsRunBesideUnreadableDisk() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 4)) {
            script.cluster.workers.getFirst().disk.readFailureCount = Integer.MAX_VALUE;
            assertCompletes(script, 1);
        }
    }

    @Test
    void namesUnreadableDiskOfOnlyWorkerAndResumesAfterRepair() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            SimulatedDisk disk = script.cluster.workers.getFirst().disk;
            disk.readFailureCount = Integer.MAX_VALUE;
            script.runUntil(
                    "the reason",
                    () -> script.getRun(1).activity().waitReason().contains("On worker-0: The disk fails to read"));
            disk.readFailureCount = 0;
            assertCompletes(script, 1);
        }
    }

    @Test
    void keepsReplicaAfterTransientReadError() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            script.runUntilTick(100);
            Host worker = script.cluster.workers.getFirst();
            worker.kill();
            worker.disk.failingPathPrefix = "runs/";
            worker.disk.readFailureCount = 2;
            worker.start();
            assertCompletes(script, 1);
            assertEquals(0, worker.disk.readFailureCount);
            assertEquals(2, script.cluster.commitLog.getState().nextRunId(), "No shard is recomputed");
            assertFalse(hasEvent(script.getRun(1), RunEvent.Type.CORRUPTION));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsForkBesideReadOnlyDisk(boolean holdsSnapshot) {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 4)) {
            Host worker = prepareWorkerForFork(script, holdsSnapshot);
            worker.disk.isReadOnly = true;
            startWorker(script, worker);
            assertCompletes(script, script.forkRun(SNAPSHOT_TICK));
        }
    }

    @Test
    void startsForkBesideWorkerThatReachesNoOther() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 4)) {
            Host isolated = prepareWorkerForFork(script, false);
            var routes = new ArrayList<SimulatedNetwork.Route>();
            for (Host other : script.cluster.workers) {
                if (!other.equals(isolated)) {
                    routes.add(new SimulatedNetwork.Route(isolated.name, other.name));
                    routes.add(new SimulatedNetwork.Route(other.name, isolated.name));
                }
            }
            script.cluster.network.cutRoutes(routes);
            startWorker(script, isolated);
            assertCompletes(script, script.forkRun(SNAPSHOT_TICK));
        }
    }

    /** Only the fsyncs of blobs hang, as if the shards slept and wrote no log. They hold output parts and snapshots. */
    @ParameterizedTest
    @ValueSource(ints = {3, 4})
    void storesResultsBesideHungDisk(int machineCount) {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, machineCount)) {
            script.runUntilTick(100);
            Activity.ShardLayout layout = script.getRun(1).activity().shards().getFirst();
            Host worker = script.cluster.workers.stream()
                    .filter(host -> host.name.equals(layout.worker()))
                    .findFirst()
                    .orElseThrow();
            worker.disk.failingPathPrefix = "blobs/";
            worker.disk.isHung = true;
            assertCompletes(script, 1);
            RunRecord run = script.getRun(1);
            assertTrue(run.artifacts().findSnapshot(run.getCommittedTick()).isPresent());
        }
    }

    @Test
    void pausesWhileOnlyDiskHangs() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            script.runUntilTick(100);
            SimulatedDisk disk = script.cluster.workers.getFirst().disk;
            disk.isHung = true;
            script.runFor(15 * SECOND_NANOS);
            assertTrue(script.getRun(1).lifecycle().stall().isEmpty(), "A slow disk has not failed");
            script.runFor(15 * SECOND_NANOS);
            assertEquals(
                    Stall.Resource.DISK,
                    script.getRun(1).lifecycle().stall().orElseThrow().resource());
            disk.isHung = false;
            assertCompletes(script, 1);
        }
    }

    /** Completes run 1, and returns a stopped worker that has all graph files, and all or none of the snapshot's blobs. */
    private static Host prepareWorkerForFork(ScriptedRun script, boolean holdsSnapshot) {
        script.finishRuns();
        Host worker = script.cluster.workers.getFirst();
        worker.kill();
        List<BlobRef> snapshot = script.world.listShards(
                script.getRun(1).artifacts().findSnapshot(SNAPSHOT_TICK).orElseThrow());
        for (BlobRef blob : snapshot) {
            worker.disk.setFile(BlobFiles.getPath(blob), holdsSnapshot ? getContent(script, blob) : null);
        }
        for (BlobRef blob : script.cluster.workload.graph.shards()) {
            worker.disk.setFile(BlobFiles.getPath(blob), getContent(script, blob));
        }
        return worker;
    }

    private static void startWorker(ScriptedRun script, Host worker) {
        worker.start();
        script.runFor(10 * SECOND_NANOS);
    }

    private static byte[] getContent(ScriptedRun script, BlobRef blob) {
        return Objects.requireNonNull(script.world.blobContents.get(BlobFiles.getPath(blob)));
    }

    private static boolean hasEvent(RunRecord run, RunEvent.Type type) {
        return run.activity().events().stream().anyMatch(event -> event.type() == type);
    }

    private static void assertCompletes(ScriptedRun script, long runId) {
        script.finishRuns();
        assertEquals(RunState.COMPLETED, script.getRun(runId).lifecycle().phase());
    }
}
