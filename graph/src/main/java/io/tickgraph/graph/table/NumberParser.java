package io.tickgraph.graph.table;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the numbers of one column, and records whether its points could be thousands separators. Thread-safe. */
public final class NumberParser {
    private static final Pattern GROUPED_NUMBER = Pattern.compile("[+-]?[1-9]\\d{0,2}(\\.\\d{3}){1,6}(,\\d+)?");

    private record Example(Row row, int column) {}

    private final @Nullable Boolean usesDecimalComma;
    private volatile boolean hasDecimalPoint;
    private volatile @Nullable Example ambiguousExample;

    /** {@code usesDecimalComma} is null if the user has not declared the decimal separator. */
    public NumberParser(@Nullable Boolean usesDecimalComma) {
        this.usesDecimalComma = usesDecimalComma;
    }

    /** Returns whether {@code field} is a number such as 0,5, whose comma cannot separate thousands as in 1,200. */
    static boolean provesDecimalComma(String field) {
        String swapped = field.replace(',', '.');
        return field.contains(",")
                && (GROUPED_NUMBER.matcher(field).matches()
                        || (Numbers.isNumber(swapped)
                                && !GROUPED_NUMBER.matcher(swapped).matches()));
    }

    /** Returns NaN if the field is not a number. */
    public double parseNumber(Row row, int column, ColumnType type) {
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

    /** After the last row, returns whether there is a value such as 1.200 and none such as 0.5. */
    boolean hasAmbiguousPoints() {
        return ambiguousExample != null && !hasDecimalPoint;
    }

    /** Rejects the first ambiguous value if {@link #hasAmbiguousPoints}. */
    public void checkSeparators(String description) {
        Example example = ambiguousExample;
        if (example != null && hasAmbiguousPoints()) {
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
