package io.tickgraph.graph.importer;

import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.Numbers;
import io.tickgraph.graph.table.Row;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the numbers of one column, and records whether its points could be thousands separators. Thread-safe. */
final class NumberParser {
    private static final Pattern GROUPED_NUMBER = Pattern.compile("[+-]?[1-9]\\d{0,2}(\\.\\d{3}){1,6}(,\\d+)?");

    private record Example(Row row, int column) {}

    private final @Nullable Boolean usesDecimalComma;
    private volatile boolean hasDecimalPoint;
    private volatile @Nullable Example ambiguousExample;

    NumberParser(ImportOptions options) {
        usesDecimalComma = options.usesDecimalComma;
    }

    /** Returns NaN if the field is not a number. */
    double parseNumber(Row row, int column, ColumnType type) {
        String field = row.getField(column);
        if (usesDecimalComma == null) {
            if (type == ColumnType.UNTYPED_LOCALIZED && !hasDecimalPoint && field.indexOf('.') >= 0) {
                inspectPoint(row, column);
            }
        } else if (usesDecimalComma && type.isUntyped()) {
            boolean isGrouped = type == ColumnType.UNTYPED_LOCALIZED
                    && GROUPED_NUMBER.matcher(field).matches();
            return isGrouped || field.indexOf('.') < 0
                    ? Numbers.parseNumber(field.replace(".", "").replace(',', '.'))
                    : Double.NaN;
        }
        return Numbers.parseNumber(field);
    }

    private void inspectPoint(Row row, int column) {
        if (!GROUPED_NUMBER.matcher(row.getField(column)).matches()) {
            if (Numbers.isNumber(row.getField(column))) {
                hasDecimalPoint = true;
            }
        } else if (precedesExample(row)) {
            synchronized (this) {
                if (precedesExample(row)) {
                    ambiguousExample = new Example(row, column);
                }
            }
        }
    }

    private boolean precedesExample(Row row) {
        Example example = ambiguousExample;
        return example == null || row.position() < example.row().position();
    }

    /** After the last row, rejects a value such as 1.200 unless another, such as 0.5, proves the decimal point. */
    void checkSeparators(String description) {
        Example example = ambiguousExample;
        if (example != null && !hasDecimalPoint) {
            throw example.row()
                    .createFieldError(
                            example.column(),
                            description,
                            "could have a decimal point or a thousands separator. Set --decimal-point, or"
                                    + " --decimal-comma to read it as "
                                    + example.row().getField(example.column()).replace(".", "") + ".");
        }
    }
}
