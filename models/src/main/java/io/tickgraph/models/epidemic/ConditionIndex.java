package io.tickgraph.models.epidemic;

import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;

/**
 * Finds by binary search which of the conditions on one attribute a person matches.
 *
 * @param breaks ascending; an interval extends from one to the next
 * @param candidates for each interval, the indices of the conditions whose bounds include it
 */
record ConditionIndex(
        VertexAttribute attribute, List<PersonFilter.Condition> conditions, double[] breaks, int[][] candidates) {
    /** Indexes those of {@code conditions} that are on {@code attribute}. */
    static ConditionIndex buildIndex(VertexAttribute attribute, List<PersonFilter.Condition> conditions) {
        double[] breaks = DoubleStream.concat(
                        DoubleStream.of(Double.NEGATIVE_INFINITY),
                        conditions.stream()
                                .filter(condition -> condition.attribute().equals(attribute))
                                .flatMapToDouble(PersonFilter.Condition::listBreaks))
                .map(ConditionIndex::normalizeZero)
                .sorted()
                .distinct()
                .toArray();
        List<List<Integer>> candidates = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(breaks.length)
                .toList();
        for (int index = 0; index < conditions.size(); index++) {
            if (conditions.get(index).attribute().equals(attribute)) {
                double[] bounds = conditions.get(index).listBreaks().toArray();
                int lastInterval = findInterval(breaks, bounds[bounds.length - 1]);
                for (int interval = findInterval(breaks, bounds[0]); interval <= lastInterval; interval++) {
                    candidates.get(interval).add(index);
                }
            }
        }
        return new ConditionIndex(
                attribute,
                conditions,
                breaks,
                candidates.stream()
                        .map(indices ->
                                indices.stream().mapToInt(Integer::intValue).toArray())
                        .toArray(int[][]::new));
    }

    /** Passes the index of each condition that {@code person} matches to {@code consumer}. */
    void findMatches(VertexView person, IntConsumer consumer) {
        for (int index : candidates[findInterval(breaks, person.getDouble(attribute))]) {
            // The bounds are not exact for integers above 2^53.
            if (conditions.get(index).matchesPerson(person)) {
                consumer.accept(index);
            }
        }
    }

    private static int findInterval(double[] breaks, double value) {
        int index = Arrays.binarySearch(breaks, normalizeZero(value));
        return index >= 0 ? index : -index - 2;
    }

    /** Sorting and searching treat -0.0 as less than 0.0, whereas a condition does not. */
    private static double normalizeZero(double value) {
        return value + 0.0;
    }
}
