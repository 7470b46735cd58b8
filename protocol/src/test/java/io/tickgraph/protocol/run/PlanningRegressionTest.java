package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.state.Submission;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Planning bugs that the simulation found. */
class PlanningRegressionTest {
    private final FakeServices services = new FakeServices();
    private final StateFixture fixture = new StateFixture();

    /** A pool with two workers of one machine raises the replica count, and the run then waits for a second machine. */
    @Test
    void doesNotExtendPoolWhileMachineOfMemberIsUnknown() {
        long runId = fixture.startNewRun();
        fixture.updateRun(runId, new RunChange.SetLayout(List.of("first"), List.of()));
        var pool = new PoolPlanner(Planning.create(
                services.createLedger(fixture, runId), Frontier.createInitial(1, new long[0]), () -> {}));
        services.sendHeartbeat(new NodeIdentity("second", "a", "second", 1));
        pool.adjustPool(false, false);
        assertEquals(List.of("first"), pool.getPoolNames());
    }

    @Test
    void yieldsMemoryToRecomputationOfRecomputation() {
        long runId = fixture.startNewRun();
        long nestedId = startRecovery(startRecovery(runId));
        assertFalse(shouldYieldMemory(runId));
        fixture.updateRun(nestedId, new RunChange.SetStall(Optional.of(new Stall(Stall.Resource.MEMORY, "reason"))));
        assertTrue(shouldYieldMemory(runId));
    }

    @Test
    void showsWhyEndedRunCannotStoreItsSnapshot() {
        long runId = fixture.startNewRun();
        fixture.applyCommand(new Command.CancelRun(runId));

        fixture.updateRun(runId, new RunChange.SetStall(Optional.of(new Stall(Stall.Resource.INPUT, "reason"))));

        assertEquals("reason", fixture.getRun(runId).lifecycle().getReason());
    }

    private long startRecovery(long targetRunId) {
        fixture.updateRun(targetRunId, StateFixture.createCommit(0, 3));
        long recoveryId = fixture.state.nextRunId();
        fixture.applyCommand(
                new Command.Recompute(new Submission.Recomputation(targetRunId, Submission.Goal.RECOVERY, 0), 3));
        return fixture.startRun(recoveryId);
    }

    private boolean shouldYieldMemory(long runId) {
        var monitor = new StallMonitor(services.createLedger(fixture, runId), _ -> 0);
        services.nowNanos += 60 * SECOND_NANOS;
        monitor.recordShortages(Map.of(Stall.Resource.REPLICA, List.of(0)));
        return monitor.shouldYieldMemory();
    }
}
