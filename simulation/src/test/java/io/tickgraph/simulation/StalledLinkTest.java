package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.coordinator.ClusterService;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class StalledLinkTest {
    /** Seven shards whose vertices all send in every tick. */
    private static final int DENSE_VARIANT = 20;

    @Test
    void ticksContinueWhileOneLinkBetweenWorkersDeliversNothing() {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 4)) {
            script.cluster.minRelayWorkerCount = 3;
            for (Host worker : script.cluster.workers) {
                worker.computeSlowness = 0.5;
                worker.kill();
                worker.start();
            }
            script.runUntilTick(20);
            for (Host receiver : script.cluster.workers.subList(1, 4)) {
                long startCount = countCompletedTicks(script);
                Runnable heal = script.cluster.network.cutRoutes(
                        List.of(new SimulatedNetwork.Route(script.cluster.workers.getFirst().name, receiver.name)));
                script.runFor(300 * MILLISECOND_NANOS);
                heal.run();
                long tickCount = countCompletedTicks(script) - startCount;
                assertTrue(tickCount >= 5, "tickCount=" + tickCount + " without the link to " + receiver.name);
                script.runFor(800 * MILLISECOND_NANOS);
            }
            assertFalse(script.world.pathCounts.containsKey("event: TAKEOVER"));
            script.finishRuns();
        }
    }

    private static long countCompletedTicks(ScriptedRun script) {
        return script.cluster.coordinators.stream()
                .mapToLong(host -> ((ClusterService) Objects.requireNonNull(host.process).node)
                        .listTickTimes(1, 0)
                        .size())
                .sum();
    }
}
