package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.coordinator.Coordinator;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.HistoryFile;
import io.tickgraph.protocol.state.Progress;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoredHistoryTest {
    /** An epidemic in 4 shards, with output rows and a snapshot at tick 40. */
    private static final int EPIDEMIC_VARIANT = 31;

    @Test
    void everyCoordinatorHoldsHistoryBeforeItLeavesCommitLog() throws IOException {
        var world = new World(1);
        try (var cluster = new SimulatedCluster(world, Workload.getVariant(0))) {
            cluster.addMachines(3);
            var client = new SimulatedClient(cluster, -1, -1);
            cluster.getHosts().forEach(Host::start);
            client.start();

            assertTrue(world.queue.runUntil(() -> findSegment(client).isPresent(), 300 * SECOND_NANOS));

            String sha256 = findSegment(client).orElseThrow().blob().sha256();
            for (Host coordinator : cluster.coordinators) {
                assertTrue(
                        coordinator.disk.listDirectory("blobs").stream().anyMatch(name -> name.startsWith(sha256)),
                        coordinator.name);
            }
        }
    }

    @Test
    void coordinatorReplacesCorruptHistoryBeforeItVotes() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.finishRuns();
            script.runFor(10 * SECOND_NANOS);
            List<BlobRef> blobs = script.getRun(1).listBlobs().histories();
            assertFalse(blobs.isEmpty());
            for (Host host : script.cluster.coordinators) {
                delayScrubbing(script, host);
                host.kill();
                ScriptedRun.damageBlobs(host, blobs);
                host.start();
                var coordinator = (Coordinator) Objects.requireNonNull(host.process).node;
                script.runUntil("the catch-up of " + host.name, coordinator::hasCaughtUp);
                assertIntactCopies(script, host, blobs);
            }
        }
    }

    @Test
    void restoresLostHistoryForAForkInsideIt() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            List<BlobRef> blobs = destroyHistory(script);
            long forkId = script.forkRun(findInteriorTick(script));
            script.runUntil(
                    "the restoration", () -> script.getRun(forkId).lifecycle().isRetired());
            script.runFor(100 * SECOND_NANOS);
            assertEquals(RunState.COMPLETED, script.getRun(forkId).lifecycle().getState());
            script.cluster.coordinators.forEach(host -> assertIntactCopies(script, host, blobs));
        }
    }

    @Test
    void failsForkInsideLostHistoryOfADeletedRun() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            destroyHistory(script);
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            long forkId = script.forkRun(findInteriorTick(script));
            script.cluster.commitLog.applyDirectly(new Command.DeleteRun(1));
            script.runUntil(
                    "the failure", () -> script.getRun(forkId).lifecycle().isRetired());
            String failure = script.getRun(forkId).lifecycle().failure();
            assertTrue(failure.contains("no process has the history blob"), failure);
        }
    }

    /** A fork inside a blob cannot reproduce the blob, which also has later ticks. */
    @ParameterizedTest(name = "isInsideBlob={0}")
    @ValueSource(booleans = {false, true})
    void restoresHistoryThatAForkSharesWithItsDeletedParent(boolean isInsideBlob) throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            List<BlobRef> blobs = storeHistory(script);
            int sharedTick = findInteriorTick(script);
            int forkTick = isInsideBlob ? sharedTick : script.getRun(1).getCommittedTick();
            List<String> expectedTicks = readStoredTicks(script, 1, forkTick);
            long forkId = script.forkRun(forkTick);
            script.finishRuns();
            script.deleteRun();
            script.destroyBlobs(blobs);
            long readerId = script.cluster.commitLog.getState().nextRunId();
            script.cluster.commitLog.applyDirectly(new Command.SubmitRun(
                    "reader",
                    0,
                    script.cluster.workload.spec,
                    3,
                    Optional.of(new Command.ForkPoint(forkId, isInsideBlob ? sharedTick - 1 : sharedTick))));
            script.runUntil(
                    "the end of the reader",
                    () -> script.getRun(readerId).lifecycle().isRetired());
            script.runFor(100 * SECOND_NANOS);

            assertEquals("", script.getRun(readerId).lifecycle().failure());
            assertEquals(2, script.cluster.commitLog.getState().runs().size(), "A recomputation remains");
            for (long runId : List.of(forkId, readerId)) {
                List<BlobRef> restoredBlobs = script.getRun(runId).listBlobs().histories();
                script.cluster.coordinators.forEach(host -> assertIntactCopies(script, host, restoredBlobs));
            }
            assertEquals(expectedTicks, readStoredTicks(script, forkId, forkTick));
        }
    }

    /** Format version 1 stored all ticks of a fork in one blob, which cannot be encoded again. */
    @Test
    void restoresHistoryBlobThatCrossesAForkPoint() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            storeHistory(script);
            long forkId = script.forkRun(findInteriorTick(script));
            script.finishRuns();
            script.runFor(10 * SECOND_NANOS);
            RunRecord fork = script.getRun(forkId);
            int lastTick = fork.getCommittedTick();
            List<String> expectedTicks = readStoredTicks(script, forkId, lastTick);
            script.deleteRun();

            var segment = new TickHistory.Segment(forkId, new BlobRef("1".repeat(64), 1), lastTick);
            var history = new TickHistory(List.of(), List.of(), List.of(segment));
            var stored = new RunRecord(
                    forkId,
                    fork.submission(),
                    fork.lifecycle(),
                    fork.ownership(),
                    new Progress(history, Optional.empty(), List.of(), 0),
                    fork.artifacts(),
                    fork.activity());
            var page = new BlobRef("2".repeat(64), 1);
            script.cluster.checker.isEnabled = false; // It rejects the blobs that no process has stored.
            script.cluster.commitLog.applyDirectly(new Command.Batch(List.of(
                    new Command.StoreRuns(Long.MAX_VALUE, page, Set.of(forkId)),
                    new Command.RestoreRuns(page, List.of(stored)))));
            assertEquals(List.of(segment), script.getRun(forkId).getHistory().storedSegments());

            script.runUntil(
                    "the restoration",
                    () -> !script.getRun(forkId).listBlobs().histories().contains(segment.blob()));
            script.runFor(10 * SECOND_NANOS);
            assertEquals(expectedTicks, readStoredTicks(script, forkId, lastTick));
            assertEquals(1, script.cluster.commitLog.getState().runs().size(), "A recomputation remains");
        }
    }

    /** An operator replaces each coordinator's disk as soon as the previous one votes. Each new disk fails for a minute. */
    @Test
    void coordinatorAwaitsHistoryThatOthersHoldBeforeItVotes() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            List<BlobRef> blobs = storeHistory(script);
            script.cluster.workers.forEach(Host::kill);
            for (Host host : script.cluster.coordinators) {
                Coordinator coordinator = restartWithoutBlobs(host, blobs);
                host.disk.isReadOnly = true;
                assertFalse(
                        script.world.queue.runUntil(coordinator::hasCaughtUp, 60 * SECOND_NANOS),
                        host.name + " votes without the history");
                host.disk.isReadOnly = false;
                script.runUntil("the catch-up of " + host.name, coordinator::hasCaughtUp);
            }

            script.cluster.coordinators.forEach(host -> host.disk.isReadOnly = false);
            script.runFor(30 * SECOND_NANOS);

            script.cluster.coordinators.forEach(host -> assertIntactCopies(script, host, blobs));
        }
    }

    @Test
    void coordinatorVotesWithoutAHistoryOnlyIfAQuorumReportsNoCopy() throws IOException {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            List<BlobRef> blobs = storeHistory(script);
            script.cluster.workers.forEach(Host::kill);
            for (Host host : script.cluster.coordinators) {
                restartWithoutBlobs(host, blobs);
            }
            script.runFor(5 * SECOND_NANOS);
            List<Host> followers = script.cluster.coordinators.stream()
                    .filter(host -> !host.name.equals(script.cluster.commitLog.getLeaderName()))
                    .toList();
            Runnable restoreRoute = script.cluster.network.cutRoutes(
                    List.of(new SimulatedNetwork.Route(followers.getLast().name, followers.getFirst().name)));
            Coordinator coordinator = restartWithoutBlobs(followers.getFirst(), blobs);
            assertFalse(script.world.queue.runUntil(coordinator::hasCaughtUp, 60 * SECOND_NANOS));

            restoreRoute.run();

            assertTrue(script.world.queue.runUntil(coordinator::hasCaughtUp, 60 * SECOND_NANOS));
        }
    }

    @Test
    void failsOnlyTheForkIfRecomputedTicksHaveAnotherHash() {
        try (var script = new ScriptedRun(1, EPIDEMIC_VARIANT, 3)) {
            script.runUntil(
                    "two resident ticks",
                    () -> script.getRun(1).getHistory().tail().size() >= 2);
            script.cluster.checker.isEnabled = false; // It rejects every failed run.
            TickHistory history = script.getRun(1).getHistory();
            var segment = new TickHistory.Segment(1, new BlobRef("1".repeat(64), 1), history.getLastTick());
            script.cluster.commitLog.applyDirectly(
                    new Command.StoreTicks(1, history.getFirstResidentTick(), List.of(segment)));
            long forkId = script.forkRun(history.getFirstResidentTick());
            script.runUntil(
                    "the failure", () -> script.getRun(forkId).lifecycle().hasFailure());
            long expectedRunId = script.cluster.commitLog.getState().nextRunId();
            script.runFor(200 * SECOND_NANOS);
            assertEquals(expectedRunId, script.cluster.commitLog.getState().nextRunId(), "The attempts continue");
            assertEquals(RunState.COMPLETED, script.getRun(1).lifecycle().getState());
            assertEquals("", script.getRun(1).lifecycle().getReason());
        }
    }

    /** Stores small blobs, with which a scrub is busy for seconds before it reaches the histories. */
    private static void delayScrubbing(ScriptedRun script, Host host) {
        var coordinator = (Coordinator) Objects.requireNonNull(host.process).node;
        IntStream.range(0, 256)
                .forEach(value ->
                        coordinator.getBlobNode().storeBlob(output -> output.write(value), _ -> {}, Assertions::fail));
        script.runFor(5 * SECOND_NANOS);
    }

    private static List<String> readStoredTicks(ScriptedRun script, long runId, int lastTick) {
        List<String> ticks = script.getRun(runId).getHistory().listSegments(0, lastTick).stream()
                .flatMap(segment -> HistoryFile.decode(
                        Objects.requireNonNull(script.world.blobContents.get(BlobFiles.getPath(segment.blob()))))
                        .getRange(0, segment.lastTick())
                        .stream())
                .map(summary -> summary.tick() + " " + summary.digest() + " " + Arrays.toString(summary.counters()))
                .toList();
        assertEquals(lastTick + 1, ticks.size());
        return ticks;
    }

    private static Coordinator restartWithoutBlobs(Host host, List<BlobRef> blobs) throws IOException {
        host.kill();
        for (BlobRef blob : blobs) {
            host.disk.deletePath(BlobFiles.getPath(blob));
        }
        host.start();
        return (Coordinator) Objects.requireNonNull(host.process).node;
    }

    private static List<BlobRef> storeHistory(ScriptedRun script) {
        script.finishRuns();
        script.runFor(10 * SECOND_NANOS);
        List<BlobRef> blobs = script.getRun(1).listBlobs().histories();
        assertFalse(blobs.isEmpty());
        return blobs;
    }

    private static List<BlobRef> destroyHistory(ScriptedRun script) throws IOException {
        List<BlobRef> blobs = storeHistory(script);
        script.destroyBlobs(blobs);
        return blobs;
    }

    /** Returns a tick without a snapshot that is not the last of its blob. */
    private static int findInteriorTick(ScriptedRun script) {
        RunRecord run = script.getRun(1);
        return IntStream.range(1, run.getCommittedTick())
                .filter(tick -> run.artifacts().findSnapshot(tick).isEmpty())
                .filter(tick -> run.getHistory().listSegments(tick, tick + 1).size() == 1)
                .findFirst()
                .orElseThrow();
    }

    private static void assertIntactCopies(ScriptedRun script, Host host, List<BlobRef> blobs) {
        for (BlobRef blob : blobs) {
            String path = BlobFiles.getPath(blob);
            assertTrue(
                    host.disk.hasFile(path, Objects.requireNonNull(script.world.blobContents.get(path))),
                    host.name + " has no intact copy of " + path);
        }
    }

    private static Optional<TickHistory.Segment> findSegment(SimulatedClient client) {
        return client.findRun().flatMap(run -> run.progress().history().findLastSegment());
    }
}
