package io.tickgraph.engine.output;

import io.tickgraph.api.Column;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.ValueType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.Checksums;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.ref.SoftReference;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The rows of one table in the current tick. */
final class RowBuffer {
    private static final int RETAINED_WORD_COUNT = 1 << 12;
    private static final int ENCODED_CHUNK_ROWS = 128;

    private final RowTable table;
    private final RowFormat format;

    /** The label count of each category column; -1 for other columns. */
    private final int[] labelCounts;

    /** For each row, the vertex id and the values. */
    private long[] words = LongArrays.EMPTY_ARRAY;

    /** A large array between two ticks. Those of all shards together hold a whole tick's rows, which may exceed the heap. */
    private @Nullable SoftReference<long[]> spareWords;

    private int wordCount;

    /** The end of the rows of a first pass, which are merged with the later ones by vertex id. */
    private int firstPassEnd;

    /** The start of the rows of the current block. */
    private int blockStart;

    RowBuffer(RowTable table, RowFormat format) {
        this.format = format;
        this.table = table;
        labelCounts = table.columns().stream()
                .mapToInt(column ->
                        column.type() == ValueType.CATEGORY ? column.labels().size() : -1)
                .toArray();
    }

    boolean isEmpty() {
        return wordCount == 0;
    }

    void appendRow(long vertexId, long[] values) {
        if (values.length != labelCounts.length) {
            throw createLengthError(values.length);
        }
        int end = Math.addExact(wordCount, values.length + 1);
        if (end > words.length) {
            growWords(end);
        }
        words[wordCount] = vertexId;
        // With constant indexes, escape analysis removes the array of a short row.
        if (values.length > 0) {
            storeValue(0, values[0]);
        }
        if (values.length > 1) {
            storeValue(1, values[1]);
        }
        for (int column = 2; column < values.length; column++) {
            storeValue(column, values[column]);
        }
        wordCount = end;
    }

    void appendRows(long[] vertexIds, long[][] columns, int rowCount) {
        if (columns.length != labelCounts.length) {
            throw createLengthError(columns.length);
        }
        int rowLength = columns.length + 1;
        int end = Math.addExact(wordCount, rowCount * rowLength);
        growWords(end);
        storeColumn(vertexIds, rowCount, wordCount, rowLength);
        for (int column = 0; column < columns.length; column++) {
            long[] values = columns[column];
            if (labelCounts[column] >= 0 && !OutputCollector.areIndexes(values, rowCount, labelCounts[column])) {
                for (int row = 0; row < rowCount; row++) {
                    checkValue(column, values[row]);
                }
            }
            storeColumn(values, rowCount, wordCount + 1 + column, rowLength);
        }
        wordCount = end;
    }

    /** Sorts the rows of the current block stably by vertex id. */
    void finishBlock() {
        int rowLength = labelCounts.length + 1;
        long differences = 0;
        for (int row = blockStart + rowLength; row < wordCount; row += rowLength) {
            differences |= words[row] - words[row - rowLength];
        }
        if (differences < 0) {
            long[] rows = Arrays.copyOfRange(words, blockStart, wordCount);
            int[] offsets = new int[rows.length / rowLength];
            Arrays.setAll(offsets, index -> index * rowLength);
            IntArrays.mergeSort(offsets, (left, right) -> Long.compare(rows[left], rows[right]));
            for (int index = 0; index < offsets.length; index++) {
                System.arraycopy(rows, offsets[index], words, blockStart + index * rowLength, rowLength);
            }
        }
        blockStart = wordCount;
    }

    void endFirstPass() {
        firstPassEnd = wordCount;
    }

    long sumWords() {
        return Checksums.weighWords(3, words, 0, wordCount)
                + Checksums.weighInt(0, wordCount)
                + Checksums.weighInt(1, firstPassEnd)
                + Checksums.weighInt(2, blockStart);
    }

    void clear() {
        wordCount = 0;
        firstPassEnd = 0;
        blockStart = 0;
    }

