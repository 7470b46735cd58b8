package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Once every process is back, a recovery must take the time of its work, and not that of a timeout or backoff. */
class MassRestartTest {
    /** Seven shards whose vertices all send in every tick. */
    private static final int DENSE_VARIANT = 20;

    /** Below the discovery timeout and the shortest isolation. */
    private static final long MAX_RECOVERY_NANOS = 4 * SECOND_NANOS;

    static LongStream listSeeds() {
        return LongStream.range(0, 30);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void commitsSoonAfterLastProcessReturns(long seed) {
        try (var script = new ScriptedRun(seed, DENSE_VARIANT, 3 + (int) (seed % 5))) {
            World world = script.world;
            script.runUntilTick(20);
            var hosts = new ArrayList<>(script.cluster.workers);
            if (seed % 3 == 0) {
                hosts.addAll(script.cluster.coordinators);
            }
            long failureSpreadNanos = world.drawNanos(1, 2000);
            long downtimeNanos = world.drawNanos(100, 70_000);
            long returnSpreadNanos = world.drawNanos(100, 20_000);
            long lastReturnNanos = 0;
            for (Host host : hosts) {
                long failureNanos = world.random.nextLong(failureSpreadNanos);
                long absenceNanos = downtimeNanos + world.random.nextLong(returnSpreadNanos);
                world.queue.schedule(failureNanos, () -> interruptHost(world, host, absenceNanos));
                lastReturnNanos = Math.max(lastReturnNanos, failureNanos + absenceNanos);
            }
            script.runFor(lastReturnNanos);

            long startNanos = world.queue.getNanos();
            // The first commit may consist of ticks that were executed before the failures.
            for (int commitCount = 0; commitCount < 2; commitCount++) {
                script.runUntilTick(
                        Math.min(script.getRun(1).getCommittedTick() + 1, script.cluster.workload.spec.finalTick()));
            }

            long recoveryNanos = world.queue.getNanos() - startNanos;
            assertTrue(recoveryNanos < MAX_RECOVERY_NANOS, "seed=" + seed + " has recoveryNanos=" + recoveryNanos);
            script.finishRuns();
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 2, 3, 4})
    void recordsRestartOfAllProcessesAsOneEvent(long seed) {
        try (var script = new ScriptedRun(seed, DENSE_VARIANT, 5)) {
            script.runUntilTick(40);
            int eventCount = script.getRun(1).activity().events().size();
            int[] recoveryCounts = script.getRun(1).activity().recoveryCounts();

            for (Host host : script.cluster.getHosts()) {
                host.kill();
                script.world.queue.schedule(5 * SECOND_NANOS + script.world.drawNanos(1, 1000), host::start);
            }
            script.runUntilTick(script.getRun(1).getCommittedTick() + 30);

            assertEquals(
                    List.of("RESTART"),
                    script.getRun(1).activity().events().stream()
                            .skip(eventCount)
                            .map(event -> event.type().name())
                            .filter(Set.of("RESTART", "FAILOVER", "TAKEOVER")::contains)
                            .toList());
            assertArrayEquals(recoveryCounts, script.getRun(1).activity().recoveryCounts());
        }
    }

    @Test
    void recordsFailoverAndTakeoverIfOtherWorkersSurvive() {
        try (var script = new ScriptedRun(1, DENSE_VARIANT, 5)) {
            script.runUntilTick(40);
            String primaryName = script.getRun(1).activity().shards().getFirst().worker();

            script.cluster.coordinators.forEach(Host::kill);
            script.cluster.workers.stream()
                    .filter(worker -> worker.name.equals(primaryName))
                    .forEach(Host::kill);
            script.cluster.coordinators.forEach(Host::start);
            script.runUntilTick(script.getRun(1).getCommittedTick() + 30);

            assertEquals(1, script.listEvents(1, RunEvent.Type.FAILOVER).size());
            assertEquals(1, script.getRun(1).activity().recoveryCounts()[0]);
        }
    }

    private static void interruptHost(World world, Host host, long absenceNanos) {
        SimulatedProcess process = Objects.requireNonNull(host.process);
        if (world.drawChance(0.15)) {
            process.setPaused(true);
            world.queue.schedule(absenceNanos, () -> process.setPaused(false));
            return;
        }
        if (world.drawChance(0.2)) {
            host.kill();
        } else {
            host.cutPower();
        }
        world.queue.schedule(absenceNanos, host::start);
    }
}
