package io.tickgraph.graph.importer;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.AttributeType;
import io.tickgraph.graph.table.ColumnType;
import io.tickgraph.graph.table.NumberParser;
import io.tickgraph.graph.table.Numbers;
import io.tickgraph.graph.table.Row;
import io.tickgraph.graph.table.Table;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.text.Normalizer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** One attribute of the people or the edges. A first pass over the rows infers its type, and a second encodes its values. */
final class AttributeColumn {
    private static final Pattern LOCALIZED_NUMBER =
            Pattern.compile("[+-]?\\d[\\d.]*+[,\\u00a0\\u202f][\\d.,\\u00a0\\u202f]++|[+-]?\\d++\\.\\d++");
    private static final double MAX_EXACT_INTEGER = 0x1p53;

    /** A spreadsheet writes every number from this one on with an exponent and at most 6 digits. */
    private static final double FIRST_ABBREVIATED_NUMBER = 1e11;

    /** Fewer digits are a round number, such as 1e+12. */
    private static final int MIN_ROUNDED_DIGIT_COUNT = 5;

    /** Whom an attribute describes, and the options that concern it. */
    enum Owner {
        PERSON("--attributes", "--categorical"),
        /** A missing number is NaN, which makes the attribute floating-point. */
        EDGE("--edge-attributes", "--edge-categorical");

        private final String selectionOption;
        private final String categoricalOption;

        Owner(String selectionOption, String categoricalOption) {
            this.selectionOption = selectionOption;
            this.categoricalOption = categoricalOption;
        }
    }

    private enum Kind {
        MISSING,
        INTEGER,
        FLOAT,
        /** An integer such as 3.60610E+14, which may have lost its last digits. */
        ABBREVIATED,
        /** Digits that a number would not preserve: with a leading zero, or beyond 64 bits. */
        CODE,
        /** A number with separators that the options do not explain, such as 1,234. */
        LOCALIZED,
        TEXT
    }

    /** An occurrence of a kind of value, for error messages. */
    private record Example(Row row, int column) {}

    private final String name;
    private final Owner owner;
    private final boolean isDeclaredCategorical;
    private final ImportOptions options;
    private final Map<Kind, Example> examples = new ConcurrentHashMap<>();
    private final CategoryDictionary dictionary;
    private final NumberParser numberParser;
    private AttributeType type = AttributeType.CATEGORICAL;

    /** Whether a fraction, or a long number with all its digits, shows that the column has no rounded codes. */
    private volatile boolean excludesRounding;

    AttributeColumn(String name, Owner owner, boolean isDeclaredCategorical, ImportOptions options) {
        this.name = name;
        this.owner = owner;
        this.isDeclaredCategorical = isDeclaredCategorical;
        this.options = options;
        numberParser = new NumberParser(options.usesDecimalComma);
        dictionary = new CategoryDictionary(name, "List the columns to import with " + owner.selectionOption + ".");
    }

    /** Returns the attribute name of {@code column}. A table without a header starts with the columns {@code defaultNames}. */
    static String deriveName(Table table, int column, List<String> defaultNames) {
        String name = table.getColumnName(column);
        if (name.isEmpty()) {
            return !table.hasHeader() && column < defaultNames.size()
                    ? defaultNames.get(column)
                    : "column_" + (column + 1);
        }
        checkInput(
                name.indexOf('\uFFFD') < 0,
                "%s: the column name %s %s",
                table.getFile(),
                Row.quoteText(name),
                Row.UNDECODABLE_CAUSE);
        return Normalizer.normalize(name.toLowerCase(Locale.ROOT), Normalizer.Form.NFC);
    }

    /** Records the kind of one value. Thread-safe. */
    void inspectField(Row row, int column, ColumnType columnType) {
        Kind kind = classifyField(row, column, columnType);
        recordExample(kind, row, column);
        if ((kind == Kind.INTEGER || kind == Kind.FLOAT) && columnType.isUntyped() && !excludesRounding) {
            inspectDigits(row, column, columnType);
        }
    }

    private void inspectDigits(Row row, int column, ColumnType columnType) {
        String field = row.getField(column).replace(',', '.');
        double number = numberParser.parseNumber(row, column, columnType);
        boolean isLong = Math.abs(number) >= FIRST_ABBREVIATED_NUMBER;
        if (number != Math.rint(number) || (isLong && !Numbers.omitsDigits(field))) {
            excludesRounding = true;
        } else if (isLong && new BigDecimal(field).precision() >= MIN_ROUNDED_DIGIT_COUNT) {
            recordExample(Kind.ABBREVIATED, row, column);
        }
    }

