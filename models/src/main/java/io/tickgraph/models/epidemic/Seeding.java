package io.tickgraph.models.epidemic;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Sample;
import io.tickgraph.api.Vertex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Predicate;

/**
 * Initial and imported cases.
 *
 * @param ticks the ascending ticks that have seeds which occur once
 * @param seedsByTick for each of {@code ticks}, the seeds in order of precedence
 */
record Seeding(int[] ticks, Seed[][] seedsByTick, Seed[] periodicSeeds, SizeRequirement[] sizeRequirements) {
    /** Moves the {@code selected} people who are in one of the states {@code from} to {@code state}. */
    record Seed(Predicate<Vertex> selected, BitSet from, int state) {}

    /** A sample that must be complete. {@code message} locates its {@code count} in the scenario. */
    record SizeRequirement(Sample sample, String message) {}

    /** Fails the run if too few people match a {@code where}. Sample sizes are unknown before tick 0. */
    void checkSampleSizes(Vertex person) {
        for (SizeRequirement requirement : sizeRequirements) {
            long size = person.getSampleSize(requirement.sample());
            if (size < requirement.sample().count()) {
                throw new InvalidInputException(requirement.message() + ", found " + size);
            }
        }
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
                return seed.state();
            }
        }
        return StateChange.NONE;
    }
}
