package io.tickgraph.graph.table;

import de.siegmar.fastcsv.reader.CsvParseException;
import io.tickgraph.api.InvalidInputException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.StandardCharsets;
import java.util.regex.Pattern;

/**
 * Consecutive records of a text file. A record is a line, or several lines joined by a quoted field.
 *
 * @param boundaries three entries per record: start offset, end offset, and line number minus {@code firstLineNumber}
 */
record TextChunk(String linePrefix, byte[] bytes, IntArrayList boundaries, long firstLineNumber) {
    /**
     * Spreadsheet error values, such as #N/A and #REF!, start like a comment but are invalid data. Those of other
     * languages, such as #NV, are upper-case words too, and count if a separator and a number or another error follow.
     */
    private static final Pattern SPREADSHEET_ERROR =
            Pattern.compile(" *#(N/A|[A-Z/0]+[!?]|[¡¿]?\\p{Lu}[\\p{Lu}/0_.]++[!?]?[,;|\\t][ \"]*+[-\\d#])");

    int getRecordCount() {
        return boundaries.size() / 3;
    }

    long getLineNumber(int recordIndex) {
        return firstLineNumber + boundaries.getInt(3 * recordIndex + 2);
    }

    /** Returns false if the record is known to be one line. */
    boolean mayHaveLineBreak(int recordIndex) {
        return recordIndex + 1 == getRecordCount() || getLineNumber(recordIndex + 1) > getLineNumber(recordIndex) + 1;
    }

    String getText(int recordIndex) {
        int start = boundaries.getInt(3 * recordIndex);
        return new String(bytes, start, boundaries.getInt(3 * recordIndex + 1) - start, StandardCharsets.UTF_8);
    }

    boolean isComment(int recordIndex) {
        int start = boundaries.getInt(3 * recordIndex);
        return startsComment(bytes, start, boundaries.getInt(3 * recordIndex + 1))
                && !SPREADSHEET_ERROR.matcher(getText(recordIndex)).lookingAt();
    }

    InvalidInputException createAmbiguousCommentError(int recordIndex) {
        return new Row(linePrefix, getLineNumber(recordIndex), new String[0])
                .createError(Row.quoteText(getText(recordIndex))
                        + " could be a comment or data. Remove it, or quote its first field.");
    }

    /** Returns whether the record in {@code start..end} begins with {@code #} or {@code %}. */
    static boolean startsComment(byte[] bytes, int start, int end) {
        int offset = start;
        while (offset < end && bytes[offset] == ' ') {
            offset++;
        }
        return offset < end && (bytes[offset] == '#' || bytes[offset] == '%');
    }

    Row parseRow(int recordIndex, Delimiter delimiter) {
        try {
            return new Row(linePrefix, getLineNumber(recordIndex), delimiter.splitFields(getText(recordIndex)));
        } catch (CsvParseException exception) {
            throw new Row(linePrefix, getLineNumber(recordIndex), new String[0])
                    .createError("invalid quoting in " + Row.quoteText(getText(recordIndex))
                            + ". A quote inside a quoted field must be doubled.");
        }
    }
}
