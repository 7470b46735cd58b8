package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.TickHistory;
import java.io.IOException;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class StoredHistoryTest {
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

    private static Optional<TickHistory.Segment> findSegment(SimulatedClient client) {
        return client.findRun().flatMap(run -> run.progress().history().findLastSegment());
    }
}
