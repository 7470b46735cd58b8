package io.tickgraph.engine.reference;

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
        boolean wasEngaged = engaged;
        if (engaged && tick >= startTick + threshold.durationTicks() && level < threshold.offLevel()) {
            engaged = false;
        }
        if (!engaged && engagementCount < threshold.maxActivations() && level >= threshold.onLevel()) {
            engaged = true;
            engagementCount++;
            startTick = wasEngaged ? tick : (long) tick + threshold.delayTicks();
        }
        return engaged && tick >= startTick;
    }
}
