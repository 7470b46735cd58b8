package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A number that is constant or depends on one attribute of a person.
 *
 * @param attribute null for a constant
 * @param breaks for a numeric attribute, the ascending inclusive lower bounds of all strata but the first
 * @param values one per stratum or label
 */
record StratifiedValue(@Nullable VertexAttribute attribute, double[] breaks, double[] values) {
    static StratifiedValue createConstant(double value) {
        return new StratifiedValue(null, new double[0], new double[] {value});
    }

    static StratifiedValue parseValue(
            Parameter parameter, List<VertexAttribute> attributes, ToDoubleFunction<Parameter> numberParser) {
        if (parameter.getKind() != Parameter.Kind.TABLE) {
            return createConstant(numberParser.applyAsDouble(parameter));
        }
        VertexAttribute attribute = Attributes.parseVertexAttribute(parameter.get("by"), attributes);
        if (attribute.type() == ValueType.CATEGORY) {
            return new StratifiedValue(
                    attribute, new double[0], parseLabelValues(parameter, attribute.labels(), numberParser));
        }
        double[] breaks = parseBreaks(parameter.get("breaks"));
        double[] values = parameter.get("values").asList().stream()
                .mapToDouble(numberParser)
                .toArray();
        if (values.length != breaks.length + 1) {
            throw parameter
                    .get("values")
                    .createError("expected " + (breaks.length + 1) + " values for " + breaks.length + " breaks, found "
                            + values.length);
        }
        return new StratifiedValue(attribute, breaks, values);
    }

    /** Returns strata in which each of {@code parts} is constant. These must not depend on different attributes. */
    static StratifiedValue mergeStrata(List<StratifiedValue> parts) {
        StratifiedValue first = parts.stream()
                .filter(part -> part.attribute != null)
                .findFirst()
                .orElse(createConstant(0));
        double[] breaks = parts.stream()
                .flatMapToDouble(part -> Arrays.stream(part.breaks))
                .sorted()
                .distinct()
                .toArray();
        int stratumCount = Math.max(first.values.length, breaks.length + 1);
        return new StratifiedValue(
                first.attribute,
                breaks,
                IntStream.range(0, stratumCount).asDoubleStream().toArray());
    }

    static double[] parseBreaks(Parameter parameter) {
        double[] breaks = Parameters.getElements(parameter).stream()
                .mapToDouble(Parameter::asDouble)
                .toArray();
        if (IntStream.range(1, breaks.length).anyMatch(index -> breaks[index] <= breaks[index - 1])) {
            throw parameter.createError("expected strictly ascending numbers, found " + Arrays.toString(breaks));
        }
        return breaks;
    }

    private static double[] parseLabelValues(
            Parameter parameter, List<String> labels, ToDoubleFunction<Parameter> numberParser) {
        Parameter table = parameter.get("values");
        Parameter defaultValue = parameter.get("default");
        table.getKeys().forEach(label -> Parameters.findName(table.get(label), label, labels));
        return labels.stream()
                .mapToDouble(label -> {
                    Parameter value = table.get(label).isPresent() ? table.get(label) : defaultValue;
                    if (!value.isPresent()) {
                        throw table.createError("no value for the label '" + label + "'; add it or set 'default'");
                    }
                    return numberParser.applyAsDouble(value);
                })
                .toArray();
    }

    double getValue(VertexView person) {
        return attribute == null ? values[0] : getValueAt(CurrentAge.getDouble(person, attribute));
    }

    double[] readValues(VertexBlock block) {
        if (attribute == null) {
            double[] column = block.createDoubleColumn();
            Arrays.fill(column, 0, block.getRowCount(), values[0]);
            return column;
        }
        double[] column = CurrentAge.readDoubles(block, attribute);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            column[row] = getValueAt(column[row]);
        }
        return column;
    }

    double getValueAt(double attributeValue) {
        return values[findStratum(attributeValue)];
    }

    int findStratum(double attributeValue) {
        if (attribute != null && attribute.type() == ValueType.CATEGORY) {
            return (int) attributeValue;
        }
        int stratum = 0;
        // An unsigned comparison keeps the compiler from splitting and unrolling this short loop.
        for (int index = 0; Integer.compareUnsigned(index, breaks.length) < 0; index++) {
            stratum += attributeValue >= breaks[index] ? 1 : 0;
        }
        return stratum;
    }

    /** Returns the smallest attribute value of each stratum; nothing for a constant. */
    DoubleStream listLowerBounds() {
        if (attribute == null) {
            return DoubleStream.empty();
        }
        return attribute.type() == ValueType.CATEGORY
                ? IntStream.range(0, values.length).asDoubleStream()
                : DoubleStream.concat(DoubleStream.of(Double.NEGATIVE_INFINITY), Arrays.stream(breaks));
    }
}
