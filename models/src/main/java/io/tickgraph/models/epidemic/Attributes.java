package io.tickgraph.models.epidemic;

import io.tickgraph.api.Attribute;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import java.util.List;

/** Resolves references from the scenario to graph attributes and their values. */
final class Attributes {
    private Attributes() {}

    /** Returns the element of {@code attributes} called {@code name}, or reports an error at {@code parameter}. */
    static <A extends Attribute> A findAttribute(Parameter parameter, String name, List<A> attributes) {
        List<String> names = attributes.stream().map(Attribute::name).toList();
        if (!names.contains(name)) {
            throw parameter.createError(
                    "the graph has no attribute '" + name + "'; available here: " + Parameters.formatNames(names));
        }
        return attributes.get(names.indexOf(name));
    }

    static VertexAttribute parseVertexAttribute(Parameter parameter, List<VertexAttribute> attributes) {
        return findAttribute(parameter, parameter.asString(), attributes);
    }

    static VertexAttribute parseGroupAttribute(Parameter parameter, List<VertexAttribute> attributes) {
        VertexAttribute attribute = parseVertexAttribute(parameter, attributes);
        if (CurrentAge.isCurrentAge(attribute)) {
            throw parameter.createError(
                    "expected a constant attribute, but '" + attribute.name() + "' changes with demography");
        }
        if (attribute.type() == ValueType.REAL) {
            throw parameter.createError(
                    "expected an integer or category attribute, but '" + attribute.name() + "' has real values");
        }
        return attribute;
    }

    /** Returns the value that an integer or category attribute has for the integer or label in {@code parameter}. */
    static long parseValue(Parameter parameter, Attribute attribute) {
        return switch (attribute.type()) {
            case INTEGER -> parameter.asLong();
            case CATEGORY -> Parameters.findName(parameter, formatLabel(parameter), attribute.labels());
            case REAL ->
                throw parameter.createError(
                        "attribute '" + attribute.name() + "' has real values, which cannot be selected by equality");
        };
    }

    static void checkNumeric(Parameter parameter, Attribute attribute) {
        if (attribute.type() == ValueType.CATEGORY) {
            throw parameter.createError("expected a numeric attribute, but '" + attribute.name() + "' has the labels "
                    + Parameters.formatNames(attribute.labels()));
        }
    }

    private static String formatLabel(Parameter parameter) {
        return switch (parameter.getKind()) {
            case INTEGER -> Long.toString(parameter.asLong());
            case BOOLEAN -> Boolean.toString(parameter.asBoolean());
            default -> parameter.asString();
        };
    }
}
