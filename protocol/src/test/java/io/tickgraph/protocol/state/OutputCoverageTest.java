package io.tickgraph.protocol.state;

import static io.tickgraph.protocol.state.StateFixture.FINAL_TICK;
import static io.tickgraph.protocol.state.StateFixture.createCommit;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.protocol.state.OutputCoverage.TickRange;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Repairs of the output parts of run 1, which has parts of the ticks 0..3, 4..6 and 7..8, and no later rows. */
class OutputCoverageTest {
    private static final List<BlobRef> BLOBS = List.of(new BlobRef("1".repeat(64), 1));
    private static final int LAST_OUTPUT_TICK = 8;

    private StateFixture fixture = completeRun(VersionedCodec.FORMAT_VERSION);

    @Test
    void acceptsLastTicksWithoutRowsInRunAndFork() {
        assertEquals(Optional.empty(), findDefect(1));
        long forkId = fixture.submitRun(Optional.of(new Command.ForkPoint(1, 9)));
        RunRecord fork = fixture.getRun(forkId).withHistory(fixture.getRun(1).getHistory());
        var part = new Artifacts.OutputPart(BLOBS.getFirst(), 10, 10, "");
        assertEquals(
                Optional.empty(),
                OutputCoverage.findDefect(fork.withArtifacts(fork.artifacts().replaceOutputs(10, 10, List.of(part)))));
    }

    @Test
    void startsOneRepairAtATime() {
        requestRepair(0, 3);
        requestRepair(0, 6);
        assertEquals(1, fixture.state.getRecomputations(1).size());
    }

    @Test
    void ignoresDelayedRepairOfSomeTicksOfAPart() {
        finishRepair(requestRepair(0, 6), 0, 6, 6);
        requestRepair(0, 3);
        assertEquals(List.of(), fixture.state.getRecomputations(1));
    }

    @Test
    void shortensPartOnlyToTheLastTrustedTick() {
        RunRecord run = fixture.getRun(1);
        fixture.state = fixture.state.putRun(run.withLifecycle(run.lifecycle().withSuspectTick(6)));
        requestRepair(4, 4);
        requestRepair(5, 5);
        requestRepair(6, 6);
        assertEquals(List.of(), fixture.state.getRecomputations(1));
        assertEquals(
                2 * BLOBS.size(),
                fixture.getRun(1).listBlobs().trustedOutputParts().size());

        finishRepair(requestRepair(4, 5), 4, 5, 5);
        assertEquals(List.of("0..3", "4..5", "7..8"), listParts());
        assertEquals(Optional.empty(), findDefect(1));
    }

    @Test
    void findsUnsealedRowsBeforeASuspectTick() {
        RunRecord unsealed = fixture.getRun(1).withArtifacts(Artifacts.EMPTY);
        assertEquals(Optional.of(new TickRange(0, FINAL_TICK)), OutputCoverage.findUnsealedEnd(unsealed));
        RunRecord suspect = unsealed.withLifecycle(unsealed.lifecycle().withSuspectTick(6));
        assertEquals(Optional.of(new TickRange(0, 5)), OutputCoverage.findUnsealedEnd(suspect));
        assertFalse(suspect.lacksOutputs());
    }

    @Test
    void discardsOverlappingRepairThatVersionThreeStarted() {
        fixture = completeRun(3);
        long shortRunId = requestRepair(0, 3);
        finishRepair(requestRepair(0, 6), 0, 6, 6);
        upgradeFixture(4); // Later versions remove the repair at the upgrade.
        finishRepair(shortRunId, 0, 3, 3);
        assertEquals(List.of("0..6", "7..8"), listParts());
    }

    @Test
    void findsAndRepairsGapThatVersionThreeStored() {
        storeGap(0, 3, 6);
        assertEquals(List.of("0..3", "7..8"), listParts());
        assertEquals(Optional.of(new TickRange(4, 8)), findDefect(1));
        finishRepair(requestRepair(4, 8), 4, 8, 8);
        assertEquals(Optional.empty(), findDefect(1));
    }

    @Test
    void findsGapAfterLastPart() {
        storeGap(4, 6, 8);
        assertEquals(Optional.of(new TickRange(7, 8)), findDefect(1));
    }

    @Test
    void findsGapAfterLastPartWithoutASnapshot() {
        storeGap(4, 6, 8);
        assertEquals(Optional.empty(), findUnverifiedEnd());
        fixture.applyCommand(new Command.DropSnapshot(1, FINAL_TICK));
        assertEquals(Optional.of(new TickRange(7, FINAL_TICK)), findUnverifiedEnd());

        finishRepair(requestRepair(7, FINAL_TICK), 7, LAST_OUTPUT_TICK, FINAL_TICK);
        assertEquals(List.of("0..3", "4..6", "7..10"), listParts());
        assertEquals(Optional.empty(), findUnverifiedEnd());
    }

