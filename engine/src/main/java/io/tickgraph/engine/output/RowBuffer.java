package io.tickgraph.engine.output;

import io.tickgraph.api.Column;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.ValueType;
import io.tickgraph.engine.memory.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** The rows of one table in the current tick. */
final class RowBuffer {
    private static final int RETAINED_WORD_COUNT = 1 << 12;

    private final RowTable table;

    /** The label count of each category column; -1 for other columns. */
    private final int[] labelCounts;

    /** For each row, the vertex id and the values. */
    private long[] words = LongArrays.EMPTY_ARRAY;

    private int wordCount;

    RowBuffer(RowTable table) {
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
            words = LongArrays.grow(words, end);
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

    void drainTo(ByteWriter output) {
        int rowLength = labelCounts.length + 1;
        output.writeVarint(wordCount / rowLength);
        long previousId = 0;
        for (int row = 0; row < wordCount; row += rowLength) {
            long vertexId = words[row];
            // The loop below inverts this again, which is cheaper than skipping the ids there.
            words[row] = OutputDecoder.encodeValue(vertexId - previousId);
            previousId = vertexId;
        }
        for (int index = 0; index < wordCount; index++) {
            words[index] = OutputDecoder.encodeValue(words[index]);
        }
        output.writeAllSigned(words, wordCount);
        if (words.length > RETAINED_WORD_COUNT + 4L * wordCount) {
            words = LongArrays.EMPTY_ARRAY;
        }
        wordCount = 0;
    }

    private void storeValue(int column, long value) {
        if (labelCounts[column] >= 0 && Long.compareUnsigned(value, labelCounts[column]) >= 0 && value != Column.NULL) {
            throw createLabelError(column, value);
        }
        words[wordCount + 1 + column] = value;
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
