package io.tickgraph.engine.global;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Threshold;
import io.tickgraph.api.TriggerRule;

/** The words of one trigger in the globals. All zero is the initial state. */
final class TriggerState {
    static final int WORD_COUNT = 1 + Latch.WORD_COUNT;

    /** The activation tick plus one; 0 while the trigger is inactive. */
    private static final int ACTIVATION = 0;

    private static final int LATCH = 1;

    private TriggerState() {}

    /** Returns -1 if the trigger is inactive. */
    static int getActivationTick(long[] globals, int offset) {
        return (int) (globals[offset + ACTIVATION] - 1);
    }

    /**
     * Replaces the state of {@code tick - 1} with that of {@code tick}. The counters, at the start of {@code globals},
     * must be those after {@code tick - 1}. Returns whether the trigger wakes all vertices.
     */
    static boolean advanceTrigger(TriggerRule rule, int tick, long[] globals, int offset) {
        Threshold threshold = rule.threshold();
        boolean thresholdHolds = threshold == null
                || (tick >= Math.max(1, rule.firstTick()) && advanceLatch(threshold, tick, globals, offset));
        boolean active = thresholdHolds
                && tick >= rule.firstTick()
                && tick <= rule.lastTick()
                && rule.phases().contains(tick % rule.periodTicks());
        boolean changed = active != (globals[offset + ACTIVATION] != 0);
        if (changed) {
            globals[offset + ACTIVATION] = active ? tick + 1L : 0;
        }
        return switch (rule.wake()) {
            case NEVER -> false;
            case ON_ACTIVATION -> active && changed;
            case ON_CHANGE -> changed;
            case WHILE_ACTIVE -> active;
        };
    }

    private static boolean advanceLatch(Threshold threshold, int tick, long[] globals, int offset) {
        long level = 0;
        for (Counter counter : threshold.counters()) {
            level += globals[counter.index()];
        }
        return Latch.advanceLatch(
                threshold, tick, level >= threshold.onLevel(), level < threshold.offLevel(), globals, offset + LATCH);
    }
}
