package io.tickgraph.protocol.state;

import static io.tickgraph.protocol.state.StateFixture.createCommit;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.storage.BlobRef;
import java.net.URL;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

class ArchivingTest {
    private static final String URL = "/archive";
    private static final BlobRef BLOB = new BlobRef("1".repeat(64), 1);

    private final StateFixture source = new StateFixture();
    private final StateFixture destination = new StateFixture();
    private final long runId = source.startNewRun();

    @Test
    void archivesNoDeferredTick() {
        var commit = (RunChange.Commit) createCommit(0, 8);
        source.updateRun(
                runId,
                new RunChange.Commit(commit.ticks(), commit.frontier(), TickTimings.ZERO, Optional.empty(), 0, true));
        assertEquals(-1, ArchivedRun.findArchivableTick(source.getRun(runId)));

        source.updateRun(runId, new RunChange.VerifyTicks(5), new RunChange.SealOutputs(0, 8, List.of(BLOB)));
        RunRecord restored = restoreRun(runId, false);

        assertEquals(
                List.of(5, 5, 5),
                List.of(
                        restored.getCommittedTick(),
                        restored.getVerifiedTick(),
                        restored.artifacts().sealedTick()));
        assertEquals(5, restored.artifacts().outputParts().getFirst().lastTick());
        assertTrue(restored.isAwaitingSnapshot());
    }

    @Test
    void continuesOutputsOfCancelledRunAfterItsLastPart() {
        source.updateRun(runId, createCommit(0, 8), new RunChange.SealOutputs(0, 3, List.of(BLOB)));
        source.applyCommand(new Command.CancelRun(runId));
        source.updateRun(runId, new RunChange.Retire());

        RunRecord continued = restoreRun(runId, false);
        RunRecord readOnly = restoreRun(runId, true);

        assertEquals(
                List.of(RunState.QUEUED, 3),
                List.of(continued.lifecycle().getState(), continued.artifacts().sealedTick()));
        assertEquals(
                List.of(RunState.CANCELLED, 8), List.of(readOnly.lifecycle().getState(), readOnly.getOutputTick()));
    }

    @Test
    void withdrawsSuspectTicksFromArchive() {
        source.updateRun(runId, createCommit(0, 8));
        source.applyCommand(new Command.RequestArchive(runId, URL, OptionalInt.empty()));
        recordAttempt(source.state.sequence(), 8);
        assertFalse(RunArchives.hasActiveTarget(source.getRun(runId)));

        source.updateRun(runId, new RunChange.ReportFault(6, "difference"));

        assertTrue(RunArchives.hasActiveTarget(source.getRun(runId)));
        RunRecord restored = restoreRun(runId, false);
        assertEquals(
                List.of(RunState.FAILED, 5), List.of(restored.lifecycle().getState(), restored.getCommittedTick()));
        assertEquals(OptionalInt.of(6), restored.lifecycle().firstSuspectTick());
    }

    @Test
    void archivesTicksThatAreVerifiedAfterTheEnd() {
        var commit = (RunChange.Commit) createCommit(0, 5);
        source.updateRun(
                runId,
                new RunChange.Commit(commit.ticks(), commit.frontier(), TickTimings.ZERO, Optional.empty(), 0, true),
                new RunChange.Fail("failure"));
        source.applyCommand(new Command.RequestArchive(runId, URL, OptionalInt.of(60)));
        source.applyCommand(new Command.RecordArchive(
                runId,
                URL,
                new RunArchives.Attempt(source.state.sequence(), true, ""),
                Optional.of(new RunArchives.Extent(-1, -1, 0))));
        assertFalse(RunArchives.hasActiveTarget(source.getRun(runId)));

        source.applyCommand(Command.Recompute.createForSnapshot(runId, 5));
        source.finishRecomputation(runId, 6);

        assertTrue(RunArchives.hasActiveTarget(source.getRun(runId)));
    }

