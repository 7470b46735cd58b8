package io.tickgraph.engine.results;

import io.tickgraph.api.Column;
import io.tickgraph.api.ValueType;
import io.tickgraph.engine.results.TableColumn.SqlType;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A column of a {@link TableWriter}, and the meaning of its 64-bit values: an integer, 0 or 1 for a boolean, the bits
 * of a double, or an argument of {@code texts}. Except for doubles, {@link Column#NULL} is the missing value of a
 * nullable column.
 *
 * @param texts for a VARCHAR column, a thread-safe pure function, which returns null for a missing value
 */
public record ColumnFormat(TableColumn column, LongFunction<@Nullable String> texts) {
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

    boolean hasNullValue() {
        return column.nullable() && column.type() != SqlType.DOUBLE;
    }
}
