package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class SlowWorkerTest {
    /** Seven shards whose vertices all send in every tick. */
    private static final int DENSE_VARIANT = 20;

    @Test
    void shardsLeaveWorkerThatBecomesSlow() {
        var world = new World(1);
        try (var cluster = new SimulatedCluster(world, Workload.getVariant(DENSE_VARIANT))) {
            cluster.addMachines(4);
            var client = new SimulatedClient(cluster, -1, -1);
            cluster.getHosts().forEach(Host::start);
            client.start();
            Host slowWorker = cluster.workers.getFirst();
            assertTrue(world.queue.runUntil(() -> hasPrimary(client, slowWorker), 60 * SECOND_NANOS));

            slowWorker.computeSlowness = 20;

            assertTrue(world.queue.runUntil(() -> !hasPrimary(client, slowWorker), 60 * SECOND_NANOS));
            assertFalse(world.pathCounts.containsKey("event: TAKEOVER"));
        }
    }

    private static boolean hasPrimary(SimulatedClient client, Host worker) {
        return client.findRun().stream()
                .flatMap(run -> run.activity().shards().stream())
                .anyMatch(shard -> shard.worker().equals(worker.name));
    }
}
