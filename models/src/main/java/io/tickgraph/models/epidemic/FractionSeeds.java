package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Vertex;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The {@code fraction} seeds of one tick. They take disjoint intervals of one uniform value per person: consecutive
 * intervals modulo 1 if that keeps competing seeds apart, and otherwise consecutive intervals of the seeds for which the
 * person is eligible.
 */
record FractionSeeds(Interval[] intervals) {
    static final String CORRECTED_RULE = "overlapping 'fraction' seeds";

    private static final double TOLERANCE = 1e-9;

    record Interval(SeedEntry entry, PersonFilter filter, double start, double length) {
        private boolean collidesWith(Interval other) {
            double distance = (other.start - start + 1) % 1;
            return Math.min(length, other.length) > 0
                    && (distance < length - TOLERANCE || 1 - distance < other.length - TOLERANCE)
                    && entry.from().intersects(other.entry.from())
                    && filter.mayOverlap(other.filter);
        }
    }

    static FractionSeeds parseSeeds(Configuration configuration, List<SeedEntry> entries) {
        var intervals = new ArrayList<Interval>();
        double start = 0;
        for (SeedEntry entry : entries) {
            double fraction = entry.table().get("fraction").asDoubleIn(0, 1);
            intervals.add(new Interval(entry, entry.parseFilter(configuration), start, fraction));
            start = (start + fraction) % 1;
        }
        return new FractionSeeds(intervals.toArray(Interval[]::new));
    }

    /** Adds to {@code checks} what can be validated only for each person. */
    List<Seeding.Seed> declareSeeds(Configuration configuration, RandomStream stream, List<Consumer<Vertex>> checks) {
        boolean isPerPerson = hasCollision() && configuration.builder().requireCorrectedRule(CORRECTED_RULE);
        if (isPerPerson) {
            int[] states = intervals[0].entry.tick() == 0
                    ? new int[] {configuration.stage().disease().initialState()}
                    : IntStream.range(
                                    0, configuration.stage().disease().states().size())
                            .toArray();
            checkSums(states, interval -> interval.filter.conditions().length == 0, () -> "");
            checks.add(person -> checkSums(
                    states,
                    interval -> interval.filter.test(person),
                    () -> " for the person with id=" + person.getId()));
        }
        Field stateField = configuration.fields().state();
        return IntStream.range(0, intervals.length)
                .mapToObj(index -> intervals[index].entry.createSeed(configuration, person -> {
                    Interval interval = intervals[index];
                    if (!interval.filter.test(person)) {
                        return false;
                    }
                    double start = isPerPerson
                            ? sumLengths(index, person.getInt(stateField), other -> other.filter.test(person))
                            : interval.start;
                    double position = person.drawDouble(stream) - start;
                    return position < (position < 0 ? interval.length - 1 : interval.length);
                }))
                .toList();
    }

    private boolean hasCollision() {
        return IntStream.range(0, intervals.length)
                .anyMatch(index -> Arrays.stream(intervals, 0, index).anyMatch(intervals[index]::collidesWith));
    }

    private void checkSums(int[] states, Predicate<Interval> isEligible, Supplier<String> subject) {
        var eligible = new FractionSeeds(Stream.of(intervals).filter(isEligible).toArray(Interval[]::new));
        for (int state : states) {
            double sum = eligible.sumLengths(eligible.intervals.length, state, _ -> true);
            checkSum(intervals[intervals.length - 1].entry.table(), sum, subject);
        }
    }

    static void checkSum(Parameter seed, double sum, Supplier<String> subject) {
        if (sum > 1 + TOLERANCE) {
            throw seed.createError("the fractions of the seeds of one tick sum to " + sum + subject.get()
                    + ", expected at most 1, since they select different people");
        }
    }

    private double sumLengths(int endIndex, int state, Predicate<Interval> isEligible) {
        double sum = 0;
        for (int index = 0; index < endIndex; index++) {
            Interval interval = intervals[index];
            sum += interval.entry.from().get(state) && isEligible.test(interval) ? interval.length : 0;
        }
        return sum;
    }
}
