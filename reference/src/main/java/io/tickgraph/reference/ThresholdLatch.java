package io.tickgraph.reference;

import io.tickgraph.api.LatchTiming;
import io.tickgraph.api.Threshold;

/** The state of a {@link Threshold}. */
final class ThresholdLatch {
    private boolean engaged;
    private int engagementCount;
    private long startTick;

    /** Advances to {@code tick}, given the counters after the tick before. Returns whether the threshold holds. */
    boolean updateLatch(Threshold threshold, int tick, long[] counters) {
        long level = threshold.counters().stream()
                .mapToLong(counter -> counters[counter.index()])
                .sum();
        return updateLatch(threshold, tick, level >= threshold.onLevel(), level < threshold.offLevel());
    }

    boolean updateLatch(LatchTiming threshold, int tick, boolean reachesOn, boolean isBelowOff) {
        boolean wasEngaged = engaged;
        if (engaged && tick >= startTick + threshold.durationTicks() && isBelowOff) {
            engaged = false;
        }
        if (!engaged && engagementCount < threshold.maxActivations() && reachesOn) {
            engaged = true;
            engagementCount++;
            startTick = wasEngaged ? tick : (long) tick + threshold.delayTicks();
        }
        return engaged && tick >= startTick;
    }
}
