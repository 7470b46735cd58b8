package io.tickgraph.simulation;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import io.tickgraph.protocol.state.RunEvent;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the delay of events with the length of an outage in simulated time. */
class TimeLostTest {
    private static final int AUDIT_VARIANT = 4;
    private static final long OUTAGE_NANOS = 20 * SECOND_NANOS;

    /** A commit is observed this much later than its ticks, at most. */
    private static final double TOLERANCE_MILLIS = 1000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void failoverHasTheDelayOfAnOutageOfAllCoordinators(long seed) {
        try (var script = new ScriptedRun(seed, AUDIT_VARIANT, 4)) {
            assertDelayOfOutage(script, script.cluster.coordinators, RunEvent.Type.FAILOVER);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void pauseHasTheDelayOfAnOutageOfAllWorkers(long seed) {
        try (var script = new ScriptedRun(seed, AUDIT_VARIANT, 4)) {
            assertDelayOfOutage(script, script.cluster.workers, RunEvent.Type.PAUSE);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void electionIsAnEventOfARunOnAnotherCoordinator(long seed) {
        try (var script = new ScriptedRun(seed, AUDIT_VARIANT, 4)) {
            script.runUntilTick(20);
            String leaderName = script.cluster.commitLog.getLeaderName();
            assertNotEquals(
                    leaderName,
                    script.getRun(1).ownership().coordinator().orElseThrow().name());
            script.cluster.coordinators.stream()
                    .filter(host -> host.name.equals(leaderName))
                    .forEach(Host::kill);

            String detail = awaitMeasuredEvent(script, RunEvent.Type.ELECTION).detail();
            assertEquals(
                    script.cluster.commitLog.getLeaderName() + " replaces " + leaderName + " as the leader", detail);
        }
    }

    private static void assertDelayOfOutage(ScriptedRun script, List<Host> hosts, RunEvent.Type type) {
        script.runUntilTick(20);
        long startNanos = script.world.queue.getNanos();
        hosts.forEach(Host::kill);
        script.runFor(OUTAGE_NANOS);
        hosts.forEach(Host::start);

        long delayMillis =
                awaitMeasuredEvent(script, type).delay().orElseThrow().millis();
        long elapsedMillis = (script.world.queue.getNanos() - startNanos) / MILLISECOND_NANOS;
        assertEquals((double) elapsedMillis, (double) delayMillis, TOLERANCE_MILLIS);
    }

    private static RunEvent awaitMeasuredEvent(ScriptedRun script, RunEvent.Type type) {
        script.runUntil(
                "the delay of " + type, () -> findMeasuredEvent(script, type).isPresent());
        return findMeasuredEvent(script, type).orElseThrow();
    }

    private static Optional<RunEvent> findMeasuredEvent(ScriptedRun script, RunEvent.Type type) {
        return script.getRun(1).activity().events().stream()
                .filter(event -> event.type() == type && event.delay().isPresent())
                .findFirst();
    }
}
