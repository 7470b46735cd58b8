package io.tickgraph.protocol.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.OptionalInt;
import org.junit.jupiter.api.Test;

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
}
