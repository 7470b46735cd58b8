package io.tickgraph.models.epidemic;

import io.tickgraph.api.Vertex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Initial and imported cases.
 *
 * @param ticks the ascending ticks that have seeds which occur once
 * @param seedsByTick for each of {@code ticks}, the seeds in order of precedence
 * @param wakeTickBounds for each seed whose trigger wakes in consecutive ticks, a lower bound on a person's next selection
 */
record Seeding(
        int[] ticks,
        Seed[][] seedsByTick,
        Seed[] periodicSeeds,
        List<Consumer<Vertex>> checks,
        List<ToIntFunction<Vertex>> wakeTickBounds) {
    /** Moves the {@code selected} people who are in one of the states {@code from} by the {@link StateChange} {@code change}. */
    record Seed(Predicate<Vertex> selected, BitSet from, int change) {}

    /** Fails the run in its first tick if a seed cannot select the people that it specifies. */
    void checkFeasibility(Vertex person) {
        for (Consumer<Vertex> check : checks) {
            check.accept(person);
        }
    }

    int findNextWakeTick(Vertex person) {
        int nextTick = Integer.MAX_VALUE;
        for (ToIntFunction<Vertex> bound : wakeTickBounds) {
            nextTick = Math.min(nextTick, bound.applyAsInt(person));
        }
        return nextTick;
    }

    boolean hasImports() {
        return periodicSeeds.length > 0 || Arrays.stream(ticks).anyMatch(tick -> tick > 0);
    }

    /** Returns the state into which {@code person} is seeded in this tick, or {@link StateChange#NONE}. */
    int findSeededState(Vertex person, int state) {
        int index = Arrays.binarySearch(ticks, person.getTick());
        int seededState = index < 0 ? StateChange.NONE : findFirstMatch(seedsByTick[index], person, state);
        return seededState != StateChange.NONE ? seededState : findFirstMatch(periodicSeeds, person, state);
    }

    private static int findFirstMatch(Seed[] seeds, Vertex person, int state) {
        for (Seed seed : seeds) {
            if (seed.from().get(state) && seed.selected().test(person)) {
                return seed.change();
            }
        }
        return StateChange.NONE;
    }
}
