package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ValueType;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A number that an edge has through an attribute, or a constant. NaN means that it is absent.
 *
 * @param valuesByLabel null unless {@code attribute} is a category
 */
record EdgeValue(@Nullable EdgeAttribute attribute, double @Nullable [] valuesByLabel, double constant) {
    static final EdgeValue ABSENT = ofConstant(Double.NaN);

    /** What R, pandas, spreadsheets and databases write for a missing value. */
    private static final Pattern MISSING_LABEL = Pattern.compile("(?i)|#?n/?a|nan|nat|null|none");

    static EdgeValue ofConstant(double value) {
        return new EdgeValue(null, null, value);
    }

    static EdgeValue ofNumbers(Parameter parameter, EdgeAttribute attribute) {
        if (hasNoValues(attribute)) {
            return ABSENT;
        }
        Attributes.checkNumeric(parameter, attribute);
        return new EdgeValue(attribute, null, 0);
    }

    /** {@code parseLabel} converts the labels that are not missing. */
    static EdgeValue ofLabels(EdgeAttribute attribute, ToDoubleFunction<String> parseLabel) {
        return hasNoValues(attribute)
                ? ABSENT
                : new EdgeValue(
                        attribute,
                        attribute.labels().stream()
                                .mapToDouble(
                                        label -> MISSING_LABEL.matcher(label).matches()
                                                ? Double.NaN
                                                : parseLabel.applyAsDouble(label))
                                .toArray(),
                        0);
    }

    /** The importer makes an empty column a category. */
    private static boolean hasNoValues(EdgeAttribute attribute) {
        return attribute.type() == ValueType.CATEGORY
                && attribute.labels().stream().allMatch(MISSING_LABEL.asMatchPredicate());
    }

    boolean hasNumericAttribute() {
        return attribute != null && attribute.type() != ValueType.CATEGORY;
    }

    /** {@code edge} returns the value of an attribute, or the index of its label. */
    double readValue(ToDoubleFunction<EdgeAttribute> edge) {
        if (attribute == null) {
            return constant;
        }
        double value = edge.applyAsDouble(attribute);
        return valuesByLabel == null ? value : valuesByLabel[(int) value];
    }
}
