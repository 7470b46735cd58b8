package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiscardTicksTest {
    @Test
    void failsRunOnlyAfterTwentyDiscardsWithoutCommit() {
        var fixture = new StateFixture();
        long runId = fixture.startNewRun();
        for (int tick = 0; tick < 2; tick++) {
            fixture.updateRun(runId, StateFixture.createCommit(tick, tick));
            for (int count = 0; count < 20; count++) {
                fixture.updateRun(runId, new RunChange.DiscardTicks("bit flip"));
            }
            assertEquals(RunState.RUNNING, fixture.getRun(runId).lifecycle().phase());
        }
        fixture.updateRun(runId, new RunChange.DiscardTicks("bit flip"));
        assertEquals(RunState.FAILED, fixture.getRun(runId).lifecycle().phase());
        assertEquals(OptionalInt.empty(), fixture.getRun(runId).lifecycle().firstSuspectTick());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void countsNoPreemptionAsCorruptAttempt(boolean hasCommit) {
        var fixture = new StateFixture();
        long runId = fixture.startNewRun();
        if (hasCommit) {
            fixture.updateRun(runId, StateFixture.createCommit(0, 3));
        }
        assertEquals(RunState.RUNNING, discardAfterPreemptions(fixture, runId));
    }

    @Test
    void keepsRulesOfVersionThreeEntries() {
        var fixture = new StateFixture(3);
        assertEquals(RunState.FAILED, discardAfterPreemptions(fixture, fixture.startNewRun()));

        long runId = fixture.startNewRun();
        fixture.updateRun(runId, new RunChange.ReportFault(9, "fault"));
        fixture.updateRun(runId, new RunChange.ReportFault(5, "fault"));
        assertEquals(RunState.FAILED, fixture.getRun(runId).lifecycle().phase());
    }

    /** Each fault is written as {@code tick:shard}, and only the last one fails the run. */
    @ParameterizedTest
    @ValueSource(strings = {"9:0 9:0", "9:0 5:0 9:0", "9:0 9:1 9:1", "9:0 9:1 9:2", "9:0 8:0 7:0 6:0 5:0"})
    void failsRunOnlyIfFaultRecursOrFaultsAccumulate(String faults) {
        var fixture = new StateFixture();
        long runId = fixture.startNewRun();
        fixture.updateRun(runId, StateFixture.createCommit(0, 3));
        for (String fault : faults.split(" ", -1)) {
            assertEquals(RunState.RUNNING, fixture.getRun(runId).lifecycle().phase(), fault);
            String[] parts = fault.split(":", -1);
            fixture.updateRun(
                    runId, new RunChange.ReportFault(Integer.parseInt(parts[0]), "fault", Integer.parseInt(parts[1])));
        }
        assertEquals(RunState.FAILED, fixture.getRun(runId).lifecycle().phase());
    }

    private static RunState discardAfterPreemptions(StateFixture fixture, long runId) {
        var event = new RunEvent(0, RunEvent.Type.PREEMPTION, -1, 0, 0, "", "");
        for (int count = 0; count < 20; count++) {
            for (var suspension : List.of(Lifecycle.Suspension.REPLICAS, Lifecycle.Suspension.NONE)) {
                fixture.applyCommand(new Command.SetSuspension(
                        runId, fixture.getRun(runId).ownership().epoch(), suspension, event));
            }
        }
        fixture.updateRun(runId, new RunChange.DiscardTicks("bit flip"));
        return fixture.getRun(runId).lifecycle().phase();
    }
}
