package io.tickgraph.protocol.state;

import static io.tickgraph.protocol.state.StateFixture.FINAL_TICK;
import static io.tickgraph.protocol.state.StateFixture.MACHINE;
import static io.tickgraph.protocol.state.StateFixture.createCommit;
import static io.tickgraph.protocol.state.StateFixture.createSnapshot;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.scenario.VerificationPolicy;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
        var pause = new Command.Fenced(
                fixture.state.sequence(), new Command.SetPaused(runId, true), List.of(FenceKey.forRun(runId)));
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
    void fencesOnlyTheChangedRun() {
        long otherRunId = fixture.startNewRun();
        var pause = new Command.Fenced(
                fixture.state.sequence(), new Command.SetPaused(runId, true), List.of(FenceKey.forRun(runId)));
        fixture.applyCommand(new Command.SetPaused(otherRunId, true));
        fixture.applyCommand(new Command.DeleteRun(otherRunId));
        fixture.applyCommand(new Command.SetDrained("worker", true));
        fixture.applyCommand(pause);
        assertLifecycle(RunState.PAUSED, OptionalInt.empty());
    }

    @Test
    void evictedKeyStaysFenced() {
        long readSequence = fixture.state.sequence();
        for (long id = runId; id <= runId + ClusterState.MAX_FENCE_COUNT; id++) {
            fixture.applyCommand(new Command.SetPaused(id, false));
        }
        assertEquals(ClusterState.MAX_FENCE_COUNT, fixture.state.fences().size());
        assertTrue(fixture.state.isFenced(readSequence, List.of(FenceKey.forRun(runId))));
    }

    @Test
    void cancelledRunStaysCancelledAfterFailure() {
        for (RunChange change : List.of(
                new RunChange.Fail("fault"),
                new RunChange.ReportFault(4, "fault"),
                new RunChange.ReportFault(2, "fault"))) {
            long id = fixture.startNewRun();
            fixture.updateRun(id, createCommit(0, 3), new RunChange.ReportFault(4, "fault"));
            fixture.applyCommand(new Command.CancelRun(id));
            fixture.updateRun(id, change);
            assertEquals(RunState.CANCELLED, fixture.getRun(id).lifecycle().getState(), change.toString());
            assertTrue(fixture.getRun(id).lifecycle().isRetired());
        }
    }

    @Test
    void completedRunStaysCompletedAndBecomesSuspect() {
        fixture.updateRun(runId, createCommit(0, FINAL_TICK), new RunChange.Complete());
        fixture.updateRun(runId, new RunChange.ReportFault(2, "fault"));
        assertLifecycle(RunState.COMPLETED, OptionalInt.of(2));
    }

    @Test
    void marksExactlyTheRunsThatShareASuspectTick() {
        long unrelatedId = fixture.startNewRun();
        fixture.updateRun(unrelatedId, createCommit(0, 8));
        fixture.updateRun(runId, createCommit(0, 8), createSnapshot(6));
        long earlyForkId = forkRun(runId, 3);
        long siblingId = forkRun(runId, 4);
        long forkId = fixture.startRun(forkRun(runId, 6));
        fixture.updateRun(forkId, createCommit(7, 8));
        long childId = forkRun(forkId, 8);
        fixture.updateRun(forkId, new RunChange.ReportFault(4, "fault"));
        for (long id : List.of(runId, siblingId, forkId, childId)) {
            assertEquals(3, fixture.getRun(id).getLastTrustedTick(), "runId=" + id);
            assertEquals(RunState.FAILED, fixture.getRun(id).lifecycle().getState(), "runId=" + id);
        }
        for (long id : List.of(unrelatedId, earlyForkId)) {
            assertEquals(OptionalInt.empty(), fixture.getRun(id).lifecycle().firstSuspectTick(), "runId=" + id);
        }
    }

    @Test
    void forksSuspectRunOnlyBeforeItsSuspectTick() {
        fixture.updateRun(runId, createCommit(0, 3), new RunChange.ReportFault(2, "fault"));
        long refusedId = forkRun(runId, 2);
        assertEquals(Optional.empty(), fixture.state.findRun(refusedId));
        assertEquals(1, fixture.getRun(forkRun(runId, 1)).getLastTrustedTick());
    }

    @Test
    void replaysVersionOneWithItsRulesAndThenMarksForks() {
        fixture.updateRun(runId, createCommit(0, 3));
        fixture.state = ClusterState.INITIAL.withGraphs(fixture.state.graphs()).putRun(getRun());
        var fork = new Command.SubmitRun("fork", 0, StateFixture.SPEC, 3, Optional.of(new Command.ForkPoint(runId, 3)));
        fixture.applyVersionOne(new Command.SetDrained("worker", true));
        fixture.applyVersionOne(new Command.Fenced(0, fork, List.of()));
        assertEquals(1, fixture.state.runs().size());
        fixture.applyVersionOne(fork);
        fixture.applyVersionOne(fixture.createUpdate(runId, new RunChange.ReportFault(2, "fault")));
        assertEquals(3, fixture.getRun(runId + 1).getLastTrustedTick());
        fixture.applyCommand(new Command.SetDrained("worker", false));
        assertEquals(1, fixture.getRun(runId + 1).getLastTrustedTick());
    }

    @Test
    void countsGraphManifestsInItsSize() {
        long sizeBytes = fixture.state.estimateSizeBytes();
        fixture.applyCommand(new Command.RegisterGraph(new GraphRecord("large", " ".repeat(1 << 20), List.of())));
        assertEquals(1, (fixture.state.estimateSizeBytes() - sizeBytes) >> 20);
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
        fixture.finishRecomputation(runId, 3);
        assertLifecycle(RunState.RUNNING, OptionalInt.empty());
        assertEquals(List.of(), getRun().artifacts().snapshots());
        fixture.finishRecomputation(runId, Integer.MAX_VALUE);
        assertTrue(getRun().artifacts().findSnapshot(5).isPresent());
    }

    @ParameterizedTest
    @CsvSource({"SNAPSHOT, RUNNING", "OUTPUTS, RUNNING", "HISTORY, RUNNING", "RECOVERY, FAILED"})
    void failedRecomputationFailsOnlyATargetThatCannotContinue(Submission.Goal goal, RunState expectedState) {
        fixture.updateRun(runId, createCommit(0, 8));
        failRecomputationTwice(new Submission.Recomputation(runId, goal, 0));
        assertLifecycle(expectedState, OptionalInt.empty());
    }

    @Test
    void failedRecoveryRetiresCompletedTarget() {
        fixture.updateRun(runId, createCommit(0, FINAL_TICK), new RunChange.Complete());
        failRecomputationTwice(new Submission.Recomputation(runId, Submission.Goal.RECOVERY, 0));
        assertLifecycle(RunState.COMPLETED, OptionalInt.empty());
        assertTrue(fixture.state.isSettled(getRun()));
        assertTrue(getRun().isReproducible());
    }

    @Test
    void failedRecoveryInFormatVersionThreeKeepsItsEffect() {
        var stored = new StateFixture(3);
        long targetId = stored.startNewRun();
        stored.updateRun(targetId, createCommit(0, FINAL_TICK), new RunChange.Complete());
        failRecomputationTwice(stored, new Submission.Recomputation(targetId, Submission.Goal.RECOVERY, 0));
        assertTrue(stored.state.isSettled(stored.getRun(targetId)));
        assertEquals("killed", stored.getRun(targetId).lifecycle().getReason());
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void reliesOnRecomputingAJarOnlyIfItsTicksWereReplayed(boolean replaysAll) {
        long jarRunId = fixture.submitRun("{}", Optional.of(new BlobRef("2".repeat(64), 1)), replaysAll);
        assertEquals(replaysAll, fixture.getRun(jarRunId).isReproducible());
    }

    @Test
    void mismatchingRecoveryRetiresCancelledTarget() {
        fixture.updateRun(runId, createCommit(0, 8));
        fixture.applyCommand(new Command.CancelRun(runId));
        fixture.applyCommand(
                new Command.Recompute(new Submission.Recomputation(runId, Submission.Goal.RECOVERY, 0), 5));
        fixture.finishRecomputation(runId, 3);
        fixture.finishRecomputation(runId, 3);
        assertLifecycle(RunState.CANCELLED, OptionalInt.of(3));
        assertTrue(fixture.state.isSettled(getRun()));
    }

    @Test
    void failedRecomputationFailsTheForkThatAwaitsIt() {
        fixture.updateRun(runId, createCommit(0, 8));
        long forkId = forkRun(runId, 5);
        failRecomputationTwice(new Submission.Recomputation(forkId, Submission.Goal.SNAPSHOT, 0));
        assertEquals("killed", fixture.getRun(forkId).lifecycle().failure());
        assertLifecycle(RunState.RUNNING, OptionalInt.empty());
    }

    /** Coordinators replay the log from different snapshots, and must reach the same state. */
    @Test
    void failedExportInFormatVersionTwoKeepsItsEffect() {
        var stored = new StateFixture(2);
        long targetId = stored.startNewRun();
        stored.updateRun(targetId, createCommit(0, 8));
        failRecomputationTwice(stored, new Submission.Recomputation(targetId, Submission.Goal.SNAPSHOT, 0));
        assertEquals(RunState.FAILED, stored.getRun(targetId).lifecycle().getState());
    }

    private void failRecomputationTwice(Submission.Recomputation purpose) {
        failRecomputationTwice(fixture, purpose);
    }

    private static void failRecomputationTwice(StateFixture cluster, Submission.Recomputation purpose) {
        cluster.applyCommand(new Command.Recompute(purpose, 5));
        for (int attempt = 0; attempt < 2; attempt++) {
            cluster.updateRun(cluster.startRun(cluster.state.nextRunId() - 1), new RunChange.Fail("killed"));
        }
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
    void longForkChainStaysDecodable() {
        RunRecord fork = forkRepeatedly(runId, 100);

        RunSpec spec = MACHINE.decodeState(MACHINE.encodeState(fixture.state))
                .findRun(fork.id())
                .orElseThrow()
                .getSpec();
        assertEquals(101, spec.listLineage().size());
        for (int tick = 1; tick <= 100; tick++) {
            assertEquals(tick - 1, spec.getSpecAt(tick).getForkTick());
            assertArrayEquals(new long[] {(tick - 1) / 10}, spec.getSpecAt(tick).stateBytes());
            assertEquals(runId + tick, fork.getExecutingRunId(tick));
        }
    }

    @Test
    void limitsForkChainThatStartedBeforeTheFourthVersion() {
        String scenarioJson = "{\"format_version\":3}";
        long rootId = fixture.state.nextRunId();
        fixture.applyCommand(new Command.SubmitRun("root", 0, createChainSpec(scenarioJson, 0), 3, Optional.empty()));

        assertEquals(25, forkRepeatedly(rootId, 100).getSpec().ancestors().getCount());
    }

    /** Forks each run at its first own tick, and returns the last accepted fork. */
    private RunRecord forkRepeatedly(long rootId, int maxForkCount) {
        long parentId = rootId;
        for (int tick = 0; tick < maxForkCount && parentId < fixture.state.nextRunId(); tick++, parentId++) {
            fixture.updateRun(fixture.startRun(parentId), createCommit(tick, tick), createSnapshot(tick));
            fixture.applyCommand(new Command.SubmitRun(
                    "fork-" + tick,
                    0,
                    createChainSpec("{}", tick / 10),
                    3,
                    Optional.of(new Command.ForkPoint(parentId, tick))));
        }
        byte[] encoded = MACHINE.encodeState(fixture.state);
        assertArrayEquals(encoded, MACHINE.encodeState(MACHINE.decodeState(encoded)));
        return fixture.state.runs().getLast();
    }

    private static RunSpec createChainSpec(String scenarioJson, long stateBytes) {
        return new RunSpec(
                "graph",
                scenarioJson,
                Optional.empty(),
                new byte[0],
                1000,
                List.of(),
                VerificationPolicy.SAMPLED,
                new long[] {stateBytes},
                new long[1],
                Optional.empty());
    }

    private long forkRun(long parentRunId, int tick) {
        return fixture.submitRun(Optional.of(new Command.ForkPoint(parentRunId, tick)));
    }

    private void recomputeTwiceWithMismatch() {
        fixture.applyCommand(Command.Recompute.createForSnapshot(runId, 5));
        fixture.finishRecomputation(runId, 3);
        fixture.finishRecomputation(runId, 3);
    }

    private void assertLifecycle(RunState expectedState, OptionalInt expectedSuspectTick) {
        assertEquals(expectedState, getRun().lifecycle().getState());
        assertEquals(expectedSuspectTick, getRun().lifecycle().firstSuspectTick());
    }

    private RunRecord getRun() {
        return fixture.getRun(runId);
    }
}
