package io.tickgraph.graph.table;

import io.tickgraph.api.InvalidInputException;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the record boundaries of a text file, so that other threads can parse its chunks. */
final class TextChunkReader implements Closeable {
    private static final int CHUNK_BYTES = 1 << 20;
    private static final int MAX_RECORD_BYTES = 1 << 27;
    private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

    private final Path file;
    private final Delimiter delimiter;
    private final InputStream input;
    private byte[] remainder = new byte[0];
    private long lineNumber = 1;

    /** With {@link Delimiter#WHITESPACE}, every line is a record; otherwise a quoted field may contain line breaks. */
    TextChunkReader(TextFile file, Delimiter delimiter) {
        this.file = file.path();
        this.delimiter = delimiter;
        try {
            input = file.openUtf8Stream();
        } catch (IOException exception) {
            throw createReadError(exception);
        }
    }

    /** Returns a reader whose batches apply {@code parser} to one chunk each. Closing it closes this reader. */
    Table.BatchReader toBatchReader(BiConsumer<TextChunk, Consumer<Row>> parser) {
        return new Table.BatchReader() {
            @Override
            public Table.@Nullable Batch readBatch() throws IOException {
                TextChunk chunk = readChunk();
                return chunk == null ? null : consumer -> parser.accept(chunk, consumer);
            }

            @Override
            public void close() throws IOException {
                input.close();
            }
        };
    }

    /** Returns the next chunk, which has at least one record, or null at the end of the file. */
    @Nullable
    TextChunk readChunk() throws IOException {
        while (true) {
            if (remainder.length >= MAX_RECORD_BYTES) {
                throw Row.createError(
                        file,
                        lineNumber,
                        "the row exceeds " + (MAX_RECORD_BYTES >> 20) + " MiB. Check for a quote that is not closed.");
            }
            byte[] bytes = Arrays.copyOf(remainder, Math.max(CHUNK_BYTES, 2 * remainder.length));
            int length = remainder.length;
            try {
                length += input.readNBytes(bytes, length, bytes.length - length);
            } catch (IOException exception) {
                throw createReadError(exception);
            }
            TextChunk chunk = splitRecords(bytes, length);
            if (chunk.getRecordCount() > 0) {
                return chunk;
            }
            if (length < bytes.length) {
                return null;
            }
        }
    }

    private TextChunk splitRecords(byte[] bytes, int length) {
        boolean isLastChunk = length < bytes.length;
        var boundaries = new IntArrayList(length / 8);
        long firstLineNumber = lineNumber;
        int start = lineNumber == 1 ? skipByteOrderMark(bytes, length) : 0;
        while (start < length) {
            int end = findLineEndOrQuote(bytes, start, length);
            int lineCount = 1;
            if (end < length && bytes[end] == '"') {
                end = findQuotedRecordEnd(bytes, start, length);
                if (end > length && isLastChunk) {
                    throw Row.createError(file, lineNumber, "a quote is not closed before the end of the file.");
                }
                lineCount += countLineBreaks(bytes, start, Math.min(end, length - 1));
            }
            // A carriage return in the last byte may be followed by a line feed in the next chunk.
            if (end >= length - 1 && !isLastChunk) {
                break;
            }
            boundaries.add(start);
            boundaries.add(end);
            boundaries.add((int) (lineNumber - firstLineNumber));
            lineNumber += lineCount;
            start = end + (end + 1 < length && bytes[end] == '\r' && bytes[end + 1] == '\n' ? 2 : 1);
        }
        remainder = Arrays.copyOfRange(bytes, Math.min(start, length), length);
        return new TextChunk(Row.formatLinePrefix(file), bytes, boundaries, firstLineNumber);
    }

    private int skipByteOrderMark(byte[] bytes, int length) {
        for (int offset = 0; offset < Math.min(length, 8); offset++) {
            if (bytes[offset] == 0) {
                throw Row.createError(
                        file,
                        1,
                        "the file is binary or UTF-16. Expected text, gzipped text or Parquet. For UTF-16, set --encoding UTF-16.");
            }
        }
        int markLength = BYTE_ORDER_MARK.length;
        return Arrays.equals(bytes, 0, markLength, BYTE_ORDER_MARK, 0, markLength) ? markLength : 0;
    }

    private static int findLineEndOrQuote(byte[] bytes, int start, int length) {
        for (int offset = start; offset < length; offset++) {
            byte value = bytes[offset];
            if (value <= '"' && (value == '\n' || value == '\r' || value == '"')) {
                return offset;
            }
        }
        return length;
    }

    /** Returns the end of a record that contains quotes, or {@code length + 1} if a quoted field is not closed. */
    private int findQuotedRecordEnd(byte[] bytes, int start, int length) {
        boolean ignoresQuotes = delimiter == Delimiter.WHITESPACE || TextChunk.startsComment(bytes, start, length);
        boolean isQuoted = false;
        boolean canOpenQuote = true;
        for (int offset = start; offset < length; offset++) {
            byte value = bytes[offset];
            if (isQuoted) {
                isQuoted = value != '"'; // canOpenQuote is still true, so a doubled quote reopens the field.
            } else if (value == '\n' || value == '\r') {
                return offset;
            } else if (value == '"') {
                isQuoted = canOpenQuote && !ignoresQuotes;
            } else {
                canOpenQuote = value == delimiter.getCharacter() || (canOpenQuote && value >= 0 && value <= ' ');
            }
        }
        return isQuoted ? length + 1 : length;
    }

    private static int countLineBreaks(byte[] bytes, int start, int end) {
        int count = 0;
        for (int offset = start; offset < end; offset++) {
            if (bytes[offset] == '\n' || (bytes[offset] == '\r' && bytes[offset + 1] != '\n')) {
                count++;
            }
        }
        return count;
    }

    private InvalidInputException createReadError(IOException cause) {
        return new InvalidInputException(file + " is truncated, corrupt or unreadable (" + cause + ").", cause);
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
