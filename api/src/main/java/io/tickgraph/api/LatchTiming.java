package io.tickgraph.api;

/** The durations of a latch; see {@link Threshold}. */
public sealed interface LatchTiming permits Threshold, GroupThreshold {
    int delayTicks();

    int durationTicks();

    int maxActivations();

    /** Throws {@link InvalidInputException} for a value that is out of range. */
    static void checkTiming(int delayTicks, int durationTicks, int maxActivations) {
        if (delayTicks < 0 || durationTicks < 1 || maxActivations < 1) {
            throw new InvalidInputException(
                    "A threshold requires delayTicks >= 0, durationTicks >= 1 and maxActivations >= 1, found "
                            + delayTicks + ", " + durationTicks + " and " + maxActivations);
        }
    }
}
