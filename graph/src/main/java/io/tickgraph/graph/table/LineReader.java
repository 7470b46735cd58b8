package io.tickgraph.graph.table;

import io.tickgraph.api.InvalidInputException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the lines of a whitespace-separated file in order, for formats in which a line's position has a meaning. */
public final class LineReader implements Closeable {
    private final Path file;
    private final TextChunkReader reader;
    private @Nullable TextChunk chunk;
    private int recordIndex;

    public LineReader(TextFile file) throws IOException {
        this.file = file.path();
        reader = new TextChunkReader(file, Delimiter.WHITESPACE);
    }

    /** Returns the first line of {@code file} that is not blank, or an empty string. */
    public static String readFirstLine(TextFile file) throws IOException {
        try (var reader = new TextChunkReader(file, Delimiter.WHITESPACE)) {
            TextChunk chunk = reader.readChunk();
            return chunk == null
                    ? ""
                    : IntStream.range(0, chunk.getRecordCount())
                            .mapToObj(chunk::getText)
                            .filter(line -> !line.isBlank())
                            .findFirst()
                            .orElse("")
                            .strip();
        }
    }

    /** Returns the next line that is not a comment, or null at the end of the file. A blank line has no fields. */
    public @Nullable Row readRow() throws IOException {
        while (true) {
            if (chunk == null || recordIndex == chunk.getRecordCount()) {
                chunk = reader.readChunk();
                recordIndex = 0;
                if (chunk == null) {
                    return null;
                }
            }
            int index = recordIndex++;
            if (!chunk.isComment(index)) {
                return chunk.parseRow(index, Delimiter.WHITESPACE);
            }
        }
    }

    /** Returns the next line that is neither a comment nor blank, or null at the end of the file. */
    public @Nullable Row readNonBlankRow() throws IOException {
        Row row = readRow();
        while (row != null && row.countUsedFields() == 0) {
            row = readRow();
        }
        return row;
    }

    /** Returns the next non-blank line, which must consist of the fields that {@code syntax} describes. */
    public Row readHeaderRow(String syntax, int minFieldCount, int maxFieldCount) throws IOException {
        Row row = readNonBlankRow();
        if (row == null) {
            throw new InvalidInputException(file + " is empty: expected the line \"" + syntax + "\".");
        }
        if (row.fields().length < minFieldCount || row.fields().length > maxFieldCount) {
            throw row.createError(
                    "expected \"" + syntax + "\", found " + Row.quoteText(String.join(" ", row.fields())) + ".");
        }
        return row;
    }

    @Override
    public void close() throws IOException {
        reader.close();
    }
}
