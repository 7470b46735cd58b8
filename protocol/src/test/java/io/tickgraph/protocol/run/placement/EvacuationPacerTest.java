package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.run.health.WorkerHealth.Impairment;
import io.tickgraph.protocol.run.health.WorkerHealth.Liveness;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** In each step of 100 ms, the primary {@code a1} can execute three ticks, which are committed at once. */
class EvacuationPacerTest {
    private static final int TICKS_PER_STEP = 3;

    private final PlannerFixture fixture = new PlannerFixture();
    private final EvacuationPacer pacer = new EvacuationPacer();
    private int completedTick = 100;
    private int replayedTick = PlannerFixture.COMMITTED_TICK;

    EvacuationPacerTest() {
        fixture.addMembers(ReplicaRole.PRIMARY, "a1");
        fixture.addMembers(ReplicaRole.SUCCESSOR, "b1");
    }

    @Test
    void slowerSuccessorTakesShardOfDrainedWorker() {
        fixture.setHealth("a1", Liveness.RESPONSIVE, Impairment.DRAINED);
        for (int step = 0; step < 290 && fixture.placement.getPrimaryName(0).equals("a1"); step++) {
            int previousTick = completedTick;
            runSteps(1, 2);
            assertTrue(completedTick > previousTick || step == 19, "no tick in step " + step);
        }
        assertEquals("b1", fixture.placement.getPrimaryName(0));
    }

    @Test
    void successorWithoutProgressDelaysRunOnlyBriefly() {
        fixture.setHealth("a1", Liveness.RESPONSIVE, Impairment.DRAINED);
        runSteps(100, 0);
        assertEquals(100 + (100 - 11) * TICKS_PER_STEP, completedTick);
    }

    @Test
    void migrationForBalanceDoesNotDelayRun() {
        runSteps(100, 1);
        assertEquals(100 + 100 * TICKS_PER_STEP, completedTick);
    }

    private void runSteps(int stepCount, int replayedTicksPerStep) {
        for (int step = 0; step < stepCount; step++) {
            fixture.nowNanos += 100 * MILLISECOND_NANOS;
            replayedTick = Math.min(completedTick, replayedTick + replayedTicksPerStep);
            fixture.requiredTick = completedTick;
            fixture.setReplica("a1", completedTick, completedTick);
            fixture.setReplica("b1", completedTick, replayedTick);
            fixture.planPlacement(Optional.empty());
            int lastTick = pacer.computeLastTick(fixture.createView(), fixture.placement, completedTick);
            completedTick = Math.min(lastTick, completedTick + TICKS_PER_STEP);
        }
    }
}
