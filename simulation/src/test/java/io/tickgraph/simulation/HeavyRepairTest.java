package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HeavyRepairTest {

    @Test
    void spreadsRepairsDespiteEmptyWorker() {
        var world = new World(1);
        try (var cluster = new SimulatedCluster(world, Workload.getVariant(Workload.ALL_HEAVY_VARIANT))) {
            for (int machine = 0; machine < 5; machine++) {
                cluster.addWorker("machine-" + machine, SimulatedCluster.AMPLE_MEMORY_BYTES).computeSlowness = 2;
            }
            var client = new SimulatedClient(cluster, -1, -1);
            cluster.getHosts().forEach(Host::start);
            client.start();
            assertTrue(world.queue.runUntil(
                    () -> client.findRun().map(RunRecord::getCommittedTick).orElse(-1) >= 20, 60 * SECOND_NANOS));
            Host deadWorker = cluster.workers.getFirst();
            List<Integer> lostShards = IntStream.range(0, cluster.workload.spec.getShardCount())
                    .filter(shard -> getReplicaNames(client, shard).contains(deadWorker.name))
                    .boxed()
                    .toList();

            deadWorker.kill();
            Host emptyWorker = cluster.addWorker("empty-machine", SimulatedCluster.AMPLE_MEMORY_BYTES);
            emptyWorker.start();

            assertTrue(world.queue.runUntil(
                    () -> lostShards.stream()
                            .map(shard -> getReplicaNames(client, shard))
                            .allMatch(names ->
                                    names.size() >= Submission.FULL_REPLICA_COUNT && !names.contains(deadWorker.name)),
                    15 * SECOND_NANOS));
            List<Integer> receivedShards = lostShards.stream()
                    .filter(shard -> getReplicaNames(client, shard).contains(emptyWorker.name))
                    .toList();
            assertTrue(
                    receivedShards.size() <= lostShards.size() / 2,
                    "receivedShards=" + receivedShards + " of lostShards=" + lostShards);
            assertTrue(world.queue.runUntil(client::isFinished, 120 * SECOND_NANOS));
        }
    }

    private static List<String> getReplicaNames(SimulatedClient client, int shard) {
        return client.findRun().orElseThrow().activity().shards().get(shard).replicas();
    }
}
