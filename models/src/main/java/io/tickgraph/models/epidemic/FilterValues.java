package io.tickgraph.models.epidemic;

import io.tickgraph.api.Census;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexAttribute;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Fails a new run in its first tick if no person has a number or range that a filter names. A label is validated
 * against the graph's schema instead. Each value is a group of one census.
 *
 * @param checks each throws for every person or for none
 */
record FilterValues(List<Consumer<Vertex>> checks) {
    /** One element of a condition's list, or its only value or range. */
    private record Value(Parameter parameter, VertexAttribute attribute) {
        String describeCondition() {
            return attribute.name()
                    + (parameter.getKind() == Parameter.Kind.TABLE ? " in this range" : " = " + parameter.asLong());
        }
    }

    static FilterValues declareChecks(Configuration configuration) {
        Stage stage = configuration.stage();
        if (!configuration.builder().isSubmittedAfter(ScenarioHistory.SECOND_VERSION)) {
            return new FilterValues(List.of());
        }
        if (stage.hasFourthVersion()) {
            listFilters(stage).forEach(FilterValues::checkRangeKeys);
        }
        Map<String, Value> values = mapValues(stage);
        if (stage.parent() != null) {
            values.keySet().removeAll(mapValues(stage.parent()).keySet());
        }
        var checks = new ArrayList<Consumer<Vertex>>();
        if (!values.isEmpty()) {
            checks.add(declareValueCheck(configuration.builder(), List.copyOf(values.values())));
        }
        checks.addAll(SeriesGroups.declareChecks(configuration));
        checks.addAll(configuration.declarations().getChecks());
        return new FilterValues(List.copyOf(checks));
    }

    /** {@link Parameters#describeNode} reads every key of a range, so the loader cannot report an unknown one. */
    private static void checkRangeKeys(Parameter filter) {
        for (String name : filter.getKeys()) {
            Parameter condition = filter.get(name);
            for (String key : condition.getKind() == Parameter.Kind.TABLE ? condition.getKeys() : List.<String>of()) {
                if (!key.equals("min") && !key.equals("max")) {
                    throw condition.get(key).createError("unknown key; expected 'min' or 'max'");
                }
            }
        }
    }

    private static Consumer<Vertex> declareValueCheck(ModelBuilder builder, List<Value> values) {
        List<PersonFilter.Condition> conditions = values.stream()
                .map(value -> PersonFilter.Condition.parseCondition(value.parameter, value.attribute))
                .toList();
        ConditionIndex[] indexes = values.stream()
                .map(Value::attribute)
                .distinct()
                .map(attribute -> ConditionIndex.buildIndex(attribute, conditions))
                .toArray(ConditionIndex[]::new);
        Census census = builder.addCensus("filter_values", values.size(), (person, groups) -> {
            for (ConditionIndex index : indexes) {
                index.findMatches(person, groups);
            }
        });
        return person -> {
            int index = person.findEmptyGroup(census);
            if (index >= 0) {
                Value value = values.get(index);
                throw value.parameter.createError("no person has " + value.describeCondition());
            }
        };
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
                        Stream.of(
                                        SeedEntry.listTables(stage.model()),
                                        stage.model().get("interventions").asList(),
                                        stage.model().get("schedules").asList())
                                .flatMap(List::stream)
                                .map(table -> table.get("where")),
                        priorities)
                .toList();
    }

    void checkValues(Vertex person) {
        for (Consumer<Vertex> check : checks) {
            check.accept(person);
        }
    }
}
