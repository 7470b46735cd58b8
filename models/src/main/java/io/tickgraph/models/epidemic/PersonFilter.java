package io.tickgraph.models.epidemic;

import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexView;
import java.util.Arrays;
import java.util.function.Predicate;

/** Parses {@code where} tables. */
final class PersonFilter {
    private PersonFilter() {}

    /** Returns the conjunction of the conditions in {@code where}; an absent table matches everyone. */
    static Predicate<VertexView> parseFilter(Parameter where, GraphSchema graph) {
        return where.getKeys().stream()
                .map(name -> parseCondition(
                        where.get(name), Attributes.findAttribute(where.get(name), name, graph.vertexAttributes())))
                .reduce(Predicate::and)
                .orElse(person -> true);
    }

    private static Predicate<VertexView> parseCondition(Parameter condition, VertexAttribute attribute) {
        if (condition.getKind() != Parameter.Kind.TABLE) {
            long[] values = Parameters.getElements(condition).stream()
                    .mapToLong(element -> Attributes.parseValue(element, attribute))
                    .sorted()
                    .toArray();
            return person -> Arrays.binarySearch(values, person.getLong(attribute)) >= 0;
        }
        Attributes.checkNumeric(condition, attribute);
        double min = condition.get("min").asDoubleIn(-Double.MAX_VALUE, Double.MAX_VALUE, Double.NEGATIVE_INFINITY);
        double max = condition.get("max").asDoubleIn(min, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
        return person -> {
            double value = person.getDouble(attribute);
            return value >= min && value <= max;
        };
    }
}
