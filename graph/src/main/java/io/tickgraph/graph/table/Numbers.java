package io.tickgraph.graph.table;

import java.math.BigDecimal;

/** Strict parsers for numeric fields. The message of each exception continues a sentence about the field. */
public final class Numbers {
    private static final int MAX_LENGTH = 64;

    /** A double that is printed with 15 significant digits is exact below this value. */
    private static final long FLOATING_POINT_ID_LIMIT = 1_000_000_000_000_000L;

    /** Spreadsheets round integers from this value upward to a form such as 1.23457E+11. */
    private static final long SPREADSHEET_ID_LIMIT = 100_000_000_000L;

    private Numbers() {}

    /** Parses an integer in 0..2^63-1. Accepts {@code 12.0} and {@code 1e+05} where no digit can have been lost. */
    static long parseId(String text) {
        long id;
        try {
            if (isDigits(text)) {
                return Long.parseLong(text);
            }
            id = isNumber(text) ? new BigDecimal(text).longValueExact() : -1;
        } catch (NumberFormatException | ArithmeticException exception) {
            id = -1;
        }
        if (id < 0) {
            throw new NumberFormatException("is not an integer in 0..2^63-1.");
        }
        if (id >= FLOATING_POINT_ID_LIMIT || (id >= SPREADSHEET_ID_LIMIT && text.contains("E+"))) {
            throw new NumberFormatException(
                    "is a floating-point number that may have lost digits. Export the ids as integers or as text.");
        }
        if (id > 0 && id < 1000 && text.endsWith(".000")) {
            throw new NumberFormatException(
                    "could be " + id + " or " + id * 1000 + ". Export the ids without separators.");
        }
        return id;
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