    @Test
    void keepsTheLastPartIfTheTicksAfterItHaveNoRows() {
        storeGap(4, 6, 8);
        fixture.applyCommand(new Command.DropSnapshot(1, FINAL_TICK));
        List<BlobRef> blobs = fixture.getRun(1).listBlobs().outputParts();

        fixture.updateRun(
                fixture.startRun(requestRepair(7, FINAL_TICK)),
                createVerifiedCommit(FINAL_TICK),
                new RunChange.Complete(),
                new RunChange.Retire());
        assertEquals(List.of("0..3", "4..10"), listParts());
        assertEquals(blobs, fixture.getRun(1).listBlobs().outputParts());
        assertEquals(Optional.empty(), findUnverifiedEnd());
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void recomputesTheEndOfAJarOnlyIfItWasExecutedTwice(boolean replaysAll) {
        long runId = fixture.submitRun("{\"format_version\":3}", Optional.of(BLOBS.getFirst()), replaysAll);
        assertEquals(replaysAll, OutputCoverage.mayRecomputeEnd(fixture.getRun(runId)));
    }

    @Test
    void findsGapAfterLastPartOfALiveRun() {
        storeGap(4, 6, 8);
        RunRecord run = fixture.getRun(1);
        Optional<Frontier> frontier = run.artifacts().findSnapshot(FINAL_TICK).map(Artifacts.Snapshot::frontier);
        assertEquals(
                Optional.of(new TickRange(7, 8)),
                OutputCoverage.findDefect(run.withArtifacts(run.artifacts().removeSnapshot(FINAL_TICK))
                        .withProgress(run.progress().withFrontier(frontier))));
    }

    @ParameterizedTest
    @CsvSource({"8, 0..10", "9, 0..8"})
    void recordsLastTicksWithoutRowsWhenARunOfVersionThreeRetires(int lastOutputTick, String expectedPart) {
        long runId = fixture.startRun(fixture.submitRun("{\"format_version\":3}", Optional.empty(), false));
        var commit = (RunChange.Commit) createCommit(0, FINAL_TICK);
        var frontier = new Frontier(FINAL_TICK, new long[0], List.of(), 0, 0, lastOutputTick);
        fixture.updateRun(
                runId,
                new RunChange.Commit(commit.ticks(), frontier, commit.timings()),
                new RunChange.SealOutputs(0, 8, BLOBS),
                new RunChange.SealOutputs(9, FINAL_TICK, List.of()),
                new RunChange.Complete(),
                new RunChange.Retire());
        Artifacts.OutputPart part =
                fixture.getRun(runId).artifacts().outputParts().getLast();
        assertEquals(expectedPart, part.firstTick() + ".." + part.lastTick());
    }

    @Test
    void trustsLastTicksWithoutRowsOfTheCurrentVersion() {
        fixture.applyCommand(new Command.DropSnapshot(1, FINAL_TICK));
        assertEquals(Optional.empty(), findUnverifiedEnd());
    }

    @Test
    void repairCoversItsLastTicksWithoutRows() {
        finishRepair(requestRepair(0, 6), 0, 4, 6);
        assertEquals(List.of("0..6", "7..8"), listParts());
    }

    private static StateFixture completeRun(int entryVersion) {
        var cluster = new StateFixture(entryVersion);
        var frontier = new Frontier(FINAL_TICK, new long[0], List.of(), 0, 0, LAST_OUTPUT_TICK);
        cluster.updateRun(
                cluster.startRun(cluster.submitRun(
                        "{\"format_version\":" + Math.min(entryVersion, ScenarioHistory.CURRENT_VERSION) + "}",
                        Optional.empty(),
                        false)),
                createCommit(0, FINAL_TICK),
                new RunChange.SealOutputs(0, 3, BLOBS),
                new RunChange.SealOutputs(4, 6, BLOBS),
                new RunChange.SealOutputs(7, LAST_OUTPUT_TICK, BLOBS),
                new RunChange.Complete(),
                new RunChange.AddSnapshot(new Artifacts.Snapshot(frontier, List.of())),
                new RunChange.Retire());
        return cluster;
    }

    /** Under format version 3, delivers the longer of two repairs first. */
    private void storeGap(int firstTick, int shortLastTick, int longLastTick) {
        fixture = completeRun(3);
        long shortRunId = requestRepair(firstTick, shortLastTick);
        finishRepair(requestRepair(firstTick, longLastTick), firstTick, longLastTick, longLastTick);
        finishRepair(shortRunId, firstTick, shortLastTick, shortLastTick);
        upgradeFixture(VersionedCodec.FORMAT_VERSION);
    }

    private void upgradeFixture(int entryVersion) {
        ClusterState state = fixture.state;
        fixture = new StateFixture(entryVersion);
        fixture.state = state;
    }

    private long requestRepair(int firstTick, int lastTick) {
        long runId = fixture.state.nextRunId();
        fixture.applyCommand(
                new Command.Recompute(new Submission.Recomputation(1, Submission.Goal.OUTPUTS, firstTick), lastTick));
        return runId;
    }

    private void finishRepair(long runId, int firstTick, int lastSealedTick, int lastTick) {
        fixture.startRun(runId);
        fixture.updateRun(
                runId,
                createVerifiedCommit(lastTick),
                new RunChange.SealOutputs(firstTick, lastSealedTick, BLOBS),
                new RunChange.Complete(),
                new RunChange.Retire());
    }

    /** Returns the commit of a repair whose standbys have reproduced the ticks 0..{@code lastTick}. */
    private static RunChange createVerifiedCommit(int lastTick) {
        var commit = (RunChange.Commit) createCommit(0, lastTick);
        return new RunChange.Commit(
                commit.ticks(), commit.frontier(), commit.timings(), commit.pace(), lastTick + 1, false);
    }

    private Optional<TickRange> findDefect(long runId) {
        return OutputCoverage.findDefect(fixture.getRun(runId));
    }

    private List<String> listParts() {
        return fixture.getRun(1).artifacts().outputParts().stream()
                .map(part -> part.firstTick() + ".." + part.lastTick())
                .toList();
    }

    private Optional<TickRange> findUnverifiedEnd() {
        return OutputCoverage.findUnverifiedEnd(fixture.getRun(1));
    }
}
