package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.storage.BlobRef;
import java.io.ByteArrayInputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.zip.InflaterInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OffloadingTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void replacesOnlyTheStoredTicksOfARunningRun() {
        long runId = fixture.startNewRun();
        fixture.updateRun(runId, StateFixture.createCommit(0, 2000));
        storeTicks(runId, 0, 1300);
        storeTicks(runId, 0, 1500);
        fixture.updateRun(runId, StateFixture.createCommit(2001, 2100));
        assertEquals(
                LongStream.rangeClosed(1301, 2100).boxed().toList(),
                fixture.getRun(runId).getHistory().getRange(0, Integer.MAX_VALUE).stream()
                        .map(TickSummary::digest)
                        .toList());
    }

    /** The hash is that of the bytes that release 0.2.0 compresses. */
    @Test
    void encodesTicksWithoutPositionHashesAsFormatVersionTwo() throws Exception {
        List<TickSummary> ticks = IntStream.range(0, 300)
                .mapToObj(tick -> new TickSummary(tick, -31L * tick, new long[] {tick, 7}, tick + 1, tick, 2))
                .toList();
        try (var input = new InflaterInputStream(new ByteArrayInputStream(HistoryFile.encodeTicks(5, ticks)))) {
            assertEquals(
                    "cc44b2e366cc7e779aa91f0279512e87063d8f9e0aa1bab51a0426d66a5e19b1",
                    HexFormat.of()
                            .formatHex(MessageDigest.getInstance("SHA-256").digest(input.readAllBytes())));
        }
    }

    @Test
    void readsAnyRangeOfAHistoryFile() {
        List<TickSummary> ticks = ((RunChange.Commit) StateFixture.createCommit(1000, 1999)).ticks();
        HistoryFile file = HistoryFile.decode(HistoryFile.encodeTicks(1, ticks));
        assertEquals(1000, file.getRange(-5, 5000).size());
        assertEquals(
                IntStream.rangeClosed(1250, 1800).boxed().toList(),
                file.getRange(1250, 1800).stream().map(TickSummary::tick).toList());
    }

    @Test
    void keepsBlobOfDeletedParentForItsFork() {
        long parentId = finishRun(20);
        storeTicks(parentId, 0, 10);
        storeTicks(parentId, 11, 20);
        long forkId = fixture.submitRun(Optional.of(new Command.ForkPoint(parentId, 7)));
        fixture.applyCommand(new Command.DeleteRun(parentId));
        assertEquals(List.of(createBlob(10)), fixture.getRun(forkId).listBlobs().histories());
        assertEquals(7, fixture.getRun(forkId).getCommittedTick());
    }

    @Test
    void deliversRecomputationOnlyAfterItsComparison() {
        long runId = finishRun(8);
        storeTicks(runId, 0, 3);
        long internalId = recomputeTickFive(runId, Integer.MAX_VALUE);
        assertEquals(List.of(), fixture.getRun(runId).artifacts().snapshots());
        fixture.applyCommand(new Command.CompareTicks(createStoreTicks(internalId, 0, 3), OptionalInt.empty()));
        assertTrue(fixture.getRun(runId).artifacts().findSnapshot(5).isPresent());
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void findsMismatchInStoredAndResidentTicks(int wrongTick) {
        long runId = finishRun(8);
        storeTicks(runId, 0, 3);
        for (int attempt = 0; attempt < 2; attempt++) {
            fixture.applyCommand(new Command.CompareTicks(
                    createStoreTicks(recomputeTickFive(runId, wrongTick), 0, 3),
                    wrongTick <= 3 ? OptionalInt.of(wrongTick) : OptionalInt.empty()));
        }
        assertEquals(wrongTick - 1, fixture.getRun(runId).getLastTrustedTick());
        assertEquals(List.of(), fixture.getRun(runId).artifacts().snapshots());
    }

    @Test
    void keepsStateSmallAfterThousandsOfRuns() {
        for (int page = 0; page < 40; page++) {
            IntStream.range(0, 128).forEach(_ -> finishRun(3));
            fixture.applyCommand(createStoreRuns());
        }
        int sizeBytes = StateFixture.MACHINE.encodeState(fixture.state).length;
        assertTrue(sizeBytes < 64_000, "sizeBytes=" + sizeBytes);
        assertTrue(fixture.state.catalog().findPage(40 * 128).isPresent());
    }

    @Test
    void keepsRunThatChangedAfterItsPageWasWritten() {
        long changedId = finishRun(8);
        long unchangedId = finishRun(8);
        Command store = createStoreRuns();
        storeTicks(changedId, 0, 8);
        fixture.applyCommand(store);
        assertEquals(
                List.of(changedId),
                fixture.state.runs().stream().map(RunRecord::id).toList());
        assertEquals(
                1, fixture.state.catalog().findPage(unchangedId).orElseThrow().countRuns());
    }

    @Test
    void delayedCommandsDoNotReviveADeletedRun() {
        long runId = finishRun(8);
        Command.StoreRuns store = createStoreRuns();
        var restore = new Command.RestoreRuns(store.blob(), fixture.state.runs());
        List.of(store, new Command.DeleteGraph("graph"), restore, store).forEach(fixture::applyCommand);
        assertEquals(8, fixture.getRun(runId).getCommittedTick());
        assertEquals(1, fixture.state.graphs().size());
        List.of(new Command.DeleteRun(runId), restore, store).forEach(fixture::applyCommand);
        assertEquals(List.of(), fixture.state.runs());
        assertEquals(RunCatalog.EMPTY, fixture.state.catalog());
    }

    @Test
    void marksStoredParentOfASuspectFork() {
        long parentId = finishRun(8);
        recomputeTickFive(parentId, Integer.MAX_VALUE);
        long forkId = fixture.startRun(fixture.submitRun(Optional.of(new Command.ForkPoint(parentId, 5))));
        byte[] page = RunCatalog.encodePage(0, List.of(fixture.getRun(parentId)));
        fixture.applyCommand(createStoreRuns());
        fixture.updateRun(forkId, new RunChange.ReportFault(4, "fault"));
        assertEquals(3, fixture.state.catalog().decodePage(page).getFirst().getLastTrustedTick());
    }

    @Test
    void replaysTheHistoryCommandsOfVersionOne() {
        RunRecord run = fixture.getRun(finishRun(600));
        fixture.state = ClusterState.INITIAL.withGraphs(fixture.state.graphs()).putRun(run);
        var segment = new TickHistory.Segment(run.id(), createBlob(1), 600);
        byte[] content =
                new VersionedCodec<>(HistoryFile.class).encodeValue(new HistoryFile(run.getHistory(), List.of(), 0));
        content[0] = 1;
        var admission = new Command.AdmitRun(run.id() + 1, List.of());
        List.of(
                        new Command.StoreHistory(List.of(), segment),
                        Command.Recompute.createForSnapshot(run.id(), 5),
                        admission)
                .forEach(fixture::applyVersionOne);
        assertEquals(601, fixture.getRun(run.id()).getHistory().getFirstResidentTick());
        assertEquals(List.of(), fixture.state.getLiveRuns());
        List.of(new Command.RestoreHistory(run.id(), segment, HistoryFile.decode(content)), admission)
                .forEach(fixture::applyVersionOne);
        assertEquals(601, fixture.getRun(run.id()).getHistory().getRange(0, 600).size());
        assertEquals(1, fixture.state.getLiveRuns().size());
    }

    private long finishRun(int lastTick) {
        long runId = fixture.startNewRun();
        fixture.updateRun(runId, StateFixture.createCommit(0, lastTick));
        fixture.applyCommand(new Command.CancelRun(runId));
        fixture.updateRun(runId, new RunChange.Retire());
        return runId;
    }

    /** Returns the id of the internal run. */
    private long recomputeTickFive(long runId, int firstWrongTick) {
        fixture.applyCommand(Command.Recompute.createForSnapshot(runId, 5));
        return fixture.finishRecomputation(runId, firstWrongTick);
    }

    private void storeTicks(long runId, int firstTick, int lastTick) {
        fixture.applyCommand(createStoreTicks(runId, firstTick, lastTick));
    }

    private static Command.StoreTicks createStoreTicks(long runId, int firstTick, int lastTick) {
        return new Command.StoreTicks(
                runId, firstTick, List.of(new TickHistory.Segment(runId, createBlob(lastTick), lastTick)));
    }

    private Command.StoreRuns createStoreRuns() {
        long sequence = fixture.state.sequence();
        return new Command.StoreRuns(
                sequence,
                createBlob(sequence),
                fixture.state.runs().stream().map(RunRecord::id).collect(Collectors.toSet()));
    }

    private static BlobRef createBlob(long number) {
        return new BlobRef(String.format(Locale.ROOT, "%064x", number), 1);
    }
}
