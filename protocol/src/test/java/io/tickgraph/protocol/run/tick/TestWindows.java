package io.tickgraph.protocol.run.tick;

import static io.tickgraph.protocol.run.TestReports.getPosition;

import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;
import io.tickgraph.storage.ShardSet;
import java.util.List;

/** Builds the windows of a run with one shard. */
public final class TestWindows {
    private TestWindows() {}

    /** Returns a window in which tick 4 is committed, and ticks 5 and 6 have passed the barrier. */
    public static TickWindow createWindow() {
        var window = new TickWindow(createFrontier(4, 4, new long[0]));
        window.addTick(createTick(5, 5, new long[0]));
        window.addTick(createTick(6, 6, new long[0]));
        return window;
    }

    static Frontier createFrontier(int tick, int positionTick, long[] globals) {
        return new Frontier(
                tick, globals, List.of(new Frontier.Shard(getPosition(positionTick), 0, 0, ShardSet.EMPTY)), 0, 0, -1);
    }

    static TickWindow.CompletedTick createTick(int tick, int positionTick, long[] counters) {
        Frontier after = createFrontier(tick, positionTick, counters);
        return new TickWindow.CompletedTick(
                after, after, new TickSummary(tick, 0, counters, 0, 0, 1), 0, 0, TickTimings.ZERO, 0);
    }
}
