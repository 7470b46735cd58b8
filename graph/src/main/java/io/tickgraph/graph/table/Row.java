package io.tickgraph.graph.table;

import io.tickgraph.api.InvalidInputException;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The fields of one row, without surrounding whitespace, and its position for error messages.
 *
 * @param positionPrefix the file name and the unit of {@code position}, such as {@code "edges.csv, line "}
 * @param position the line or row number, counted from 1
 */
public record Row(String positionPrefix, long position, String[] fields) {
    public static final String UNDECODABLE_CAUSE =
            "cannot be decoded. Save the file as UTF-8, or set --encoding, for example to windows-1252.";

    private static final int MAX_QUOTED_LENGTH = 60;

    /** Returns the field at {@code column}, or an empty string if the row has fewer fields. */
    public String getField(int column) {
        return column < fields.length ? fields[column] : "";
    }

    /** Parses an integer in 0..2^63-1; {@code description} names the field in the error message. */
    public long parseId(int column, String description) {
        try {
            return Numbers.parseId(getField(column));
        } catch (NumberFormatException exception) {
            throw createFieldError(column, description, String.valueOf(exception.getMessage()));
        }
    }

    /** Parses an integer in 1..{@code maximum}. */
    public long parseIndex(int column, String description, long maximum) {
        long index = parseId(column, description);
        if (index < 1 || index > maximum) {
            throw createFieldError(column, description, "is not in 1.." + maximum + ".");
        }
        return index;
    }

    public InvalidInputException createFieldError(int column, String description, String cause) {
        return createError(
                "%s %s in column %s %s".formatted(description, quoteText(getField(column)), column + 1, cause));
    }

    public InvalidInputException createError(String cause) {
        return new InvalidInputException(positionPrefix + position + ": " + cause);
    }

    /** Returns an error at line {@code lineNumber} of a text file. */
    public static InvalidInputException createError(Path file, long lineNumber, String cause) {
        return new Row(formatLinePrefix(file), lineNumber, new String[0]).createError(cause);
    }

    static String formatLinePrefix(Path file) {
        return file.toString().isEmpty() ? "line " : file + ", line ";
    }

    /** Quotes input text for a terminal: truncated, and with control characters replaced. */
    public static String quoteText(String text) {
        String truncated = text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
        return '"' + truncated.replaceAll("\\p{Cc}", "?") + '"';
    }

    /** Rejects {@code text}, a field of this row, if it has bytes that the file's encoding does not define. */
    public void checkDecoded(String description, String text) {
        if (text.indexOf('\uFFFD') >= 0) {
            throw createError(description + " " + quoteText(text) + " " + UNDECODABLE_CAUSE);
        }
    }

    long countNumbers() {
        return Arrays.stream(fields).filter(Numbers::isNumber).count();
    }

    boolean mayHaveNumericIds() {
        return Numbers.isNumber(getField(0)) || countNumbers() > 1;
    }

    /** Returns the number of fields up to and including the last one that is not empty. */
    int countUsedFields() {
        int count = fields.length;
        while (count > 0 && fields[count - 1].isEmpty()) {
            count--;
        }
        return count;
    }
}
