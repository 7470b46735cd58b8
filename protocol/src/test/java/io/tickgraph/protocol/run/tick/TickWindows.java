package io.tickgraph.protocol.run.tick;

import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.protocol.state.TickSummary;
import io.tickgraph.protocol.state.TickTimings;

/** Advances a {@link TickWindow} for the tests of other packages. */
public final class TickWindows {
    private TickWindows() {}

    public static void commitTick(TickWindow window, Frontier frontier) {
        completeTick(window, frontier);
        setCommittedTick(window, frontier.tick());
    }

    public static void setCommittedTick(TickWindow window, int tick) {
        window.setCommittedTick(tick);
    }

    public static void completeTick(TickWindow window, Frontier frontier) {
        completeTick(window, frontier, 0);
    }

    public static void completeTick(TickWindow window, Frontier frontier, long computeNanos) {
        var timings = new TickTimings(1, 0, computeNanos, 0, 0, 0, 0, 0);
        var summary = new TickSummary(frontier.tick(), 0, new long[0], 0, 0, 1);
        window.addTick(new TickWindow.CompletedTick(window.getCompleted(), frontier, summary, 0, 0, timings, 0));
    }
}
