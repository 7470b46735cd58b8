package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
        if (stage.parent() != null) {
            Parameter inherited = stage.parent().model().get("outputs").get("derived");
            counters.derived.forEach(derived -> counters.checkInherited(builder, derived, table, inherited));
        }
        counters.derived.forEach(derived -> counters.byName.put(derived.counter.name(), derived.counter));
        return counters;
    }

    private Derived declareDerived(ModelBuilder builder, String name, Parameter definition) {
        boolean isCumulative = isCumulative(definition);
        List<Counter> terms = parseDerivedTerms(definition);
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

    private static boolean isCumulative(Parameter definition) {
        return definition.getKind() == Parameter.Kind.TABLE;
    }

    private List<Counter> parseDerivedTerms(Parameter definition) {
        return parseCounters(isCumulative(definition) ? definition.get("cumulative") : definition);
    }

    /** Refuses another definition of a gauge, which continues from the value that it has in the parent. */
    private void checkInherited(ModelBuilder builder, Derived sum, Parameter table, Parameter parentTable) {
        String name = sum.counter.name();
        Parameter inherited = parentTable.get(name);
        if (sum.counter.gauge()
                && inherited.isPresent()
                && !sum.terms.equals(parseDerivedTerms(inherited))
                && builder.requireCorrectedRule(
                        "a derived column that a fork redefines", ScenarioHistory.SECOND_VERSION)) {
            throw table.get(name)
                    .createError("a fork cannot redefine the derived column '" + name
                            + "', which continues from the parent's value. Define both columns in the parent");
        }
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
        boolean hasDoses = hasKey(InterventionEntry.listEntries(stage, "vaccination"), "doses_per_day");
        boolean hasTests = hasKey(InterventionEntry.listEntries(stage, "testing"), "tests_per_day");
        boolean hasCases = hasKey(CaseResponse.listEntries(stage), "cases_per_day");
        var names = new ArrayList<String>();
        if (isRequested || hasDoses) {
            names.add("doses");
        }
        if (isRequested || hasTests || hasCases) {
            names.addAll(List.of("tests", "detected", "traced", "isolated"));
        }
        Variants.parseNames(stage).forEach(name -> names.add(Variants.formatCounterName(name)));
        return names;
    }

    /** Reads {@code key} of each entry, so that an error about a missing column can name a misspelling of it. */
    private static boolean hasKey(List<InterventionEntry> entries, String key) {
        return entries.stream().anyMatch(entry -> entry.table().get(key).isPresent());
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
