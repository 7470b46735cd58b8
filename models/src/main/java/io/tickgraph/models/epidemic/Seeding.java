package io.tickgraph.models.epidemic;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * Initial and imported cases.
 *
 * @param seedsByTick the seeds that occur in a tick, in order of precedence
 * @param wakeTickBounds for each seed whose trigger wakes in consecutive ticks, a lower bound on a person's next selection
 */
record Seeding(
        TickCache<Seed[]> seedsByTick, List<Consumer<Vertex>> checks, List<ToIntFunction<Vertex>> wakeTickBounds) {
    /** Moves the {@code selected} people who are in one of the states {@code from} by the {@link StateChange} {@code change}.
     *
     * @param progressionSources the states from which the transition list must tell this change from a progression
     */
    record Seed(TriggerRule ticks, Predicate<Vertex> selected, BitSet from, int change, BitSet progressionSources) {}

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

    /** Replaces the {@code changes} and {@code infectorIds} of the people who are seeded in this tick. */
    void applySeeds(VertexBlock block, long[] states, long[] changes, long[] infectorIds) {
        Seed[] seeds = seedsByTick.getValue(block.getTick());
        for (int row = 0; seeds.length > 0 && row < block.getRowCount(); row++) {
            Vertex person = block.getVertex(row);
            for (Seed seed : seeds) {
                if (seed.from().get((int) states[row]) && seed.selected().test(person)) {
                    changes[row] = seed.change();
                    infectorIds[row] =
                            seed.progressionSources().get((int) states[row]) ? CaseDefinition.SEED_INFECTOR_ID : -1;
                    break;
                }
            }
        }
    }
}
