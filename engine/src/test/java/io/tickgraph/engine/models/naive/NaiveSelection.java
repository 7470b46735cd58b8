package io.tickgraph.engine.models.naive;

import com.fasterxml.jackson.databind.JsonNode;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.Selection;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the people for a daily capacity. Only the random order is taken from the API. */
record NaiveSelection(long tickKey, int count, boolean isStratified) {
    static NaiveSelection createForTick(Draws draws, String name, int countPerDay, int ticksPerDay, int tick) {
        int count = tick == 0 ? 0 : countPerDay * (tick + 1) / ticksPerDay - countPerDay * tick / ticksPerDay;
        return new NaiveSelection(Draws.mixKey(draws.deriveKey("selection:" + name, tick), tick), count, false);
    }

    static NaiveSelection createForStratum(Draws draws, String streamName, int count, int tick) {
        return new NaiveSelection(Draws.mixKey(draws.deriveKey("stream:" + streamName, tick), tick), count, true);
    }

    List<Person> selectByPriority(List<Person> candidates, List<JsonNode> priorities) {
        return priorities.stream()
                .flatMap(filter -> sortByRank(candidates).filter(person -> person.matchesFilter(filter)))
                .distinct()
                .limit(count)
                .toList();
    }

    /** Rounds the cumulative inclusion probabilities, in descending order of weight, with one random offset. */
    List<Person> selectByWeight(List<Person> candidates, ToDoubleFunction<Person> weight) {
        var classes = new TreeMap<>(candidates.stream().collect(Collectors.groupingBy(weight::applyAsDouble)))
                .tailMap(0.0, false);
        double low = 0;
        for (double step = 1e6; step > 1e-15; step /= 2) {
            double scale = low + step;
            low = candidates.stream()
                                    .mapToDouble(person -> Math.min(1, scale * weight.applyAsDouble(person)))
                                    .sum()
                            <= count
                    ? scale
                    : low;
        }
        double cumulative = Draws.toUniform(Hashing.mix64(tickKey));
        var selected = new ArrayList<Person>();
        for (var entry : classes.descendingMap().entrySet()) {
            cumulative += entry.getValue().size() * Math.min(1, low * entry.getKey());
            selected.addAll(sortByRank(entry.getValue())
                    .limit((long) cumulative - selected.size())
                    .toList());
        }
        return selected;
    }

    Stream<Person> sortByRank(List<Person> people) {
        return people.stream()
                .sorted(Comparator.comparingLong(person -> isStratified
                        ? Selection.computeStratumRank(tickKey, person.id)
                        : Selection.computeRank(tickKey, person.id)));
    }
}
