package io.tickgraph.graph.table;

import java.math.BigDecimal;
import java.util.Set;
import java.util.regex.Pattern;

/** Strict parsers for numeric fields. The message of each exception continues a sentence about the field. */
public final class Numbers {
    private static final int MAX_LENGTH = 64;
    private static final int MAX_DIGIT_COUNT = 19;
    private static final String RANGE_MESSAGE = "is not an integer in 0..2^63-1.";

    /** A double that is printed with 15 significant digits is exact below this value. */
    private static final long FLOATING_POINT_ID_LIMIT = 1_000_000_000_000_000L;

    /** From this value upward, an integer that was rounded to six digits has the form in which R writes an exact one. */
    private static final long ABBREVIATED_ID_LIMIT = 100_000_000_000L;

    /** R abbreviates an integer only where that is exact and shorter, and writes no trailing zero. */
    private static final Pattern R_ABBREVIATION = Pattern.compile("-?[1-9](\\.\\d*[1-9])?e\\+\\d\\d");

    private static final Set<String> MISSING_MARKERS =
            Set.of("", "NA", "N/A", "n/a", "#N/A", "NaN", "nan", "NULL", "null");

    private Numbers() {}

    /** Parses an integer in 0..2^63-1. Accepts {@code 12.0} and {@code 1e+05} where no digit can have been lost. */
    public static long parseId(String text) {
        long id = -1;
        if (isDigits(text) && text.length() <= MAX_DIGIT_COUNT) {
            id = Long.parseUnsignedLong(text);
        } else if (isNumber(text)) {
            id = parseExactInteger(text);
        }
        if (id < 0) {
            throw new NumberFormatException(RANGE_MESSAGE);
        }
        return id;
    }

    /** Parses a number that must be a 64-bit integer, unless its notation is ambiguous or may have rounded it. */
    public static long parseExactInteger(String text) {
        long value;
        try {
            value = new BigDecimal(text).longValueExact();
        } catch (NumberFormatException | ArithmeticException exception) {
            throw new NumberFormatException(RANGE_MESSAGE);
        }
        double magnitude = Math.abs((double) value);
        boolean isExactInR = magnitude < ABBREVIATED_ID_LIMIT
                && text.length() < Long.toString(value).length()
                && R_ABBREVIATION.matcher(text).matches();
        if (!isDigits(text) && (magnitude >= FLOATING_POINT_ID_LIMIT || (omitsDigits(text) && !isExactInR))) {
            throw new NumberFormatException(
                    "is a floating-point number that may have lost digits. Export the ids as integers or as text.");
        }
        if (value != 0 && magnitude < 1000 && text.endsWith(".000")) {
            throw new NumberFormatException(
                    "could be " + value + " or " + value * 1000 + ". Export the ids without separators.");
        }
        return value;
    }

    /** Returns whether {@code text} is a number such as 1.2e+06, whose exponent stands for its last digits. */
    public static boolean omitsDigits(String text) {
        return text.lastIndexOf('+') > 0 && isNumber(text) && new BigDecimal(text).scale() < 0;
    }

    /** Returns whether {@code text} is written like 12.0 or 1e+05. A hash can look like 1e05, but not like these. */
    public static boolean hasFloatingPointNotation(String text) {
        return (text.indexOf('.') >= 0 || text.lastIndexOf('+') > 0) && isNumber(text);
    }

    /** Returns whether {@code text} is empty or a common marker of a missing value. */
    public static boolean isMissing(String text) {
        return MISSING_MARKERS.contains(text);
    }

    /** Parses decimal or exponent notation. Returns NaN for any other text, including "NaN", "0x1p3" and "5d". */
    public static double parseNumber(String text) {
        if (text.isEmpty() || text.length() > MAX_LENGTH) {
            return Double.NaN;
        }
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            if (!isDigit(character) && (index == 0 ? "+-." : "+-.eE").indexOf(character) < 0) {
                return Double.NaN;
            }
        }
        try {
            return Double.parseDouble(text);
        } catch (NumberFormatException exception) {
            return Double.NaN;
        }
    }

    public static boolean isNumber(String text) {
        return !Double.isNaN(parseNumber(text));
    }

    /** Returns whether {@code text} consists of one or more ASCII digits. */
    public static boolean isDigits(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (!isDigit(text.charAt(index))) {
                return false;
            }
        }
        return !text.isEmpty();
    }

    private static boolean isDigit(char character) {
        return character >= '0' && character <= '9';
    }
}
