package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.kernel.PackedStays.MAX_EXIT_OFFSET;
import static io.tickgraph.engine.kernel.PackedStays.STATE_BITS;

import io.tickgraph.api.event.EventTables;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The tables of a program in which a vertex's state determines its next change. Sets of states have a bit for each.
 *
 * @param targets the next state of each, in {@link PackedStays#STATE_BITS} bits
 * @param timedStates those with an exit tick. None is susceptible
 * @param dwellGuide by state and the high {@link #GUIDE_BITS} of a draw, the dwell time, or -1 if it depends on the other bits
 */
record PackedTables(
        long targets,
        int timedStates,
        int susceptibleStates,
        int contagiousStates,
        int[] dwellGuide,
        int maxDwellTicks) {
    static final int GUIDE_BITS = 12;

    /** Returns null unless every change of state is one of {@code targets}, and a word has room for it. */
    static @Nullable PackedTables createTables(EventTables tables, long[] targets, long[] contagiousFlags) {
        int stateCount = contagiousFlags.length;
        if (stateCount > 1 << STATE_BITS) {
            return null;
        }
        long nextStates = 0;
        int timedStates = 0;
        int susceptibleStates = 0;
        int contagiousStates = 0;
        long maxDwellTicks = 0;
        for (int state = 0; state < stateCount; state++) {
            long dwellTicks = sampleDwells(tables, state, new long[] {-1})[0];
            boolean isTimed = dwellTicks > 0;
            boolean isSusceptible = tables.infectedStates()[state] != EventTables.NOT_SUSCEPTIBLE;
            long target = isSusceptible ? targets[2 * state + 1] : isTimed ? targets[2 * state] : state;
            if (target < 0 || (isTimed && isSusceptible) || dwellTicks > MAX_EXIT_OFFSET * 3 / 4) {
                return null;
            }
            nextStates |= target << (STATE_BITS * state);
            timedStates |= isTimed ? 1 << state : 0;
            susceptibleStates |= isSusceptible ? 1 << state : 0;
            contagiousStates |= (int) contagiousFlags[state] << state;
            maxDwellTicks = Math.max(maxDwellTicks, dwellTicks);
        }
        return new PackedTables(
                nextStates, timedStates, susceptibleStates, contagiousStates, tabulateDwells(tables, stateCount), (int)
                        maxDwellTicks);
    }

    private static int[] tabulateDwells(EventTables tables, int stateCount) {
        long[] draws = new long[2 << GUIDE_BITS];
        // The lowest and the highest draw of each element. A dwell time does not decrease with the draw.
        Arrays.setAll(draws, index -> (((index + 1L) / 2) << -GUIDE_BITS) - index % 2);
        int[] guide = new int[stateCount << GUIDE_BITS];
        for (int state = 0; state < stateCount; state++) {
            long[] dwells = sampleDwells(tables, state, draws);
            for (int index = 0; index < 1 << GUIDE_BITS; index++) {
                guide[(state << GUIDE_BITS) + index] =
                        dwells[2 * index] == dwells[2 * index + 1] ? (int) dwells[2 * index] : -1;
            }
        }
        return guide;
    }

    private static long[] sampleDwells(EventTables tables, int state, long[] draws) {
        long[] states = new long[draws.length];
        long[] dwells = new long[draws.length];
        Arrays.fill(states, state);
        tables.exitSampler().sampleExitTicks(0, states, draws, draws.length, dwells);
        return dwells;
    }
}
