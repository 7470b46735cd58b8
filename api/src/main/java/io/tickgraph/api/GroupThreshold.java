package io.tickgraph.api;

/**
 * The latch of {@link Threshold}, for each group whose population is positive. It is evaluated before each tick T &gt;
 * {@code firstTick}. V is the group's events plus its gauge, summed over the {@code windowTicks} ticks before T. Ticks
 * before {@code firstTick} do not count, so that a fork can add a trigger without the parent's history.
 *
 * @param perCount if positive, V is scaled to this many members of the group's population
 */
public record GroupThreshold(
        int firstTick,
        int windowTicks,
        double perCount,
        double onLevel,
        double offLevel,
        int delayTicks,
        int durationTicks,
        int maxActivations)
        implements LatchTiming {
    public static final int MAX_WINDOW_TICKS = 1000;

    public GroupThreshold {
        LatchTiming.checkTiming(delayTicks, durationTicks, maxActivations);
        if (firstTick < 0 || windowTicks < 1 || windowTicks > MAX_WINDOW_TICKS) {
            throw new InvalidInputException("A group threshold requires firstTick >= 0 and windowTicks in 1.."
                    + MAX_WINDOW_TICKS + ", found " + firstTick + " and " + windowTicks);
        }
    }

    /** Returns V. */
    public double computeLevel(long windowSum, long population) {
        return perCount > 0 ? (double) windowSum * perCount / (double) population : (double) windowSum;
    }
}