    void drainTo(ByteWriter output) {
        int rowLength = labelCounts.length + 1;
        output.writeVarint(wordCount / rowLength);
        int[] offsets = new int[Math.min(ENCODED_CHUNK_ROWS, wordCount / rowLength)];
        long[] chunk = new long[offsets.length * rowLength];
        int first = 0;
        int second = firstPassEnd;
        long previousId = 0;
        while (first < firstPassEnd || second < wordCount) {
            int rowCount = Math.min(offsets.length, (firstPassEnd - first + wordCount - second) / rowLength);
            int firstWordCount = mergePasses(first, second, offsets, rowCount);
            first += firstWordCount;
            second += rowCount * rowLength - firstWordCount;
            previousId = gatherRows(offsets, rowCount, previousId, chunk);
            output.writeSignedValues(chunk, rowCount * rowLength);
        }
        releaseRows();
    }

    /** Returns the heap that {@link #releaseRows} would make collectable. */
    long getExtraBytes() {
        return words.length > RETAINED_WORD_COUNT ? (long) words.length * Long.BYTES : 0;
    }

    /** Like {@link #clear}, but the collector may free a large array. */
    void releaseRows() {
        if (words.length > RETAINED_WORD_COUNT) {
            spareWords = words.length > RETAINED_WORD_COUNT + 4L * wordCount ? null : new SoftReference<>(words);
            words = LongArrays.EMPTY_ARRAY;
        }
        clear();
    }

    private void growWords(int minLength) {
        if (words.length == 0 && spareWords != null) {
            words = Objects.requireNonNullElse(spareWords.get(), words);
            spareWords = null;
        }
        words = LongArrays.grow(words, minLength);
    }

    /** Stores the offsets of the next {@code rowCount} rows, and returns the number of words from the first pass. */
    private int mergePasses(int firstStart, int secondStart, int[] offsets, int rowCount) {
        int rowLength = labelCounts.length + 1;
        int first = firstStart;
        int second = secondStart;
        for (int row = 0; row < rowCount; row++) {
            // All ones if the row of the first pass is next. Ids are not negative, so the difference cannot overflow.
            int firstMask = first == firstPassEnd
                    ? 0
                    : second == wordCount ? -1 : (int) ((words[first] - words[second]) >> (Long.SIZE - 1));
            offsets[row] = second + ((first - second) & firstMask);
            first += rowLength & firstMask;
            second += rowLength & ~firstMask;
        }
        return first - firstStart;
    }

    /** Stores the rows at {@code offsets} in {@code chunk} as they are encoded, and returns the last id. */
    private long gatherRows(int[] offsets, int rowCount, long previousId, long[] chunk) {
        int rowLength = labelCounts.length + 1;
        long lastId = previousId;
        for (int row = 0; row < rowCount; row++) {
            long id = words[offsets[row]];
            chunk[row * rowLength] = id - lastId;
            lastId = id;
        }
        for (int column = 1; column < rowLength; column++) {
            for (int row = 0; row < rowCount; row++) {
                chunk[row * rowLength + column] = format.encodeValue(words[offsets[row] + column]);
            }
        }
        return lastId;
    }

    private void storeColumn(long[] values, int rowCount, int firstOffset, int rowLength) {
        for (int row = 0; row < rowCount; row++) {
            words[firstOffset + row * rowLength] = values[row];
        }
    }

    private void storeValue(int column, long value) {
        checkValue(column, value);
        words[wordCount + 1 + column] = value;
    }

    private void checkValue(int column, long value) {
        if (labelCounts[column] >= 0 && Long.compareUnsigned(value, labelCounts[column]) >= 0 && value != Column.NULL) {
            throw createLabelError(column, value);
        }
    }

    private IllegalArgumentException createLengthError(int valueCount) {
        return new IllegalArgumentException(
                "Table '" + table.name() + "' requires " + labelCounts.length + " values per row, found " + valueCount);
    }

    private IllegalArgumentException createLabelError(int column, long value) {
        return new IllegalArgumentException(
                "Column '" + table.columns().get(column).name() + "' has no label with index " + value);
    }
}
