package io.tickgraph.protocol.worker.execution;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.ProtocolSettings;
import org.junit.jupiter.api.Test;

class ReplayPriorityTest {
    private final ReplayPriority priority = new ReplayPriority(ProtocolSettings.DEFAULTS.worker());

    @Test
    void waitsWhileItFollowsGrowingLog() {
        for (int tick = 0; tick < 100; tick += 10) {
            assertTrue(canWait(tick, tick + 10, 10L * tick), "tick=" + tick);
        }
    }

    @Test
    void precedesTicksUntilOverdueRecordsAreReplayed() {
        assertTrue(canWait(0, 10, 0));
        assertTrue(canWait(2, 20, 100));
        assertFalse(canWait(4, 30, 201));
        assertFalse(canWait(9, 30, 220));
        assertTrue(canWait(10, 30, 230));
    }

    @Test
    void startsNoLongTickInBackground() {
        assertFalse(priority.canWaitForIdleTime(0, 1, 21 * MILLISECOND_NANOS, 0));
    }

    private boolean canWait(int executorTick, int lastLogTick, long nowMillis) {
        return priority.canWaitForIdleTime(executorTick, lastLogTick, MILLISECOND_NANOS, nowMillis * MILLISECOND_NANOS);
    }
}
