package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.run.health.FailureDetector;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.Planner;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.StateFixture;
import io.tickgraph.protocol.state.Submission;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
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
        RunServices runServices = services.createRunServices();
        var detector = new FailureDetector(services, runId, () -> {});
        var pool = new WorkerPool(
                runServices, createProposer(runId), services.createPoller(fixture, runId, detector), detector);
        services.sendHeartbeat(new NodeIdentity("second", "a", "second", 1));
        pool.adjustPool(new Planner.Plan(Placement.createEmpty(1), Map.of(), true, false, new BitSet()));
        assertEquals(Set.of("first"), pool.getNames());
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

    private RunUpdateProposer createProposer(long runId) {
        return new RunUpdateProposer(services, services, fixture.state, fixture.getRun(runId));
    }

    private long startRecovery(long targetRunId) {
        fixture.updateRun(targetRunId, StateFixture.createCommit(0, 3));
        long recoveryId = fixture.state.nextRunId();
        fixture.applyCommand(
                new Command.Recompute(new Submission.Recomputation(targetRunId, Submission.Goal.RECOVERY, 0), 3));
        return fixture.startRun(recoveryId);
    }

    private boolean shouldYieldMemory(long runId) {
        var monitor = new StallMonitor(services.createRunServices(), createProposer(runId));
        services.nowNanos += 60 * SECOND_NANOS;
        monitor.recordShortages(Map.of(Stall.Resource.REPLICA, List.of(0)), _ -> 0);
        return monitor.isYieldingMemory();
    }
}
