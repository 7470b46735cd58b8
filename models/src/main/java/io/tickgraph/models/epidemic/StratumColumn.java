package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.ValueType;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexView;
import java.math.BigDecimal;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One element of a {@code by} list: the values of an attribute, or its bands.
 *
 * @param bands null without bands
 * @param labels by value; empty if the values are integers
 */
record StratumColumn(VertexAttribute attribute, @Nullable Strata bands, List<String> labels) {
    private static final String NUMBER = "(-?[0-9]+(?:\\.[0-9]+)?)";
    private static final Pattern OPEN_BAND = Pattern.compile("<" + NUMBER + "|" + NUMBER + "\\+");
    private static final Pattern CLOSED_BAND = Pattern.compile(NUMBER + "-(<?)" + NUMBER);

    static StratumColumn parseColumn(Parameter element, List<VertexAttribute> attributes) {
        if (element.getKind() != Parameter.Kind.TABLE) {
            return createForValues(Attributes.parseVertexAttribute(element, attributes));
        }
        VertexAttribute attribute = Attributes.parseVertexAttribute(element.get("attribute"), attributes);
        Attributes.checkNumeric(element.get("attribute"), attribute);
        return createForBands(attribute, StratifiedValue.parseBreaks(element.get("breaks")));
    }

    /** Returns the bands whose bounds {@code texts} name, or the values of {@code attribute} if they name no band. */
    static StratumColumn inferColumn(VertexAttribute attribute, List<String> texts) {
        double[] breaks = texts.stream()
                .filter(_ -> attribute.type() != ValueType.CATEGORY)
                .distinct()
                .flatMapToDouble(StratumColumn::parseBounds)
                .sorted()
                .distinct()
                .toArray();
        return breaks.length == 0 ? createForValues(attribute) : createForBands(attribute, breaks);
    }

    private static DoubleStream parseBounds(String label) {
        Matcher closed = CLOSED_BAND.matcher(label);
        if (closed.matches()) {
            return DoubleStream.of(
                    Double.parseDouble(closed.group(1)),
                    Double.parseDouble(closed.group(3)) + (closed.group(2).isEmpty() ? 1 : 0));
        }
        return OPEN_BAND.matcher(label).matches()
                ? DoubleStream.of(Double.parseDouble(label.replaceAll("[<+]", "")))
                : DoubleStream.empty();
    }

    private static StratumColumn createForValues(VertexAttribute attribute) {
        return new StratumColumn(attribute, null, attribute.labels());
    }

    private static StratumColumn createForBands(VertexAttribute attribute, double[] breaks) {
        return new StratumColumn(
                attribute,
                new Strata(new StratifiedValue(
                        attribute,
                        breaks,
                        IntStream.rangeClosed(0, breaks.length).asDoubleStream().toArray())),
                IntStream.rangeClosed(0, breaks.length)
                        .mapToObj(band -> formatBand(breaks, band, attribute.type() == ValueType.INTEGER))
                        .toList());
    }

    private static String formatBand(double[] breaks, int band, boolean hasIntegerValues) {
        if (band == 0) {
            return "<" + formatNumber(breaks[0]);
        }
        String lowerBound = formatNumber(breaks[band - 1]);
        if (band == breaks.length) {
            return lowerBound + "+";
        }
        return lowerBound
                + (hasIntegerValues
                        ? "-" + formatNumber(Math.ceil(breaks[band]) - 1)
                        : "-<" + formatNumber(breaks[band]));
    }

    private static String formatNumber(double value) {
        return BigDecimal.valueOf(value).stripTrailingZeros().toPlainString();
    }

    /** Returns this column with the age in the graph instead of the current age, which has no value before tick 0. */
    StratumColumn withInitialAge(List<VertexAttribute> graphAttributes) {
        VertexAttribute initial = graphAttributes.stream()
                .filter(other -> other.name().equals(attribute.name()))
                .findFirst()
                .orElseThrow();
        return bands == null
                ? createForValues(initial)
                : createForBands(initial, bands.value().breaks());
    }

    long getValue(VertexView person) {
        return bands == null
                ? CurrentAge.getLong(person, attribute)
                : (long) bands.value().getValue(person);
    }

    long[] readValues(VertexBlock block) {
        return bands == null ? CurrentAge.readLongs(block, attribute) : bands.findStrata(block);
    }

    long parseValue(InputTable.Row row, int column) {
        if (bands == null) {
            return InputTable.parseGroup(row, column, attribute);
        }
        int band = labels.indexOf(row.getText(column));
        if (band < 0) {
            throw row.createError("expected one of the bands " + Parameters.formatNames(labels) + " of '"
                    + attribute.name() + "', found '" + row.getText(column) + "'");
        }
        return band;
    }

    String formatCondition(long value) {
        return attribute.name() + " = " + (labels.isEmpty() ? Long.toString(value) : labels.get((int) value));
    }
}
