package io.tickgraph.protocol.run.tick;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import org.junit.jupiter.api.Test;

class TickWindowTest {
    private final TickWindow window = new TickWindow(Frontier.createInitial(1, new long[1]));

    @Test
    void holdsNoMoreTicksWithSetupThanExecutorsCanRepeat() {
        assertEquals(ShardExecutor.MAX_REPEATABLE_SETUP_COUNT, fillWindow(true));
        window.setCommittedTick(9);
        assertEquals(10, fillWindow(true));
    }

    @Test
    void holdsMoreTicksWithoutSetup() {
        assertTrue(fillWindow(false) > ShardExecutor.MAX_REPEATABLE_SETUP_COUNT);
    }

    /** Returns the number of ticks that were added. */
    private int fillWindow(boolean hasSetup) {
        int tickCount = 0;
        for (; window.getFillFraction(1) < 1; tickCount++) {
            Frontier previous = window.getCompleted();
            int tick = previous.tick() + 1;
            window.addTick(new TickWindow.CompletedTick(
                    hasSetup ? previous.withGlobals(new long[] {-1}) : previous,
                    new Frontier(tick, new long[] {tick}, previous.shards(), 0, 0, -1),
                    new TickSummary(tick, 0, new long[0], 0, 0, 1),
                    0,
                    0,
                    new TickTimings(1, 0, 0, 0, 0, 0, 0, 0),
                    0));
        }
        return tickCount;
    }
}
