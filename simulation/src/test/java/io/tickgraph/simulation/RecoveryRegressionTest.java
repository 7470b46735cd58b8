package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.RunFiles;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted faults that expose bugs which random seeds once found. Here a seed varies only the timing. */
class RecoveryRegressionTest {
    /** An epidemic in 4 shards, with output rows and a snapshot at {@link #SNAPSHOT_TICK}. */
    private static final int EPIDEMIC_VARIANT = 31;

    private static final int SNAPSHOT_TICK = 40;

    /** {@code signal-audit} in 5 shards, with signals in every tick and {@code verify = "all"}. */
    private static final int AUDIT_VARIANT = 4;

    static LongStream listSeeds() {
        return LongStream.range(0, 5);
    }

    /** For a bug that only a few timings expose. */
    static LongStream listManySeeds() {
        return LongStream.range(0, 100);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void recomputesSnapshotThatForkAwaits(long seed) {
        try (var script = new ScriptedRun(seed, EPIDEMIC_VARIANT, 3)) {
            script.runUntilTick(20);
            assertTrue(script.getRun(script.forkRun(20)).isAwaitingSnapshot());
            script.finishRuns();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void endsOutputPartAtForkTick(long seed) {
        try (var script = new ScriptedRun(seed, EPIDEMIC_VARIANT, 3)) {
            script.runUntil(
                    "unsealed rows",
                    () -> script.getRun(1).getOutputTick() < script.getRun(1).getCommittedTick());
            int forkTick = script.getRun(1).getCommittedTick();
            long forkId = script.forkRun(forkTick);
            script.finishRuns();
            List<Artifacts.OutputPart> parts = script.getRun(forkId).artifacts().outputParts();
            assertTrue(parts.stream().anyMatch(part -> part.lastTick() == forkTick), parts::toString);
            assertFalse(parts.stream().anyMatch(part -> part.firstTick() <= forkTick && part.lastTick() > forkTick));
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void detectsGraphFileDamagedAfterVerification(long seed) {
        try (var script = new ScriptedRun(seed, EPIDEMIC_VARIANT, 3)) {
            script.runUntilTick(10);
            script.damageBlobsOnTwoWorkers(script.cluster.workload.graph.shards());
            script.cluster.workers.getLast().kill();
            script.runUntil("a corruption event", () -> script.world.pathCounts.containsKey("event: CORRUPTION"));
            script.cluster.workers.getLast().start();
            script.finishRuns();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void refetchesSnapshotDamagedAfterVerification(long seed) {
        try (var script = new ScriptedRun(seed, EPIDEMIC_VARIANT, 3)) {
            script.runUntilTick(SNAPSHOT_TICK + 10);
            List<BlobRef> blobs = script.world.listShards(
                    script.getRun(1).artifacts().findSnapshot(SNAPSHOT_TICK).orElseThrow());
            List<String> intactCopies = readCopies(script, blobs);
            script.damageBlobsOnTwoWorkers(blobs);
            assertFalse(script.getRun(script.forkRun(SNAPSHOT_TICK)).isAwaitingSnapshot());
            script.finishRuns();
            // A replica that first gets a peer's checkpoint never reads its own copy, which awaits the scrubber.
            long damagedCount = readCopies(script, blobs).stream()
                    .filter(copy -> !intactCopies.contains(copy))
                    .count();
            assertTrue(damagedCount < 2L * blobs.size(), "No damaged copy was fetched again");
        }
    }

    /** Returns the hexadecimal content of each worker's copy of each of {@code blobs}. */
    private static List<String> readCopies(ScriptedRun script, List<BlobRef> blobs) {
        return script.cluster.workers.stream()
                .flatMap(worker -> blobs.stream()
                        .map(blob -> worker.disk.getDurableFiles("blobs").get(BlobFiles.getPath(blob))))
                .map(inode -> inode == null ? "" : HexFormat.of().formatHex(inode.content, 0, inode.sizeBytes))
                .toList();
    }

    /** The durability oracle fails the test if the restarted worker reports the unsynced records as durable. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void rewritesLogAfterKillThatFollowsFailedFsync(long seed) {
        restartAfterFailedFsync(seed, 0);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void claimsNoRecordWhileFullDiskPreventsRewritingTheLog(long seed) {
        restartAfterFailedFsync(seed, 3 * SECOND_NANOS);
    }

    private static void restartAfterFailedFsync(long seed, long fullDiskNanos) {
        try (var script = new ScriptedRun(seed, AUDIT_VARIANT, 3)) {
            script.runUntilTick(2);
            Host worker = script.cluster.workers.getFirst();
            worker.disk.syncFailureProbability = 0.5;
            script.runUntil(
                    "a failed fsync of the log",
                    () -> worker.disk.getDurableFiles(RunFiles.getDirectory(1)).entrySet().stream()
                            .anyMatch(file ->
                                    file.getKey().contains(RunFiles.SEGMENT_PREFIX) && file.getValue().hasFailedSync));
            worker.kill();
            worker.disk.syncFailureProbability = 0;
            worker.disk.isFull = fullDiskNanos > 0;
            worker.start();
            script.runFor(fullDiskNanos);
            worker.disk.isFull = false;
            script.finishRuns();
        }
    }

    /** The promise checker fails the test if a tick with one copy is committed once the run requires two. */
    @ParameterizedTest
    @MethodSource("listManySeeds")
    void commitsWithNewReplicaCountWhenSecondMachineJoins(long seed) {
        try (var script = new ScriptedRun(seed, EPIDEMIC_VARIANT, 1)) {
            script.runUntilTick(10);
            script.cluster
                    .addWorker("joining-machine", SimulatedCluster.AMPLE_MEMORY_BYTES)
                    .start();
            script.finishRuns();
            assertEquals(2, script.getRun(1).submission().replicaCount());
        }
    }

    @Test
    void freesExecutorsOnWorkerThatNoLayoutNames() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.runUntilTick(20);
            script.pauseRun();
            Host worker = script.cluster.workers.getFirst();
            script.cluster
                    .addWorker(worker.machine, SimulatedCluster.AMPLE_MEMORY_BYTES)
                    .start();
            script.runUntil("an executor", () -> getUsedMemoryBytes(script, worker) > 0);
            SimulatedProcess process = Objects.requireNonNull(worker.process);
            process.setPaused(true);
            script.runUntil(
                    "a layout without the worker",
                    () -> !script.getRun(1).activity().workerNames().contains(worker.name)
                            && script.getRun(1).activity().shards().stream()
                                    .noneMatch(shard -> shard.replicas().contains(worker.name)));
            script.cluster.coordinators.forEach(Host::kill);
            script.cluster.coordinators.forEach(Host::start);
            script.runFor(20 * SECOND_NANOS);
            process.setPaused(false);
            script.runFor(20 * SECOND_NANOS);

            assertEquals(0, getUsedMemoryBytes(script, worker));
        }
    }

    private static long getUsedMemoryBytes(ScriptedRun script, Host worker) {
        var service = (ClusterService) Objects.requireNonNull(script.cluster.coordinators.getFirst().process).node;
        return service.getWorkers().stream()
                .filter(view -> view.identity().name().equals(worker.name))
                .findFirst()
                .orElseThrow()
                .capacity()
                .getUsedMemoryBytes();
    }

    /** A recovery after {@link #SNAPSHOT_TICK} starts there, so it cannot restore the blobs with earlier ticks. */
    @ParameterizedTest
    @ValueSource(ints = {15, SNAPSHOT_TICK + 20})
    void recoversAfterLossOfAllReplicasAndHistoryBlobs(int tick) {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            script.runUntilTick(tick);
            script.pauseRun();
            script.runFor(5 * SECOND_NANOS);
            List<String> paths = script.getRun(1).getHistory().storedSegments().stream()
                    .map(segment -> BlobFiles.getPath(segment.blob()))
                    .toList();
            assertFalse(paths.isEmpty());
            for (Host host : script.cluster.getHosts()) {
                host.kill();
                NavigableMap<String, Inode> image = host.disk.createCrashImage();
                image.keySet().removeIf(path -> paths.contains(path) || path.startsWith(RunFiles.getDirectory(1)));
                host.disk.restoreImage(image);
                host.start();
            }
            script.resumeRun();
            script.finishRuns();

            Host coordinator = script.cluster.coordinators.getFirst();
            assertEquals(
                    tick < SNAPSHOT_TICK,
                    coordinator.disk.getDurableFiles("blobs").keySet().containsAll(paths));
        }
    }

    @Test
    void auditsOneShardAtATimeOnOneMachine() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 1)) {
            script.runUntil("an audit", () -> !script.cluster.selfAuditedShards.isEmpty());

            assertEquals(1, script.cluster.selfAuditedShards.size());
            script.finishRuns();
        }
    }

    @Test
    void replacesFormerPrimaryWithOwnVersionOfCommittedTick() {
        assertTrue(
                LongStream.range(0, 200)
                                .filter(RecoveryRegressionTest::isolateMiscalculatingPrimary)
                                .count()
                        > 0,
                "No isolated primary miscalculated a tick");
    }

    /** Returns whether the primary logged a wrong result of its last tick. */
    private static boolean isolateMiscalculatingPrimary(long seed) {
        try (var script = new ScriptedRun(seed, AUDIT_VARIANT, 4)) {
            script.runUntilTick(20);
            String primary = script.getRun(1).activity().shards().getFirst().worker();
            script.cluster.engine.miscalculatingShard = 0;
            script.runFor(5 * MILLISECOND_NANOS);
            Runnable heal = script.cluster.network.cutRoutes(script.cluster.getHosts().stream()
                    .map(host -> new SimulatedNetwork.Route(primary, host.name))
                    .toList());
            script.runFor(6 * SECOND_NANOS);
            heal.run();
            script.finishRuns();
            return script.getRun(1).activity().events().stream()
                    .anyMatch(event -> event.detail().contains("could not be reproduced"));
        }
    }
}
