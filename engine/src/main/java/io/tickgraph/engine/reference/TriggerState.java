package io.tickgraph.engine.reference;

import io.tickgraph.api.Threshold;
import io.tickgraph.api.TriggerRule;

/** The activity of one trigger and the latch of its {@link Threshold}. */
final class TriggerState {
    private final TriggerRule rule;
    private int activationTick = -1;
    private boolean engaged;
    private int engagementCount;
    private long startTick;

    TriggerState(TriggerRule rule) {
        this.rule = rule;
    }

    /** Returns the first tick of the current period of activity, or -1. */
    int getActivationTick() {
        return activationTick;
    }

    /** Advances to {@code tick}, given the counters after the tick before. Returns whether all vertices wake. */
    boolean evaluateRule(int tick, long[] counters) {
        Threshold threshold = rule.threshold();
        if (threshold != null && tick >= Math.max(1, rule.firstTick())) {
            updateLatch(threshold, tick, counters);
        }
        boolean wasActive = activationTick >= 0;
        boolean active = tick >= rule.firstTick()
                && tick <= rule.lastTick()
                && rule.phases().contains(tick % rule.periodTicks())
                && (threshold == null || (engaged && tick >= startTick));
        if (active != wasActive) {
            activationTick = active ? tick : -1;
        }
        return switch (rule.wake()) {
            case NEVER -> false;
            case ON_ACTIVATION -> active && !wasActive;
            case ON_CHANGE -> active != wasActive;
            case WHILE_ACTIVE -> active;
        };
    }

    private void updateLatch(Threshold threshold, int tick, long[] counters) {
        long level = threshold.counters().stream()
                .mapToLong(counter -> counters[counter.index()])
                .sum();
        if (engaged && tick >= startTick + threshold.durationTicks() && level < threshold.offLevel()) {
            engaged = false;
        }
        if (!engaged && engagementCount < threshold.maxActivations() && level >= threshold.onLevel()) {
            engaged = true;
            engagementCount++;
            startTick = (long) tick + threshold.delayTicks();
        }
    }
}
