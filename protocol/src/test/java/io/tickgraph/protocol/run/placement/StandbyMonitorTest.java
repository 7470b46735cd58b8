package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static io.tickgraph.protocol.run.placement.WorkerState.ReplicaState.NO_TICK;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary executes 50 ticks between two calls of the monitor. */
class StandbyMonitorTest {
    private static final long TICK_NANOS = 10 * MILLISECOND_NANOS;
    private static final int BACKLOG_TICK = 10_000;

    private final PlannerFixture fixture = new PlannerFixture();
    private final StandbyMonitor monitor = new StandbyMonitor();

    @BeforeEach
    void addMembers() {
        fixture.addMembers(ReplicaRole.PRIMARY, "a");
        fixture.addMembers(ReplicaRole.STANDBY, "b");
        fixture.addMembers(ReplicaRole.STORAGE, "c");
        fixture.setReplica("c", BACKLOG_TICK, NO_TICK);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "15, true", "20, false", "50, false"})
    void judgesStandbyWithBacklogByItsRate(int ticksPerCall, boolean isSlow) {
        for (int call = 0; call < 10; call++) {
            recordStandbyTick(call * ticksPerCall, 50 * TICK_NANOS);
        }
        assertEquals(isSlow ? Set.of("b") : Set.of(), monitor.getSlowWorkerNames());
    }

    @ParameterizedTest
    @ValueSource(ints = {BACKLOG_TICK, NO_TICK})
    void ignoresStandbyWithoutBacklogOrExecutor(int executorTick) {
        for (int call = 0; call < 10; call++) {
            recordStandbyTick(executorTick, SECOND_NANOS);
        }
        assertEquals(Set.of(), monitor.getSlowWorkerNames());
    }

    @Test
    void ignoresPauseOfCoordinator() {
        recordStandbyTick(0, SECOND_NANOS);
        recordStandbyTick(0, 30 * SECOND_NANOS);
        assertEquals(Set.of(), monitor.getSlowWorkerNames());
    }

    @Test
    void forgetsSlowWorkerAfterOneMinute() {
        for (int call = 0; call < 4; call++) {
            recordStandbyTick(0, SECOND_NANOS);
        }
        recordStandbyTick(NO_TICK, 59 * SECOND_NANOS);
        assertEquals(Set.of("b"), monitor.getSlowWorkerNames());
        recordStandbyTick(NO_TICK, 2 * SECOND_NANOS);
        assertEquals(Set.of(), monitor.getSlowWorkerNames());
    }

    private void recordStandbyTick(int executorTick, long elapsedNanos) {
        fixture.nowNanos += elapsedNanos;
        fixture.setReplica("b", BACKLOG_TICK, executorTick);
        monitor.recordPlacement(fixture.createView(), fixture.placement, TICK_NANOS);
    }
}
