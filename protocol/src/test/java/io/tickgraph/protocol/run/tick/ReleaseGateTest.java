package io.tickgraph.protocol.run.tick;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Three workers, each of which stores every log record. */
class ReleaseGateTest {
    private static final long TICK_LOG_BYTES = 1 << 20;

    private final TickWindow window = new TickWindow(Frontier.createInitial(1, new long[0]));
    private final ReleaseGate gate = new ReleaseGate(window, 0);

    ReleaseGateTest() {
        gate.setHeadrooms(LongStream.of(Long.MAX_VALUE, Long.MAX_VALUE, Long.MAX_VALUE));
    }

    @Test
    void releasesOnlyTicksThatFitOnMedianDisk() {
        gate.setFreeDiskSpace(LongStream.of(0, 10 * TICK_LOG_BYTES, Long.MAX_VALUE));
        assertEquals(5, executeReleasedTicks());
        assertTrue(gate.isLogBound());
    }

    @Test
    void releasesOneTickPerMeasurementOnFullDisks() {
        for (int round = 0; round < 3; round++) {
            gate.setFreeDiskSpace(LongStream.of(0, 0, 0));
            assertEquals(1, executeReleasedTicks());
            window.setCommittedTick(window.getCompleted().tick());
            assertFalse(gate.tryRelease(0), "A commit frees no disk space");
        }
    }

    @Test
    void spacesReleasesSoThatHeadroomLastsThirtySeconds() {
        gate.setHeadrooms(LongStream.of(0, 10 * TICK_LOG_BYTES, Long.MAX_VALUE));
        assertEquals(1, executeReleasedTicks());
        assertFalse(gate.tryRelease(3 * SECOND_NANOS - 1000));
        assertTrue(gate.tryRelease(3 * SECOND_NANOS + 1000));
    }

    /** Completes ticks at time 0 until the gate closes, and returns their count. */
    private int executeReleasedTicks() {
        int tickCount = 0;
        for (; gate.tryRelease(0); tickCount++) {
            Frontier before = window.getCompleted();
            int tick = before.tick() + 1;
            window.addTick(new TickWindow.CompletedTick(
                    before,
                    new Frontier(tick, before.globals(), before.shards(), 0, 0, -1),
                    new TickSummary(tick, 0, new long[0], 0, 0, 1),
                    TICK_LOG_BYTES,
                    0,
                    TickTimings.ZERO,
                    0));
        }
        return tickCount;
    }
}
