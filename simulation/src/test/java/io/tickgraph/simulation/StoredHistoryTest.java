package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.coordinator.Coordinator;
import io.tickgraph.protocol.state.TickHistory;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.api.Test;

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
                host.kill();
                ScriptedRun.damageBlobs(host, blobs);
                host.start();
                var coordinator = (Coordinator) Objects.requireNonNull(host.process).node;
                script.runUntil("the catch-up of " + host.name, coordinator::hasCaughtUp);
                assertIntactCopies(script, host, blobs);
            }
        }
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
