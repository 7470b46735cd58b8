package io.tickgraph.api.event;

import io.tickgraph.api.Counter;
import io.tickgraph.api.Field;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Timer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes of state that need no call of the model. Arrays are indexed by state.
 *
 * <p>A tabulated change sets the state, increments the episode unless the new state has a higher index, sets {@link
 * AttemptProcess#contagiousSince} if the new state is contagious, draws the exit tick, and adds to the counters.
 *
 * @param uniformHazards the hazard on every edge of a sender, whatever the tick and the recipient; null if hazards
 *     differ. If it is not null, an attempt is a signal without payload, which infects any susceptible recipient
 * @param infectedStates the state after an infection, {@link #NOT_TABULATED} or {@link #NOT_SUSCEPTIBLE}
 * @param nextStates the state after the exit tick, or {@link #NOT_TABULATED}
 * @param dwellStream a dwell time is drawn with {@code draw(id, episode, state + 1)} for the new episode and state
 * @param occupancyCounters each has a counter, or null, that the vertices in a state count toward
 * @param entryCounters likewise, for the entries into a state
 */
public record EventTables(
        Field state,
        Timer exitTick,
        double @Nullable [] uniformHazards,
        int[] infectedStates,
        int[] nextStates,
        RandomStream dwellStream,
        ExitSampler exitSampler,
        List<@Nullable Counter[]> occupancyCounters,
        List<@Nullable Counter[]> entryCounters) {
    /** The change requires {@link EventProgram#updateWithoutSending}. */
    public static final int NOT_TABULATED = -1;

    public static final int NOT_SUSCEPTIBLE = -2;

    /** Converts random values to dwell times. */
    public interface ExitSampler {
        /** Stores the exit ticks of {@code count} tabulated entries into {@code states} in {@code tick}; 0 for a terminal state. */
        void sampleExitTicks(int tick, long[] states, long[] draws, int count, long[] exitTicks);
    }
}
