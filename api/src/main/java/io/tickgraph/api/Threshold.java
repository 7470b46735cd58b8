package io.tickgraph.api;

import java.util.List;

/**
 * A latch on the sum of {@code counters}, initially disengaged. Before each tick T &gt;= max(1, the rule's firstTick),
 * with V the sum after T-1, these steps run in order:
 *
 * <ol>
 *   <li>If it is engaged, {@code T >= start + durationTicks} and {@code V < offLevel}, it disengages.
 *   <li>If it is now disengaged, has engaged fewer than {@code maxActivations} times and {@code V >= onLevel}, it
 *       engages with {@code start = T + delayTicks}, or with {@code start = T} if step 1 has just disengaged it.
 * </ol>
 *
 * <p>The threshold holds in T if it is then engaged and {@code T >= start}.
 *
 * @param offLevel {@link Long#MIN_VALUE} never disengages; {@link Long#MAX_VALUE} disengages after the duration
 * @param durationTicks the minimum number of ticks for which it holds, at least 1
 */
public record Threshold(
        List<Counter> counters, long onLevel, long offLevel, int delayTicks, int durationTicks, int maxActivations)
        implements LatchTiming {
    public Threshold {
        counters = List.copyOf(counters);
        LatchTiming.checkTiming(delayTicks, durationTicks, maxActivations);
    }

    /** Returns a threshold without delay, minimum duration or activation limit. */
    public static Threshold of(List<Counter> counters, long onLevel, long offLevel) {
        return new Threshold(counters, onLevel, offLevel, 0, 1, Integer.MAX_VALUE);
    }
}
