package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkerRegistryTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void countsMachinesThatTheProposerHasNotHeardFrom() {
        registerWorkers("a1");
        assertEquals(1, getReplicaCount(submitRun(0)));
        registerWorkers("a2", "b1", "c1");
        assertEquals(3, getReplicaCount(submitRun(1)));
    }

    @Test
    void lowersCountOnceAWholeMachineIsDrained() {
        registerWorkers("a1", "a2", "b1");
        long runId = fixture.startRun(submitRun(2));
        fixture.applyCommand(new Command.SetDrained("a1", true));
        assertEquals(2, getReplicaCount(runId));
        fixture.applyCommand(new Command.SetDrained("a2", true));
        assertEquals(1, getReplicaCount(runId));

        var layout = new RunChange.SetLayout(List.of("a2", "b1"), List.of(), "", 2);
        fixture.updateRun(runId, layout);
        assertEquals(1, getReplicaCount(runId));
        fixture.applyCommand(new Command.SetDrained("a2", false));
        fixture.updateRun(runId, layout);
        assertEquals(2, getReplicaCount(runId));
    }

    @Test
    void raisesCountAndRejectsPendingCommitOnceADrainIsUndone() {
        registerWorkers("a1", "b1");
        long runId = fixture.startRun(submitRun(2));
        fixture.applyCommand(new Command.SetDrained("b1", true));
        Command commitWithOneCopy = fixture.createUpdate(runId, StateFixture.createCommit(0, 5));
        fixture.applyCommand(new Command.SetDrained("b1", false));
        assertEquals(2, getReplicaCount(runId));
        fixture.applyCommand(commitWithOneCopy);
        assertEquals(-1, fixture.getRun(runId).getCommittedTick());
    }

    @Test
    void countsAWorkerOnlyUnderItsLatestLabel() {
        registerWorkers("a1");
        fixture.applyCommand(new Command.RegisterWorkers(List.of(new WorkerRecord("a1", "renamed"))));
        assertEquals(1, getReplicaCount(submitRun(1)));
    }

    @Test
    void limitsRecomputationToRemainingMachines() {
        registerWorkers("a1", "b1");
        long runId = fixture.startRun(submitRun(2));
        fixture.updateRun(runId, StateFixture.createCommit(0, 10), new RunChange.Complete(), new RunChange.Retire());
        fixture.applyCommand(new Command.SetDrained("b1", true));
        fixture.applyCommand(Command.Recompute.createForSnapshot(runId, 5));
        assertEquals(1, getReplicaCount(runId + 1));
    }

    @Test
    void countsWorkersOfTheLastRunAfterAnUpgrade() {
        var earlier = new StateFixture(3);
        earlier.updateRun(earlier.startNewRun(), new RunChange.SetLayout(List.of("a1", "b1", "c1"), List.of(), ""));
        fixture.state = earlier.state;
        registerWorkers("a1");
        assertEquals(3, getReplicaCount(submitRun(1)));
        registerWorkers("b1", "c1");
        assertEquals(3, WorkerRegistry.countMachines(fixture.state));
    }

    /** The first letter of a name is the machine. */
    private void registerWorkers(String... names) {
        fixture.applyCommand(new Command.RegisterWorkers(Stream.of(names)
                .map(name -> new WorkerRecord(name, name.substring(0, 1)))
                .toList()));
    }

    private long submitRun(int machineCount) {
        long runId = fixture.state.nextRunId();
        fixture.applyCommand(
                new Command.SubmitRun("request-" + runId, 0, StateFixture.SPEC, machineCount, Optional.empty()));
        return runId;
    }

    private int getReplicaCount(long runId) {
        return fixture.getRun(runId).submission().replicaCount();
    }
}
