package io.tickgraph.protocol.state;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.NodeIdentity;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A tick takes 100 ms throughout. */
class DelayMeterTest {
    private final StateFixture fixture = new StateFixture();
    private final long runId = fixture.startNewRun();

    @Test
    void takeoverHasTheDelayOfTheFirstCommitWithALaterTick() {
        commitTicks(2, 1000);
        addEvent(1300, RunEvent.Type.TAKEOVER, 4);
        addEvent(1300, RunEvent.Type.MIGRATION, 4);
        commitTicks(4, 1200);
        assertEquals(List.of("TAKEOVER", "MIGRATION"), describeEvents());
        assertEquals(2, fixture.getRun(runId).activity().countPendingEvents());

        commitTicks(6, 1900);
        commitTicks(7, 9000);
        assertEquals(List.of("TAKEOVER 500 ms at 6", "MIGRATION"), describeEvents());
        assertEquals(0, fixture.getRun(runId).activity().countPendingEvents());
    }

    @Test
    void pauseIncludesAFailoverAndOutlastsTheCommitOfEarlierTicks() {
        commitTicks(2, 1000);
        fixture.applyCommand(createPause(1150, true));
        fixture.applyCommand(Command.AssignRun.createForRun(
                fixture.getRun(runId), new NodeIdentity("other", "m", "a", 1), false, 3000));
        fixture.state = StateFixture.MACHINE.decodeState(StateFixture.MACHINE.encodeState(fixture.state));
        fixture.applyCommand(createPause(5000, false));
        commitTicks(4, 1200);
        commitTicks(5, 5100);

        assertEquals(List.of("PAUSE 3800 ms at 5", "FAILOVER 3800 ms at 5", "RESUME 3800 ms at 5"), describeEvents());
    }

    @Test
    void eventBeforeTheFirstPaceHasNoDelay() {
        fixture.updateRun(runId, StateFixture.createCommit(0, 2));
        addEvent(1300, RunEvent.Type.TAKEOVER, 2);
        commitTicks(3, 2000);
        commitTicks(4, 3000);

        assertEquals(List.of("TAKEOVER"), describeEvents());
    }

    @Test
    void delayIsNeverNegative() {
        commitTicks(2, 1000);
        addEvent(1010, RunEvent.Type.TAKEOVER, 2);
        commitTicks(6, 1050);

        assertEquals(List.of("TAKEOVER 0 ms at 6"), describeEvents());
    }

    /** A coordinator that replays the entry must reach the state of one that has it in a snapshot of release 0.2.0. */
    @Test
    void pauseInFormatVersionTwoAddsNoEvent() {
        var versionTwo = new StateFixture(2);
        versionTwo.startNewRun();
        versionTwo.applyCommand(createPause(1000, true));

        assertEquals(RunState.PAUSED, versionTwo.getRun(runId).lifecycle().getState());
        assertEquals(List.of(), versionTwo.getRun(runId).activity().events());
    }

    private Command createPause(long epochMillis, boolean isPaused) {
        return new Command.Audited(
                new AuditEntry(epochMillis, "alice", "", runId, RunLabels.NONE),
                new Command.SetPaused(runId, isPaused));
    }

    private void commitTicks(int lastTick, long epochMillis) {
        var commit = (RunChange.Commit)
                StateFixture.createCommit(fixture.getRun(runId).getCommittedTick() + 1, lastTick);
        var pace = new Pace(lastTick, epochMillis, 100 * MILLISECOND_NANOS);
        fixture.updateRun(
                runId, new RunChange.Commit(commit.ticks(), commit.frontier(), commit.timings(), Optional.of(pace)));
    }

    private void addEvent(long epochMillis, RunEvent.Type type, int tick) {
        fixture.updateRun(
                runId, new RunChange.AddEvents(List.of(new RunEvent(epochMillis, type, 0, tick, tick, "", ""))));
    }

    private List<String> describeEvents() {
        return fixture.getRun(runId).activity().events().stream()
                .map(event -> event.type()
                        + event.delay()
                                .map(delay -> " " + delay.millis() + " ms at " + delay.recoveryTick())
                                .orElse(""))
                .toList();
    }
}
