package io.tickgraph.models.epidemic;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Sample;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Fails a new run in its first tick if no person has a number or range that a filter names. A label is validated
 * against the graph's schema instead. Each value has a sample, whose size is the number of matching people.
 */
record FilterValues(List<Check> checks) {
    /** Each sample costs one pass over all people before the first tick. */
    private static final int MAX_CHECK_COUNT = 256;

    /** {@code isSatisfied} has the same result for every person. */
    record Check(Predicate<Vertex> isSatisfied, String message) {
        Check(Predicate<Vertex> isSatisfied, Parameter source, String cause) {
            this(isSatisfied, String.valueOf(source.createError(cause).getMessage()));
        }
    }

    /** One element of a condition's list, or its only value or range. */
    private record Value(Parameter parameter, VertexAttribute attribute) {}

    static FilterValues declareChecks(Configuration configuration) {
        Stage stage = configuration.stage();
        if (!configuration.builder().isSubmittedAfter(ScenarioHistory.SECOND_VERSION)) {
            return new FilterValues(List.of());
        }
        Map<String, Value> values = mapValues(stage);
        if (stage.parent() != null) {
            values.keySet().removeAll(mapValues(stage.parent()).keySet());
        }
        var checks = new ArrayList<Check>();
        values.values().stream().limit(MAX_CHECK_COUNT).forEach(value -> {
            var filter = new PersonFilter(new PersonFilter.Condition[] {
                PersonFilter.Condition.parseCondition(value.parameter, value.attribute)
            });
            String description = value.parameter.getKind() == Parameter.Kind.TABLE
                    ? "in this range"
                    : "= " + value.parameter.asLong();
            Sample matchingPeople =
                    configuration.builder().addSample("filter_values." + checks.size(), Long.MAX_VALUE, filter);
            checks.add(new Check(
                    person -> person.getSampleSize(matchingPeople) > 0,
                    value.parameter,
                    "no person has " + value.attribute.name() + " " + description));
        });
        checks.addAll(SeriesGroups.declareChecks(configuration));
        return new FilterValues(List.copyOf(checks));
    }

    /** Returns the distinct values by a description. It omits the current age, which a person may reach later. */
    private static Map<String, Value> mapValues(Stage stage) {
        var values = new LinkedHashMap<String, Value>();
        for (Parameter filter : listFilters(stage)) {
            for (String name : filter.getKeys()) {
                VertexAttribute attribute = Attributes.findAttribute(filter.get(name), name, stage.attributes());
                if (attribute.type() != ValueType.CATEGORY && !CurrentAge.isCurrentAge(attribute)) {
                    Parameters.getElements(filter.get(name))
                            .forEach(element -> values.putIfAbsent(
                                    name + "=" + Parameters.describeNode(element), new Value(element, attribute)));
                }
            }
        }
        return values;
    }

    private static List<Parameter> listFilters(Stage stage) {
        Stream<Parameter> priorities = InterventionEntry.listEntries(stage, "vaccination").stream()
                .map(InterventionEntry::table)
                .filter(DailyDoses::isUsedBy)
                .flatMap(table -> Parameters.getElements(table.get("priority")).stream());
        return Stream.concat(
                        Stream.of("seeds", "interventions", "schedules")
                                .flatMap(key -> stage.model().get(key).asList().stream())
                                .map(table -> table.get("where")),
                        priorities)
                .toList();
    }

    void checkValues(Vertex person) {
        for (Check check : checks) {
            if (!check.isSatisfied.test(person)) {
                throw new InvalidInputException(check.message);
            }
        }
    }
}
