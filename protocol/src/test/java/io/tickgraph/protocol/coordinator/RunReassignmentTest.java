package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.LogWitness;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.directory.NodeDirectory;
import io.tickgraph.protocol.message.ClusterMessage;
import io.tickgraph.protocol.run.FakeServices;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.Stall;
import io.tickgraph.protocol.state.StateFixture;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A stalled run, whose owner reaches fewer workers than another coordinator. */
class RunReassignmentTest {
    private static final NodeIdentity OTHER_COORDINATOR = new NodeIdentity("other", "other", "other", 1);

    private final StateFixture fixture = new StateFixture();
    private final FakeServices services = new FakeServices();
    private final RunServices runServices = services.createRunServices();
    private final RunScheduler scheduler = new RunScheduler(runServices);
    private final long runId = fixture.startNewRun();

    RunReassignmentTest() {
        fixture.updateRun(runId, new RunChange.SetStall(Optional.of(new Stall(Stall.Resource.REPLICA, "reason"))));
    }

    @Test
    void keepsOwnerWhileWorkersStart() {
        for (int workerCount = 0; workerCount < 60; workerCount++) {
            advanceHeartbeatInterval(workerCount, workerCount + 4);
        }

        assertEquals(List.of(), services.proposals);
    }

    @Test
    void keepsOwnerThatNoticesALostWorkerFirst() {
        for (int index = 0; index < 60; index++) {
            advanceHeartbeatInterval(index < 30 ? 64 : 63, index < 33 ? 64 : 63);
        }

        assertEquals(List.of(), services.proposals);
    }

    @Test
    void replacesOwnerHalfASecondAfterItLosesEstablishedWorker() {
        for (int index = 0; index < 30; index++) {
            advanceHeartbeatInterval(64, 64);
        }
        for (int index = 0; index <= 5; index++) {
            advanceHeartbeatInterval(63, 64);
        }

        var event = new RunEvent(
                runServices.environment().getEpochMillis(),
                RunEvent.Type.REASSIGNMENT,
                -1,
                -1,
                -1,
                "",
                "from coordinator to other");
        assertEquals(List.of(new Command.AssignRun(runId, 1, OTHER_COORDINATOR, List.of(event))), services.proposals);
    }

    @Test
    void formerMachineOfACoordinatorIsIgnoredWhileItsReplacementIsLive() {
        var formerMachine = new NodeIdentity(OTHER_COORDINATOR.name(), "former", "former", 2);
        List<String> configuredAddresses = List.of(OTHER_COORDINATOR.address());
        advanceHeartbeatInterval(1, 1);
        assertTrue(runServices.directory().isReplaced(formerMachine, configuredAddresses));
        assertFalse(runServices.directory().isReplaced(OTHER_COORDINATOR, configuredAddresses));

        // A replacement looks the same to a coordinator that still has the earlier configuration.
        services.runFor(NodeDirectory.COORDINATOR_TIMEOUT_NANOS);
        assertFalse(runServices.directory().isReplaced(formerMachine, configuredAddresses));
    }

    private void advanceHeartbeatInterval(int ownerWorkerCount, int otherWorkerCount) {
        services.runFor(100 * MILLISECOND_NANOS);
        runServices
                .directory()
                .handleHeartbeat(new ClusterMessage.CoordinatorHeartbeat(
                        StateFixture.COORDINATOR, LogWitness.NONE, ownerWorkerCount, 0));
        runServices
                .directory()
                .handleHeartbeat(new ClusterMessage.CoordinatorHeartbeat(
                        OTHER_COORDINATOR, LogWitness.NONE, otherWorkerCount, 0));
        scheduler.advanceTimers(fixture.state);
        scheduler.scheduleRuns(fixture.state);
    }
}
