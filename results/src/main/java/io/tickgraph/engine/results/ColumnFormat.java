package io.tickgraph.engine.results;

import io.tickgraph.api.Column;
import io.tickgraph.api.ValueType;
import io.tickgraph.engine.results.TableColumn.SqlType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column of a {@link TableWriter}, and the meaning of its 64-bit values: an integer, 0 or 1 for a boolean, the bits
 * of a double, or an argument of {@code texts}. Except for doubles, {@link Column#NULL} is the missing value of a
 * nullable column.
 *
 * @param texts for a VARCHAR column, a thread-safe pure function, which returns null for a missing value
 */
public record ColumnFormat(TableColumn column, LongFunction<@Nullable String> texts) {
    private static final Pattern UPPER_CASE_LETTER = Pattern.compile("[A-Z]");

    public static ColumnFormat ofNumbers(TableColumn column) {
        return new ColumnFormat(column, Long::toString);
    }

    /** The values are indexes into {@code labels}. */
    public static ColumnFormat ofLabels(TableColumn column, List<String> labels) {
        return new ColumnFormat(column, index -> labels.get(Math.toIntExact(index)));
    }

    static ColumnFormat of(TableColumn column, ValueType type, List<String> labels) {
        return type == ValueType.CATEGORY ? ofLabels(column, labels) : ofNumbers(column);
    }

    /** Appends {@code _1}, {@code _2}, ... to a name that equals an earlier one but for the case of ASCII letters. */
    static List<ColumnFormat> deduplicateNames(List<ColumnFormat> formats) {
        var usedNames = new HashSet<String>();
        var renamed = new ArrayList<ColumnFormat>();
        for (ColumnFormat format : formats) {
            TableColumn column = format.column();
            String name = column.name();
            for (int suffix = 1; !usedNames.add(foldCase(name)); suffix++) {
                name = column.name() + "_" + suffix;
            }
            renamed.add(new ColumnFormat(new TableColumn(name, column.type(), column.nullable()), format.texts()));
        }
        return renamed;
    }

    private static String foldCase(String name) {
        return UPPER_CASE_LETTER.matcher(name).replaceAll(match -> match.group().toLowerCase(Locale.ROOT));
    }

    boolean hasNullValue() {
        return column.nullable() && column.type() != SqlType.DOUBLE;
    }
}
