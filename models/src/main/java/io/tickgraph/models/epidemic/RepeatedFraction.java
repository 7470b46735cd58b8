package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * A {@code fraction} seed with {@code every}. It has its own random values, and sees only the people whom the fractions
 * that precede it in a tick have left, so it selects a correspondingly larger share of those.
 */
record RepeatedFraction(Parameter table, Share share, RandomStream stream, Field state, List<Share> precedingShares)
        implements Predicate<Vertex> {
    record Share(double fraction, TriggerRule ticks, BitSet from, PersonFilter filter) {
        Share(Configuration configuration, SeedEntry entry) {
            this(
                    entry.table().get("fraction").asDoubleIn(0, 1),
                    entry.parseTicks(configuration.stage().calendar()),
                    entry.from(),
                    entry.parseFilter(configuration));
        }
    }

    static RepeatedFraction declareFraction(
            Configuration configuration, SeedEntry entry, List<SeedEntry> allEntries, String streamName) {
        List<Share> preceding = allEntries.stream()
                .filter(other -> other.parseSelector().equals("fraction")
                        && (!other.isPeriodic() || other.index() < entry.index())
                        && entry.competesWith(other, configuration))
                .map(other -> new Share(configuration, other))
                .toList();
        var seed = new RepeatedFraction(
                entry.table(),
                new Share(configuration, entry),
                configuration.builder().addRandomStream(streamName),
                configuration.fields().state(),
                preceding);
        if (!preceding.isEmpty() && configuration.builder().requireCorrectedRule(FractionSeeds.CORRECTED_RULE)) {
            // Any other sum is known only for a person and a tick.
            preceding.stream()
                    .filter(other -> other.filter.conditions().length + seed.share.filter.conditions().length == 0)
                    .forEach(other ->
                            FractionSeeds.checkSum(entry.table(), other.fraction + seed.share.fraction, () -> ""));
        }
        return seed;
    }

    /** Returns a lower bound on the next tick in which the seed selects {@code person}, if no field changes. */
    int findNextWakeTick(Vertex person) {
        if (!share.from.get(person.getInt(state)) || !share.filter.test(person)) {
            return Integer.MAX_VALUE;
        }
        double maxPrecedingSum = 0;
        for (Share other : precedingShares) {
            maxPrecedingSum += other.fraction;
        }
        double maxProbability = maxPrecedingSum < 1 ? Math.nextUp(share.fraction / (1 - maxPrecedingSum)) : 1;
        return DrawLookahead.findSuccessTick(person, stream, maxProbability, 0);
    }

    @Override
    public boolean test(Vertex person) {
        if (!share.filter.test(person)) {
            return false;
        }
        double precedingSum = 0;
        for (Share other : precedingShares) {
            if (SeedEntry.occursIn(other.ticks, person.getTick())
                    && other.from.get(person.getInt(state))
                    && other.filter.test(person)) {
                precedingSum += other.fraction;
            }
        }
        FractionSeeds.checkSum(table, precedingSum + share.fraction, () -> " for the person with id=" + person.getId());
        return person.drawDouble(stream) * (1 - precedingSum) < share.fraction;
    }
}
