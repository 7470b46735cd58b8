package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The columns of {@code ticks.csv}.
 *
 * @param occupancy by state, the number of people in it
 * @param entries by state, the number of entries in the tick
 */
record Counters(Counter[] occupancy, Counter[] entries, Map<String, Counter> byName, List<Derived> derived) {
    /** A column that sums {@code terms}. It is cumulative if it is a gauge and they are not. */
    record Derived(Counter counter, List<Counter> terms) {}

    static Counters declareCounters(ModelBuilder builder, Stage stage) {
        List<String> states = stage.disease().states();
        var counters = new Counters(
                states.stream().map(builder::addGauge).toArray(Counter[]::new),
                states.stream().map(state -> builder.addCounter("new_" + state)).toArray(Counter[]::new),
                new LinkedHashMap<>(),
                new ArrayList<>());
        Stream.concat(Stream.of(counters.occupancy), Stream.of(counters.entries))
                .forEach(counter -> counters.byName.put(counter.name(), counter));
        // A fork keeps the columns of its ancestors, since its results include their ticks.
        stage.listLineage().stream()
                .flatMap(ancestor -> listEventNames(ancestor).stream())
                .distinct()
                .forEach(name -> counters.byName.put(name, builder.addCounter(name)));
        Parameter table = stage.model().get("outputs").get("derived");
        table.getKeys().forEach(name -> counters.derived.add(counters.declareDerived(builder, name, table.get(name))));
        counters.derived.forEach(derived -> counters.byName.put(derived.counter.name(), derived.counter));
        return counters;
    }

    private Derived declareDerived(ModelBuilder builder, String name, Parameter definition) {
        boolean isCumulative = definition.getKind() == Parameter.Kind.TABLE;
        List<Counter> terms = parseCounters(isCumulative ? definition.get("cumulative") : definition);
        boolean hasGauge = terms.stream().anyMatch(Counter::gauge);
        if (hasGauge && (isCumulative || !terms.stream().allMatch(Counter::gauge))) {
            throw definition.createError(
                    "the number of people in a state cannot be cumulative, nor be added to a count of events such as new_X");
        }
        if (byName.containsKey(name)) {
            throw definition.createError("the column '" + name + "' already exists");
        }
        return new Derived(hasGauge || isCumulative ? builder.addGauge(name) : builder.addCounter(name), terms);
    }

    /** Returns the derived columns to which {@code counter} contributes. */
    Counter[] listSums(Counter counter) {
        return derived.stream()
                .filter(sum -> sum.terms.contains(counter))
                .map(Derived::counter)
                .toArray(Counter[]::new);
    }

    /** Like {@link #parseCounters}, but replaces each sum with its terms, whose values a fork that adds the sum inherits. */
    List<Counter> parseTerms(Parameter parameter, boolean isByGroup) {
        var terms = new ArrayList<>(parseCounters(parameter));
        for (Derived sum : derived) {
            boolean isCumulative = sum.counter.gauge() != sum.terms.getFirst().gauge();
            if (!isCumulative && terms.remove(sum.counter)) {
                terms.addAll(sum.terms);
            } else if (isByGroup && terms.contains(sum.counter)) {
                throw parameter.createError(
                        "a threshold with 'by', 'window' or 'per' cannot use the cumulative column '"
                                + sum.counter.name() + "'");
            }
        }
        return terms;
    }

    private static List<String> listEventNames(Stage stage) {
        boolean isRequested = stage.model().get("outputs").get("interventions").asBooleanOr(false);
        Set<String> keys = stage.model().get("interventions").asList().stream()
                .flatMap(table -> table.getKeys().stream())
                .collect(Collectors.toSet());
        var names = new ArrayList<String>();
        if (isRequested || keys.contains("doses_per_day")) {
            names.add("doses");
        }
        if (isRequested || keys.contains("tests_per_day") || keys.contains("cases_per_day")) {
            names.addAll(List.of("tests", "detected", "traced", "isolated"));
        }
        Variants.parseNames(stage).forEach(name -> names.add(Variants.formatCounterName(name)));
        return names;
    }

    /** Resolves one column name or a list of them; by default, the two columns of each state. */
    List<Counter> parseCountersOrAll(Parameter parameter) {
        return parameter.isPresent()
                ? parseCounters(parameter)
                : Stream.concat(Stream.of(occupancy), Stream.of(entries)).toList();
    }

    List<Counter> parseCounters(Parameter parameter) {
        return Parameters.parseNames(parameter, List.copyOf(byName.keySet())).stream()
                .mapToObj(List.copyOf(byName.values())::get)
                .toList();
    }
}
