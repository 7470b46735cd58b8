package io.tickgraph.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A trigger is active in tick T if {@code firstTick <= T <= lastTick}, {@code phases} contains {@code T % periodTicks},
 * and the threshold, if any, holds in T. Build a rule from {@link #ALWAYS}.
 */
public record TriggerRule(
        int firstTick,
        int lastTick,
        int periodTicks,
        List<Integer> phases,
        @Nullable Threshold threshold,
        Wake wake) {
    public static final TriggerRule ALWAYS = new TriggerRule(0, Integer.MAX_VALUE, 1, List.of(0), null, Wake.NEVER);

    /** The ticks T &gt; 0 in which a trigger wakes all vertices. */
    public enum Wake {
        NEVER,
        /** It is active in T and was inactive in T-1. */
        ON_ACTIVATION,
        /** It is active in exactly one of T-1 and T. */
        ON_CHANGE,
        /** It is active in T. */
        WHILE_ACTIVE
    }

    public TriggerRule {
        phases = List.copyOf(phases);
        if (firstTick < 0 || lastTick < firstTick) {
            throw new InvalidInputException("A trigger requires 0 <= firstTick <= lastTick, found firstTick="
                    + firstTick + ", lastTick=" + lastTick);
        }
        if (periodTicks < 1 || phases.stream().anyMatch(phase -> phase < 0 || phase >= periodTicks)) {
            throw new InvalidInputException("A trigger requires phases in 0..periodTicks-1, found periodTicks="
                    + periodTicks + ", phases=" + phases);
        }
    }

    public TriggerRule withTicks(int first, int last) {
        return new TriggerRule(first, last, periodTicks, phases, threshold, wake);
    }

    public TriggerRule withSchedule(int period, List<Integer> activePhases) {
        return new TriggerRule(firstTick, lastTick, period, activePhases, threshold, wake);
    }

    public TriggerRule withThreshold(Threshold condition) {
        return new TriggerRule(firstTick, lastTick, periodTicks, phases, condition, wake);
    }

    public TriggerRule withWake(Wake policy) {
        return new TriggerRule(firstTick, lastTick, periodTicks, phases, threshold, policy);
    }
}
