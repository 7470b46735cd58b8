package io.tickgraph.engine.global;

import io.tickgraph.api.LatchTiming;

/** The words of the latch of a threshold. All zero is the initial state. */
final class Latch {
    static final int WORD_COUNT = 2;

    /** The tick from which the threshold holds, at least 1; 0 while the latch is disengaged. */
    private static final int START = 0;

    private static final int ENGAGEMENT_COUNT = 1;

    private Latch() {}

    /** Advances the latch at {@code offset} to {@code tick}, and returns whether the threshold holds. */
    static boolean advanceLatch(
            LatchTiming timing, int tick, boolean reachesOn, boolean isBelowOff, long[] words, int offset) {
        long start = words[offset + START];
        int delayTicks = start == 0 ? timing.delayTicks() : 0;
        if (start != 0 && tick >= start + timing.durationTicks() && isBelowOff) {
            start = 0;
        }
        if (start == 0 && words[offset + ENGAGEMENT_COUNT] < timing.maxActivations() && reachesOn) {
            start = (long) tick + delayTicks;
            words[offset + ENGAGEMENT_COUNT]++;
        }
        words[offset + START] = start;
        return start != 0 && tick >= start;
    }
}