    @Test
    void ignoresAttemptsThatPrecedeRequestOrLaterAttempt() {
        long earlierSequence = source.state.sequence();
        source.applyCommand(new Command.RequestArchive(runId, URL, OptionalInt.of(60)));
        recordAttempt(earlierSequence, 1);
        assertTrue(getTarget().isPending(source.getRun(runId)));

        recordAttempt(source.state.sequence(), 4);
        recordAttempt(earlierSequence, 1);
        assertEquals(4, getTarget().getArchivedTick());
        assertFalse(getTarget().isPending(source.getRun(runId)));

        source.applyCommand(new Command.RequestArchive(runId, URL, OptionalInt.empty()));
        assertEquals(60, getTarget().intervalSeconds());
    }

    @Test
    void sharesNoTickWithRunsThatHaveTheIdsOfItsAncestors() {
        source.updateRun(runId, createCommit(0, 8));
        long forkId = source.submitRun(Optional.of(new Command.ForkPoint(runId, 5)));
        assertEquals(runId, destination.startNewRun());
        destination.updateRun(runId, createCommit(0, 8));
        long restoredId = restoreRun(forkId, false).id();

        destination.updateRun(runId, new RunChange.ReportFault(2, "difference"));

        assertEquals(5, destination.getRun(restoredId).getLastTrustedTick());
    }

    /** The parent's id could be that of the restored run itself, so that a walk over its ancestors would not end. */
    @Test
    void keepsNoRunIdOfItsClusterInForkOfFork() {
        source.updateRun(runId, createCommit(0, 8));
        long forkId = source.submitRun(Optional.of(new Command.ForkPoint(runId, 3)));
        RunSpec forkSpec = source.getRun(forkId).getSpec();
        RunSpec spec = forkSpec.withOrigin(new RunSpec.Origin(forkSpec, 3, forkId, forkId));

        RunRecord restored = restoreRun(source.getRun(forkId).withSpec(spec), false);

        assertEquals(
                Collections.nCopies(2, List.of(restored.id(), -1L)),
                restored.getSpec().listLineage().stream()
                        .flatMap(ancestor -> ancestor.origin().stream())
                        .map(origin -> List.of(origin.executingRunId(), origin.parentRunId()))
                        .toList());
    }

    @Test
    void restartsRecoveryFromArchivedSnapshot() {
        source.updateRun(runId, createCommit(0, 8));
        var recovery = new Command.Recompute(new Submission.Recomputation(runId, Submission.Goal.RECOVERY, 0), 8);
        source.applyCommand(recovery);

        source.applyCommand(new Command.AddArchivedSnapshot(
                runId, ((RunChange.AddSnapshot) StateFixture.createSnapshot(6)).snapshot()));
        source.applyCommand(recovery);

        assertEquals(
                List.of(6),
                source.state.getRecomputations(runId).stream()
                        .map(RunRecord::getCommittedTick)
                        .toList());
    }

    private RunArchives.Target getTarget() {
        return source.getRun(runId).archives().findTarget(URL).orElseThrow();
    }

    private void recordAttempt(long readSequence, int tick) {
        source.applyCommand(new Command.RecordArchive(
                runId,
                URL,
                new RunArchives.Attempt(readSequence, false, ""),
                Optional.of(new RunArchives.Extent(tick, -1, 0))));
    }

    private RunRecord restoreRun(long archivedId, boolean isReadOnly) {
        return restoreRun(source.getRun(archivedId), isReadOnly);
    }

    private RunRecord restoreRun(RunRecord run, boolean isReadOnly) {
        var segment = new TickHistory.Segment(RunSpec.UNKNOWN_RUN_ID, BLOB, ArchivedRun.findArchivableTick(run));
        ArchivedRun archived = ArchivedRun.create(
                run,
                source.state.graphs().getFirst(),
                BLOB,
                new TickHistory(List.of(), List.of(), List.of(segment)),
                List.of(),
                _ -> 1);
        long restoredId = destination.state.nextRunId();
        destination.applyCommand(ArchivedRun.decode(archived.encode())
                .createImport("restore-" + restoredId, 0, 3, RunLabels.NONE, URL, run.getSpec(), isReadOnly));
        assertEquals(restoredId + 1, destination.state.nextRunId());
        return destination.getRun(restoredId);
    }
}
