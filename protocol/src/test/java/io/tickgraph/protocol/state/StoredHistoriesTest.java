package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredHistoriesTest {
    private static final int LAST_TICK = 20_000;

    private final StateFixture fixture = new StateFixture();

    @Test
    void keepsStateSmallAfterHundredsOfRuns() {
        for (int index = 0; index < 200; index++) {
            fixture.applyCommand(createStoreCommand(finishRun(2000)));
        }
        int sizeBytes = StateFixture.MACHINE.encodeState(fixture.state).length;
        assertTrue(sizeBytes < 200 * 500, "sizeBytes=" + sizeBytes);
        assertEquals(2000, fixture.getRun(200).getCommittedTick());
    }

    @Test
    void startsRecomputationOnlyAfterRestoration() {
        RunRecord run = finishRun(LAST_TICK);
        fixture.applyCommand(createStoreCommand(run));
        long internalRunId = fixture.state.nextRunId();
        fixture.applyCommand(Command.Recompute.createForSnapshot(run.id(), 5));
        assertFalse(fixture.getRun(fixture.startRun(internalRunId)).lifecycle().isLive());

        restoreHistory(run.id(), run);
        fixture.applyCommand(createStoreCommand(run));
        assertTrue(fixture.getRun(fixture.startRun(internalRunId)).lifecycle().isLive());
        assertResidentTicks(run.id(), LAST_TICK);
    }

    @Test
    void ignoresStoreCommandThatPrecedesRestoration() {
        RunRecord run = finishRun(LAST_TICK);
        Command store = createStoreCommand(run);
        fixture.applyCommand(store);
        restoreHistory(run.id(), run);
        fixture.applyCommand(store);
        assertResidentTicks(run.id(), LAST_TICK);
    }

    @Test
    void keepsBlobOfDeletedParentForItsFork() {
        RunRecord parent = finishRun(LAST_TICK);
        fixture.applyCommand(createStoreCommand(parent));
        long forkId = fixture.submitRun(Optional.of(new Command.ForkPoint(parent.id(), 7)));
        fixture.applyCommand(new Command.DeleteRun(parent.id()));
        assertEquals(1, fixture.state.getHistoryBlobs().size());

        restoreHistory(forkId, parent);
        assertResidentTicks(forkId, 7);
        assertEquals(List.of(), fixture.state.getHistoryBlobs());
    }

    private RunRecord finishRun(int lastTick) {
        long runId = fixture.startNewRun();
        fixture.updateRun(runId, StateFixture.createCommit(0, lastTick));
        fixture.applyCommand(new Command.CancelRun(runId));
        fixture.updateRun(runId, new RunChange.Retire());
        return fixture.getRun(runId);
    }

    private Command createStoreCommand(RunRecord run) {
        var segment = new TickHistory.Segment(run.id(), new BlobRef("1".repeat(64), run.id()), run.getCommittedTick());
        return new Command.Fenced(
                fixture.state.sequence(),
                new Command.StoreHistory(List.of(), segment),
                List.of(FenceKey.HISTORY_FILES));
    }

    private void restoreHistory(long runId, RunRecord storedRun) {
        byte[] content = new HistoryFile(storedRun.progress().history(), List.of()).encode();
        TickHistory.Segment segment =
                fixture.getRun(runId).progress().history().findLastSegment().orElseThrow();
        fixture.applyCommand(new Command.RestoreHistory(runId, segment, HistoryFile.decode(content)));
    }

    private void assertResidentTicks(long runId, int lastTick) {
        assertEquals(
                IntStream.rangeClosed(0, lastTick).asLongStream().boxed().toList(),
                fixture.getRun(runId).progress().history().getRange(0, Integer.MAX_VALUE).stream()
                        .map(TickSummary::digest)
                        .toList());
    }
}
