package io.tickgraph.protocol.run;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.run.health.FailureDetector;
import io.tickgraph.protocol.run.placement.Placement;
import io.tickgraph.protocol.run.placement.Planner;
import io.tickgraph.protocol.run.tick.RunUpdateProposer;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.StateFixture;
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
        fixture.updateRun(runId, new RunChange.SetLayout(List.of("first"), List.of(), ""));
        RunServices runServices = services.createRunServices();
        var detector = new FailureDetector(services, runId, _ -> {});
        var pool = new WorkerPool(
                runServices, createProposer(runId), services.createPoller(fixture, runId, detector), detector);
        services.sendHeartbeat(new NodeIdentity("second", "a", "second", 1));
        pool.adjustPool(new Planner.Plan(Placement.createEmpty(1), Map.of(), true, false, new BitSet()), false);
        assertEquals(Set.of("first"), pool.getNames());
    }

    @Test
    void showsWhyEndedRunCannotStoreItsSnapshot() {
        long runId = fixture.startNewRun();
        fixture.applyCommand(new Command.CancelRun(runId));

        fixture.updateRun(runId, new RunChange.SetStall(Optional.of(new Stall(Stall.Resource.INPUT, "reason"))));

        assertEquals("reason", fixture.getRun(runId).lifecycle().getStallReason());
        assertEquals("", fixture.getRun(runId).lifecycle().getReason());
    }

    private RunUpdateProposer createProposer(long runId) {
        return new RunUpdateProposer(services, services, fixture.state, fixture.getRun(runId));
    }
}
