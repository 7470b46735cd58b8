package io.tickgraph.cli.sweep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tickgraph.results.CsvWriter;
import io.tickgraph.results.ResultTasks;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Concatenates CSV files in the dialect of {@link CsvWriter} without decoding their fields. A second thread hashes and
 * writes the output. Not thread-safe.
 */
final class MergedCsvWriter implements AutoCloseable {
    static final int BUFFER_BYTES = 256 << 10;

    private final ExecutorService executor = Executors.newSingleThreadExecutor();
    private final MessageDigest digest = DigestUtils.getSha256Digest();
    private final OutputStream output;
    private final LongConsumer inputListener;
    private Future<?> lastWrite = CompletableFuture.completedFuture(null);
    private byte[] inputBuffer = new byte[BUFFER_BYTES];
    private byte[] outputBuffer = new byte[BUFFER_BYTES];
    private int outputLength;

    /** {@code inputListener} receives the size of each read from an input file. */
    MergedCsvWriter(Path file, List<String> columnNames, LongConsumer inputListener) throws IOException {
        this.inputListener = inputListener;
        output = Files.newOutputStream(file);
        byte[] header = columnNames.stream()
                .map(CsvWriter::encodeText)
                .collect(Collectors.joining(",", "", "\n"))
                .getBytes(UTF_8);
        appendBytes(header, 0, header.length);
    }

    /**
     * Appends the rows of {@code file}, which has a header and {@code fieldCount} columns, each after {@code keyFields}.
     *
     * @param fieldIndexes for each further output column, its index in {@code file}, or -1 for an empty field
     */
    void appendFile(Path file, int fieldCount, String keyFields, int[] fieldIndexes) throws IOException {
        byte[] prefix = (keyFields + ",").getBytes(UTF_8);
        boolean keepsFields =
                Arrays.equals(fieldIndexes, IntStream.range(0, fieldCount).toArray());
        int[] fieldStarts = new int[fieldCount + 1];
        boolean isHeader = true;
        try (InputStream input = Files.newInputStream(file)) {
            for (int length = fillBuffer(input, 0); length > 0; ) {
                var rows = new RowScanner(inputBuffer, length);
                int start = 0;
                for (int end = rows.findRowEnd(start); end >= 0; end = rows.findRowEnd(start)) {
                    if (!isHeader) {
                        appendBytes(prefix, 0, prefix.length);
                        if (keepsFields) {
                            appendBytes(inputBuffer, start, end);
                        } else {
                            splitFields(start, end, fieldStarts);
                            appendFields(fieldStarts, fieldIndexes);
                        }
                    }
                    isHeader = false;
                    start = end;
                }
                int remainingCount = length - start;
                System.arraycopy(inputBuffer, start, inputBuffer, 0, remainingCount);
                length = fillBuffer(input, remainingCount);
                if (length > 0 && length == remainingCount) {
                    throw new IOException(file + " ends within a row");
                }
            }
        }
    }

    /** Appends one row of encoded {@code fields}. The other parameters are those of {@link #appendFile}. */
    void appendRow(List<String> fields, String keyFields, int[] fieldIndexes) throws IOException {
        var row = new StringBuilder(keyFields);
        for (int index : fieldIndexes) {
            row.append(',').append(index < 0 ? "" : fields.get(index));
        }
        byte[] bytes = row.append('\n').toString().getBytes(UTF_8);
        appendBytes(bytes, 0, bytes.length);
    }

    /** Writes the remaining rows, and returns the file's SHA-256. */
    String finishFile() throws IOException {
        submitBuffer(0);
        ResultTasks.awaitResult(lastWrite);
        return HexFormat.of().formatHex(digest.digest());
    }

    @Override
    public void close() throws IOException {
        try (output) {
            executor.close();
        }
    }

    /** Reads after the first {@code length} bytes of {@code inputBuffer}, and returns the new length. */
    private int fillBuffer(InputStream input, int length) throws IOException {
        if (length == inputBuffer.length) {
            inputBuffer = Arrays.copyOf(inputBuffer, 2 * length);
        }
        int readBytes = input.readNBytes(inputBuffer, length, inputBuffer.length - length);
        inputListener.accept(readBytes);
        return length + readBytes;
    }

    private void splitFields(int start, int end, int[] fieldStarts) {
        int fieldIndex = 0;
        fieldStarts[0] = start;
        boolean isQuoted = false;
        for (int index = start; index < end; index++) {
            isQuoted ^= inputBuffer[index] == '"';
            fieldStarts[fieldIndex + 1] = index + 1;
            fieldIndex += inputBuffer[index] == ',' && !isQuoted ? 1 : 0;
        }
    }

    /** Quotes are kept, since they tell an empty label from no value. */
    private void appendFields(int[] fieldStarts, int[] fieldIndexes) throws IOException {
        for (int index : fieldIndexes) {
            // The last byte of each range is overwritten with the separator.
            appendBytes(inputBuffer, index < 0 ? 0 : fieldStarts[index], index < 0 ? 1 : fieldStarts[index + 1]);
            outputBuffer[outputLength - 1] = ',';
        }
        outputBuffer[outputLength - 1] = '\n';
    }

    private void appendBytes(byte[] bytes, int start, int end) throws IOException {
        if (end - start > outputBuffer.length - outputLength) {
            submitBuffer(Math.max(BUFFER_BYTES, end - start));
        }
        System.arraycopy(bytes, start, outputBuffer, outputLength, end - start);
        outputLength += end - start;
    }

    private void submitBuffer(int nextCapacity) throws IOException {
        byte[] bytes = outputBuffer;
        int length = outputLength;
        ResultTasks.awaitResult(lastWrite);
        lastWrite = executor.submit(() -> {
            digest.update(bytes, 0, length);
            output.write(bytes, 0, length);
            return null;
        });
        outputBuffer = new byte[nextCapacity];
        outputLength = 0;
    }

    /** Finds the line feeds outside quotes. It searches a string of the bytes, since {@code indexOf} is vectorized. */
    private static final class RowScanner {
        private final String text;
        private int nextQuoteIndex;

        RowScanner(byte[] bytes, int length) {
            text = new String(bytes, 0, length, ISO_8859_1);
            nextQuoteIndex = text.indexOf('"');
        }

        /** Returns the index after the row at {@code start}, or -1 if it is incomplete. Rows are requested in order. */
        int findRowEnd(int start) {
            boolean isQuoted = false;
            for (int index = text.indexOf('\n', start); index >= 0; index = text.indexOf('\n', index + 1)) {
                while (nextQuoteIndex >= 0 && nextQuoteIndex < index) {
                    isQuoted = !isQuoted;
                    nextQuoteIndex = text.indexOf('"', nextQuoteIndex + 1);
                }
                if (!isQuoted) {
                    return index + 1;
                }
            }
            return -1;
        }
    }
}
