package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Activity;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import io.tickgraph.storage.BlobFiles;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RackTest {
    /** Seven shards whose vertices all send in every tick. */
    private static final int DENSE_VARIANT = 20;

    private static final int RACK_COUNT = 4;
    private static final int MACHINES_PER_RACK = 4;

    @Test
    void storesNoGraphFileInOneRack() {
        try (var cluster = new SimulatedCluster(new World(1), Workload.getVariant(DENSE_VARIANT))) {
            addRack(cluster, "a", 6);
            addRack(cluster, "b", 1);
            var client = new SimulatedClient(cluster, -1, -1);
            client.submitsRun = false;
            cluster.getHosts().forEach(Host::start);
            cluster.world.queue.runUntil(() -> false, 3 * SECOND_NANOS);
            client.start();
            assertTrue(cluster.world.queue.runUntil(
                    () -> !cluster.commitLog.getState().graphs().isEmpty(), 60 * SECOND_NANOS));
            assertTrue(holdsGraph(cluster, cluster.workers.getLast()));
        }
    }

    @Test
    void copiesGraphAndReplicasToRacksThatJoinLater() {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 8)) {
            script.runUntilTick(5);
            script.pauseRun();
            addRack(script.cluster, "b", 1);
            addRack(script.cluster, "c", 1);
            script.cluster.workers.forEach(Host::start);
            List<String> names = List.of(script.cluster.workers.get(8).name, script.cluster.workers.get(9).name);
            script.runUntil(
                    "replicas in three racks",
                    () -> script.getRun(1).activity().shards().stream()
                            .allMatch(shard -> shard.replicas().containsAll(names)));
        }
    }

    @Test
    void repairsGraphThatIsStoredInOneRack() {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 3)) {
            script.finishRuns();
            addRack(script.cluster, "b", 1);
            script.cluster.workers.getLast().start();
            script.runUntil("the copies", () -> holdsGraph(script.cluster, script.cluster.workers.getLast()));
        }
    }

    @Test
    void keepsOnlyCopyInAnotherRackUnderDiskPressure() throws IOException {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 3)) {
            script.finishRuns();
            addRack(script.cluster, "b", 1);
            Host other = script.cluster.workers.getLast();
            other.start();
            script.runUntil("the copies", () -> holdsGraph(script.cluster, other));
            other.disk.capacityBytes = 32 << 20;
            script.runFor(60 * SECOND_NANOS);
            other.disk.syncDirectory("blobs"); // A deletion is not synced.
            assertTrue(holdsGraph(script.cluster, other));
        }
    }

    private static void addRack(SimulatedCluster cluster, String rack, int machineCount) {
        for (int machine = 0; machine < machineCount; machine++) {
            cluster.addWorker(rack + machine, SimulatedCluster.AMPLE_MEMORY_BYTES).rack = rack;
        }
    }

    private static boolean holdsGraph(SimulatedCluster cluster, Host host) {
        return cluster.workload.graph.shards().stream()
                .allMatch(blob -> host.disk.getDurableFiles("blobs").containsKey(BlobFiles.getPath(blob)));
    }

    @Test
    void losesRackWithoutPause() {
        for (int lostRack = 0; lostRack < RACK_COUNT; lostRack++) {
            var world = new World(lostRack);
            try (var cluster = new SimulatedCluster(world, Workload.getVariant(DENSE_VARIANT))) {
                cluster.addMachines(RACK_COUNT * MACHINES_PER_RACK);
                cluster.workers.forEach(
                        host -> host.rack = "rack-" + cluster.workers.indexOf(host) / MACHINES_PER_RACK);
                var client = new SimulatedClient(cluster, -1, -1);
                cluster.getHosts().forEach(Host::start);
                client.start();
                assertTrue(world.queue.runUntil(
                        () -> client.findRun().map(RunRecord::getCommittedTick).orElse(-1) >= 20, 60 * SECOND_NANOS));
                for (Activity.ShardLayout shard :
                        client.findRun().orElseThrow().activity().shards()) {
                    long rackCount = cluster.workers.stream()
                            .filter(host -> shard.replicas().contains(host.name))
                            .map(host -> host.rack)
                            .distinct()
                            .count();
                    assertTrue(rackCount >= Submission.FULL_REPLICA_COUNT, shard::toString);
                }

                List<Host> lostHosts =
                        cluster.workers.subList(lostRack * MACHINES_PER_RACK, (lostRack + 1) * MACHINES_PER_RACK);
                boolean losesPrimary = client.findRun().orElseThrow().activity().shards().stream()
                        .anyMatch(shard -> lostHosts.stream().anyMatch(host -> host.name.equals(shard.worker())));
                lostHosts.forEach(Host::cutPower);

                assertTrue(world.queue.runUntil(
                        () -> client.findRun().orElseThrow().getCommittedTick() >= 100, 20 * SECOND_NANOS));
                assertTrue(!losesPrimary || world.pathCounts.containsKey("event: TAKEOVER"));
                assertFalse(world.pathCounts.containsKey("event: PAUSE"));
            }
        }
    }
}
