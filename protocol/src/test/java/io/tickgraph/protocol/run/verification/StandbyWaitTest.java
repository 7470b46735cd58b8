package io.tickgraph.protocol.run.verification;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.protocol.run.tick.CommitRule;
import org.junit.jupiter.api.Test;

class StandbyWaitTest {
    private static final long TIMEOUT_NANOS = 10;

    private final StandbyWait wait = new StandbyWait(false);

    @Test
    void neverPassesStandbyThatKeepsAdvancingCommits() {
        for (int tick = 0; tick < 10; tick++) {
            assertEquals(tick, findLimitTick(tick, tick, TIMEOUT_NANOS));
            assertEquals(tick + 1, findLimitTick(tick, tick + 1, TIMEOUT_NANOS));
        }
    }

    @Test
    void passesLoadingStandbyAndThenAdvancesAtHalfOfItsRate() {
        assertEquals(100, findLimitTick(100, CommitRule.NO_TICK, TIMEOUT_NANOS));
        assertEquals(StandbyWait.NO_LIMIT, findLimitTick(100, CommitRule.NO_TICK, 1));
        assertEquals(StandbyWait.NO_LIMIT, findLimitTick(200, 50, 1));

        assertEquals(205, findLimitTick(200, 60, 1));
        assertEquals(205, findLimitTick(205, 61, 1));
        assertEquals(206, findLimitTick(205, 62, 1));
        assertEquals(275, findLimitTick(206, 200, 1));

        assertEquals(280, findLimitTick(275, 280, 1));
        assertEquals(280, findLimitTick(280, 280, TIMEOUT_NANOS));
    }

    @Test
    void advancesAtThreeQuartersOfRateOfHeavyStandby() {
        var heavyWait = new StandbyWait(true);
        assertEquals(StandbyWait.NO_LIMIT, heavyWait.findLimitTick(200, 50, TIMEOUT_NANOS + 1, TIMEOUT_NANOS));
        assertEquals(275, heavyWait.findLimitTick(200, 150, 1, TIMEOUT_NANOS));
    }

    @Test
    void passesStandbyWhoseReplayStops() {
        assertEquals(100, findLimitTick(100, 10, TIMEOUT_NANOS));
        assertEquals(105, findLimitTick(100, 20, 1));
        assertEquals(105, findLimitTick(105, 20, TIMEOUT_NANOS));
        assertEquals(StandbyWait.NO_LIMIT, findLimitTick(105, 20, 1));
    }

    private int findLimitTick(int committedTick, int standbyTick, long elapsedNanos) {
        return wait.findLimitTick(committedTick, standbyTick, elapsedNanos, TIMEOUT_NANOS);
    }
}
