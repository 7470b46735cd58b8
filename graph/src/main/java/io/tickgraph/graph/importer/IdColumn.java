package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.Numbers;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A column of vertex ids, and the checks that distinguish an id from a field that an export has damaged.
 *
 * @param description names the column in error messages
 * @param prefix precedes each id, to separate the id spaces of a bipartite graph
 */
record IdColumn(int index, ColumnType type, String description, String prefix) {
    private static final String VERBATIM_ADVICE = " If it is an id, set --ids text.";
    private static final Set<String> PLACEHOLDERS =
            Set.of("None", "inf", "Inf", "-inf", "-Inf", "Infinity", "<NA>", "\\N", "Total", "TOTAL", "Grand Total");
    private static final Pattern ZERO_FRACTION = Pattern.compile("\\.0+$");
    private static final Pattern INVISIBLE_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]|^\\p{Z}|\\p{Z}$");
    private static final Pattern DIGIT_GROUPS = Pattern.compile("[+-]?\\d++(?:[-_:/.]\\d++)*+");
    private static final Pattern GROUPED_THOUSANDS = Pattern.compile("[1-9]\\d{0,2}(\\.\\d{3}){2}");

    /** Rejects a column whose type cannot represent every id. */
    static IdColumn of(Table table, int index, String description) {
        checkInput(
                table.getColumnType(index) != ColumnType.FLOAT32,
                "%s: column %d holds 32-bit floating-point numbers, which round ids above 2^24. Export the ids as integers.",
                table.getFile(),
                index + 1);
        return new IdColumn(index, table.getColumnType(index), description, "");
    }

    IdColumn withPrefix(String value) {
        return new IdColumn(index, type, description, value);
    }

    /** Returns the field as it is written. */
    String readVerbatim(Row row) {
        String field = row.getField(index);
        if (field.isEmpty()) {
            throw createError(row, "is empty.");
        }
        return type == ColumnType.DECIMAL ? ZERO_FRACTION.matcher(field).replaceFirst("") : field;
    }

    /** Returns the field, with 12.0 or 1e+05 as an integer. Rejects text that is more likely an error than an id. */
    String readChecked(Row row) {
        String field = readVerbatim(row);
        if (Numbers.isDigits(field)) {
            return field;
        }
        if (Numbers.isMissing(field) || PLACEHOLDERS.contains(field)) {
            throw createError(row, "marks a missing value or a summary row." + VERBATIM_ADVICE);
        }
        if (field.chars().allMatch(IdColumn::isAsciiLetterOrDigit)) {
            return field;
        }
        if (type != ColumnType.STRING && Numbers.hasFloatingPointNotation(field)) {
            try {
                return Long.toString(Numbers.parseExactInteger(field));
            } catch (NumberFormatException exception) {
                throw createError(row, exception.getMessage() + VERBATIM_ADVICE);
            }
        }
        checkPunctuation(row, field);
        return field;
    }

    private void checkPunctuation(Row row, String field) {
        row.checkDecoded(description, field);
        if (field.startsWith("#") || field.startsWith("%")) {
            boolean startsLine = index == 0 && type != ColumnType.STRING;
            throw createError(
                    row,
                    "starts like a comment or a spreadsheet error."
                            + (startsLine
                                    ? " If it is an id, write it in quotes and set --ids text."
                                    : VERBATIM_ADVICE));
        }
        if (INVISIBLE_CHARACTER.matcher(field).find()) {
            throw createError(row, "contains an invisible character." + VERBATIM_ADVICE);
        }
        if (field.codePoints().noneMatch(Character::isLetter)
                && (!DIGIT_GROUPS.matcher(field).matches()
                        || GROUPED_THOUSANDS.matcher(field).matches())) {
            throw createError(row, "is neither a plain integer nor a name." + VERBATIM_ADVICE);
        }
    }

    private static boolean isAsciiLetterOrDigit(int character) {
        return character < 128 && Character.isLetterOrDigit(character);
    }

    InvalidInputException createError(Row row, String cause) {
        return row.createFieldError(index, description, cause);
    }
}
