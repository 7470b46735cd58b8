package io.tickgraph.protocol.state;

import static io.tickgraph.protocol.state.StateFixture.FINAL_TICK;
import static io.tickgraph.protocol.state.StateFixture.MACHINE;
import static io.tickgraph.protocol.state.StateFixture.createCommit;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class ClusterStateMachineTest {
    private final StateFixture fixture = new StateFixture();
    private final long runId = fixture.startNewRun();

    @Test
    void commitsOnlyFromNextTick() {
        fixture.updateRun(runId, createCommit(0, 3));
        fixture.updateRun(runId, createCommit(5, 6), createCommit(3, 6), createCommit(0, 1));
        assertEquals(3, getRun().getCommittedTick());
    }

    @Test
    void rejectsCommitOfEarlierEpoch() {
        Command delayed = fixture.createUpdate(runId, createCommit(0, 3));
        fixture.applyCommand(new Command.AssignRun(runId, 1, StateFixture.COORDINATOR));
        fixture.applyCommand(delayed);
        assertEquals(2, getRun().ownership().epoch());
        assertEquals(-1, getRun().getCommittedTick());
    }

    @Test
    void commitRejectedDuringPauseStaysRejected() {
        Command update = fixture.createUpdate(runId, createCommit(0, 3));
        fixture.applyCommand(new Command.SetPaused(runId, true));
        fixture.applyCommand(update);
        fixture.applyCommand(new Command.SetPaused(runId, false));
        fixture.applyCommand(update);
        assertEquals(-1, getRun().getCommittedTick());
    }

    @Test
    void delayedPauseDoesNotUndoLaterResumption() {
        var pause = new Command.UnlessDeletedSince(fixture.state.sequence(), new Command.SetPaused(runId, true));
        fixture.applyCommand(pause);
        fixture.applyCommand(new Command.SetPaused(runId, false));
        fixture.applyCommand(pause);
        assertLifecycle(RunState.RUNNING, OptionalInt.empty());
    }

    @Test
    void cancelledRunNeitherCommitsNorCompletes() {
        fixture.applyCommand(new Command.CancelRun(runId));
        fixture.updateRun(runId, createCommit(0, FINAL_TICK), new RunChange.Complete());
        assertEquals(-1, getRun().getCommittedTick());
        assertLifecycle(RunState.CANCELLED, OptionalInt.empty());
    }

    @Test
    void keepsGraphUntilItsRunsAreDeleted() {
        fixture.applyCommand(new Command.DeleteGraph("graph"));
        assertEquals(1, fixture.state.graphs().size());
        fixture.applyCommand(new Command.DeleteRun(runId));
        fixture.applyCommand(new Command.DeleteGraph("graph"));
        assertEquals(List.of(), fixture.state.graphs());
    }

    @Test
    void discardsUncommittedFaultOnceThenFails() {
        fixture.updateRun(runId, createCommit(0, 3), new RunChange.ReportFault(4, "fault"), createCommit(4, 5));
        assertEquals(3, getRun().getCommittedTick());
        assertLifecycle(RunState.RUNNING, OptionalInt.empty());
        fixture.updateRun(runId, new RunChange.ReportFault(4, "fault"));
        assertLifecycle(RunState.FAILED, OptionalInt.empty());
    }

    @Test
    void marksCommittedFaultAsSuspect() {
        fixture.updateRun(runId, createCommit(0, 3), new RunChange.ReportFault(2, "fault"));
        assertEquals(3, getRun().getCommittedTick());
        assertLifecycle(RunState.FAILED, OptionalInt.of(2));
    }

    @Test
    void oneFaultyRecomputationDoesNotFailTarget() {
        fixture.updateRun(runId, createCommit(0, 8));
        fixture.applyCommand(Command.Recompute.createForSnapshot(runId, 5));
        finishRecomputation(3);
        assertLifecycle(RunState.RUNNING, OptionalInt.empty());
        assertEquals(List.of(), getRun().archive().snapshots());
        finishRecomputation(Integer.MAX_VALUE);
        assertTrue(getRun().archive().findSnapshot(5).isPresent());
    }

    @Test
    void repeatedMismatchFailsTarget() {
        fixture.updateRun(runId, createCommit(0, 8));
        recomputeTwiceWithMismatch();
        assertLifecycle(RunState.FAILED, OptionalInt.of(3));
    }

    @Test
    void repeatedMismatchMarksCompletedTarget() {
        fixture.updateRun(runId, createCommit(0, FINAL_TICK), new RunChange.Complete());
        recomputeTwiceWithMismatch();
        assertLifecycle(RunState.COMPLETED, OptionalInt.of(3));
    }

    @Test
    void longestForkChainStaysDecodable() {
        var spec = new RunSpec(
                "graph",
                "{}",
                Optional.empty(),
                new byte[0],
                1000,
                List.of(),
                false,
                new long[1],
                new long[1],
                Optional.empty());
        long parentId = runId;
        for (int tick = 0; parentId < fixture.state.nextRunId(); tick++, parentId++) {
            fixture.updateRun(fixture.startRun(parentId), createCommit(tick, tick), createSnapshot(tick));
            fixture.applyCommand(new Command.SubmitRun(
                    "fork-" + tick, 0, spec, 3, Optional.of(new Command.ForkPoint(parentId, tick))));
            byte[] encoded = MACHINE.encodeState(fixture.state);
            assertArrayEquals(encoded, MACHINE.encodeState(MACHINE.decodeState(encoded)));
        }
        assertEquals(RunSpec.MAX_ANCESTOR_COUNT + 1, fixture.state.runs().size());
    }

    private void recomputeTwiceWithMismatch() {
        fixture.applyCommand(Command.Recompute.createForSnapshot(runId, 5));
        finishRecomputation(3);
        finishRecomputation(3);
    }

    private void finishRecomputation(int firstWrongTick) {
        fixture.updateRun(
                fixture.startRun(
                        fixture.state.getRecomputations(runId).getFirst().id()),
                createCommit(0, 5, tick -> tick < firstWrongTick ? tick : -1),
                new RunChange.Complete(),
                createSnapshot(5),
                new RunChange.Retire());
    }

    private static RunChange createSnapshot(int tick) {
        return new RunChange.AddSnapshot(
                new Archive.Snapshot(new Frontier(tick, new long[0], List.of(), 0, 0, -1), List.of()));
    }

    private void assertLifecycle(RunState expectedState, OptionalInt expectedSuspectTick) {
        assertEquals(expectedState, getRun().lifecycle().getState());
        assertEquals(expectedSuspectTick, getRun().lifecycle().firstSuspectTick());
    }

    private RunRecord getRun() {
        return fixture.getRun(runId);
    }
}
