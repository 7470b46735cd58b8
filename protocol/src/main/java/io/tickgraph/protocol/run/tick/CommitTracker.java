package io.tickgraph.protocol.run.tick;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.state.Pace;
import io.tickgraph.protocol.state.RunChange;
import io.tickgraph.protocol.state.TickTimings;
import java.util.List;
import java.util.Optional;

/** Spaces the commits, builds each from the window, and advances the window once the commit log has applied it. */
public final class CommitTracker {
    /** Every commit carries a frontier to every coordinator, so beyond this many runs the interval grows. */
    private static final double MAX_FULL_RATE_RUN_COUNT = 9;

    private static final double MAX_INTERVAL_FACTOR = 3.5;

    private final Environment environment;
    private final TickWindow window;
    private final boolean hashesPositions;
    private double intervalFactor = 1;
    private long proposalNanos;
    private int proposedTickCount;
    private long commitNanos;

    public CommitTracker(Environment environment, TickWindow window, boolean hashesPositions) {
        this.hashesPositions = hashesPositions;
        this.environment = environment;
        this.window = window;
        proposalNanos = environment.getNanos();
    }

    public boolean isCommitDue() {
        return environment.getNanos() - proposalNanos
                >= (long) (intervalFactor * environment.getSettings().run().commitIntervalNanos());
    }

    /** Returns whether so many runs share the commit log that other changes should wait for the next commit. */
    public boolean isRateLimited() {
        return intervalFactor > 1;
    }

    /** Returns the commit of the ticks up to {@code lastTick}, which the caller must propose. */
    public RunChange.Commit startCommit(
            int lastTick, int agreedTickCount, boolean awaitsVerification, int liveRunCount, long nanosPerTick) {
        List<TickWindow.CompletedTick> ticks = window.markProposed(lastTick);
        proposalNanos = environment.getNanos();
        proposedTickCount = ticks.size();
        intervalFactor = Math.clamp(liveRunCount / MAX_FULL_RATE_RUN_COUNT, 1, MAX_INTERVAL_FACTOR);
        long logNanos = ticks.stream()
                .mapToLong(completed -> proposalNanos - completed.completionNanos())
                .sum();
        TickTimings timings = ticks.stream()
                .map(TickWindow.CompletedTick::timings)
                .reduce(new TickTimings(0, 0, 0, 0, 0, logNanos, commitNanos, 0), TickTimings::addTimings);
        commitNanos = 0;
        long ageMillis = (proposalNanos - ticks.getLast().completionNanos()) / MILLISECOND_NANOS;
        return new RunChange.Commit(
                ticks.stream()
                        .map(tick -> hashesPositions ? tick.summary().withPositionHash(tick.after()) : tick.summary())
                        .toList(),
                ticks.getLast().after(),
                timings,
                Optional.of(new Pace(lastTick, environment.getEpochMillis() - ageMillis, nanosPerTick)),
                agreedTickCount,
                awaitsVerification);
    }

    /** Called when no update is in flight. */
    public void handleApplied(int committedTick) {
        commitNanos += proposedTickCount * (environment.getNanos() - proposalNanos);
        proposedTickCount = 0;
        window.setCommittedTick(committedTick);
    }
}