    private void recordExample(Kind kind, Row row, int column) {
        Example known = examples.get(kind);
        if (known == null || row.position() < known.row().position()) {
            examples.merge(
                    kind,
                    new Example(row, column),
                    (left, right) -> left.row().position() <= right.row().position() ? left : right);
        }
    }

    private Kind classifyField(Row row, int column, ColumnType columnType) {
        String field = row.getField(column);
        if (Numbers.isDigits(field)) {
            boolean exceedsLong =
                    field.length() > 19 || (field.length() == 19 && field.compareTo(Long.toString(Long.MAX_VALUE)) > 0);
            return exceedsLong || (field.length() > 1 && field.charAt(0) == '0') ? Kind.CODE : Kind.INTEGER;
        }
        if (Numbers.isMissing(field)) {
            return Kind.MISSING;
        }
        double number = numberParser.parseNumber(row, column, columnType);
        if (!Double.isFinite(number)) {
            return LOCALIZED_NUMBER.matcher(field).matches() ? Kind.LOCALIZED : Kind.TEXT;
        }
        if (isSignedInteger(field)) {
            return new BigInteger(field).bitLength() < Long.SIZE ? Kind.INTEGER : Kind.CODE;
        }
        return number == Math.rint(number) && Math.abs(number) < MAX_EXACT_INTEGER ? Kind.INTEGER : Kind.FLOAT;
    }

    private static boolean isSignedInteger(String field) {
        return (field.startsWith("-") || field.startsWith("+")) && Numbers.isDigits(field.substring(1));
    }

    /** Decides the type after the first pass. A column that mixes numbers and text is ambiguous. */
    void inferType() {
        if (isDeclaredCategorical) {
            return;
        }
        String advice = "To import the column as labels, set " + owner.categoricalOption + " " + name + ".";
        rejectKind(
                Kind.LOCALIZED,
                "is ambiguous. Set --decimal-comma if and only if the decimal separator is a comma, and remove thousands separators. "
                        + advice);
        if (!excludesRounding && !examples.containsKey(Kind.TEXT)) {
            rejectKind(
                    Kind.ABBREVIATED,
                    "may have been rounded by a spreadsheet, which merges different codes. Save the column with"
                            + " all its digits, or omit it with " + owner.selectionOption + ".");
        }
        boolean hasFloats = examples.containsKey(Kind.FLOAT);
        if (hasFloats || (examples.containsKey(Kind.INTEGER) && !examples.containsKey(Kind.CODE))) {
            rejectKind(Kind.TEXT, "is not a number, but other values of the column are. " + advice);
            rejectKind(
                    Kind.CODE,
                    "has a leading zero or exceeds 64 bits, but other values of the column are fractions. " + advice);
            if (owner == Owner.PERSON && options.missingValue == null) {
                rejectKind(
                        Kind.MISSING,
                        "is a missing value. Set --missing-value to the number that replaces it. " + advice);
            }
            numberParser.checkSeparators(name);
            boolean hasNan = owner == Owner.EDGE && examples.containsKey(Kind.MISSING);
            type = hasFloats || hasNan ? AttributeType.FLOAT : AttributeType.INTEGER;
        }
    }

    private void rejectKind(Kind kind, String cause) {
        Example example = examples.get(kind);
        if (example != null) {
            throw example.row().createFieldError(example.column(), name, cause);
        }
    }

    /** Returns the raw value of a field; a category has its provisional code. Thread-safe. */
    long encodeField(Row row, int column, ColumnType columnType) {
        String field = row.getField(column);
        if (type == AttributeType.CATEGORICAL) {
            return dictionary.encodeField(row, field);
        }
        if (type == AttributeType.INTEGER && (Numbers.isDigits(field) || isSignedInteger(field))) {
            return Long.parseLong(field);
        }
        if (Numbers.isMissing(field)) {
            return encodeMissingValue();
        }
        double number = numberParser.parseNumber(row, column, columnType);
        return type == AttributeType.INTEGER ? (long) number : Double.doubleToLongBits(number);
    }

    boolean acceptsMissingValue() {
        return type == AttributeType.CATEGORICAL || options.missingValue != null;
    }

    long encodeMissingValue() {
        return switch (type) {
            case CATEGORICAL -> dictionary.encodeLabel("");
            case INTEGER -> Objects.requireNonNull(options.missingValue);
            case FLOAT ->
                Double.doubleToLongBits(
                        owner == Owner.EDGE
                                ? Double.NaN
                                : Objects.requireNonNull(options.missingValue).doubleValue());
        };
    }

    String getName() {
        return name;
    }

    void declareAttribute(AttributeRecords records) {
        if (type == AttributeType.CATEGORICAL) {
            records.addCategoricalAttribute(dictionary, options.similarLabels);
        } else {
            records.addNumericAttribute(new Attribute(name, type, List.of()));
        }
    }
}
