package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.protocol.run.TickTime;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunRecord;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class HandoverTest {
    /** Seven shards whose vertices all send in every tick. */
    private static final int DENSE_VARIANT = 20;

    private static final int DRAIN_TICK = 20;
    private static final int LAST_TICK = 140;
    private static final long RESEND_INTERVAL_NANOS = 200 * MILLISECOND_NANOS;

    @Test
    void migrationDoesNotWaitForResendTimer() {
        for (int seed = 0; seed < 20; seed++) {
            var world = new World(seed);
            try (var cluster = new SimulatedCluster(world, Workload.getVariant(DENSE_VARIANT))) {
                List<TickTime> tickTimes = drainWorkerDuringRun(cluster);

                assertTrue(world.pathCounts.containsKey("event: MIGRATION"), "seed=" + seed);
                assertFalse(tickTimes.isEmpty());
                assertEquals(
                        List.of(),
                        tickTimes.stream()
                                .filter(time -> time.durationNanos() >= RESEND_INTERVAL_NANOS)
                                .toList(),
                        "seed=" + seed);
            }
        }
    }

    /** Returns the simulated durations of the ticks after the drain. */
    private static List<TickTime> drainWorkerDuringRun(SimulatedCluster cluster) {
        for (int machine = 0; machine < 5; machine++) {
            cluster.addWorker("machine-" + machine, 1L << 40).computeSlowness = 0.5;
        }
        var client = new SimulatedClient(cluster, -1, -1);
        cluster.getHosts().forEach(Host::start);
        client.start();
        runUntilCommitted(cluster.world, client, DRAIN_TICK);
        cluster.commitLog.applyDirectly(new Command.SetDrained(cluster.workers.getFirst().name, true));
        runUntilCommitted(cluster.world, client, LAST_TICK);
        long runId = client.findRun().orElseThrow().id();
        return cluster.coordinators.stream()
                .map(host -> (ClusterService) Objects.requireNonNull(host.process).node)
                .flatMap(service -> service.listTickTimes(runId, DRAIN_TICK).stream())
                .toList();
    }

    private static void runUntilCommitted(World world, SimulatedClient client, int tick) {
        assertTrue(world.queue.runUntil(
                () -> client.findRun().map(RunRecord::getCommittedTick).orElse(-1) >= tick, 60 * SECOND_NANOS));
    }
}
