package io.tickgraph.results;

import io.tickgraph.graph.IdDictionary;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Rows of a fixed number of 64-bit values. They lie in chunks of whole rows, so growing copies none. */
final class RowList {
    static final int CHUNK_ROW_COUNT = 1 << 9;

    private final int rowLength;
    private final List<long[]> chunks = new ArrayList<>();
    private long[] lastChunk = LongArrays.EMPTY_ARRAY;
    private int lastChunkLength;

    RowList(int rowLength) {
        this.rowLength = rowLength;
    }

    int getRowLength() {
        return rowLength;
    }

    int getRowCount() {
        return Math.toIntExact(
                (long) chunks.size() * CHUNK_ROW_COUNT - (lastChunk.length - lastChunkLength) / rowLength);
    }

    int getChunkCount() {
        return chunks.size();
    }

    /** Returns an array whose first {@link #getChunkLength} values are rows. */
    long[] getChunk(int index) {
        return chunks.get(index);
    }

    int getChunkLength(int index) {
        return index == chunks.size() - 1 ? lastChunkLength : lastChunk.length;
    }

    long getValue(int row, int column) {
        return chunks.get(row / CHUNK_ROW_COUNT)[getOffset(row) + column];
    }

    /** Returns these rows, or a copy if {@code column} has {@code value}, with {@code replacement} in its place. */
    RowList replaceValue(int column, long value, long replacement) {
        if (IntStream.range(0, getRowCount()).noneMatch(row -> getValue(row, column) == value)) {
            return this;
        }
        var copy = new RowList(rowLength);
        for (int row = 0, rowCount = getRowCount(); row < rowCount; row++) {
            for (int index = 0; index < rowLength; index++) {
                copy.appendValue(index == column && getValue(row, index) == value ? replacement : getValue(row, index));
            }
        }
        return copy;
    }

    /** Appends the next value of the current row, or the first of a new row. */
    void appendValue(long value) {
        reserveRow();
        lastChunk[lastChunkLength++] = value;
    }

    /** Appends {@code count} values of one row. For so few, a loop is faster than {@code System.arraycopy}. */
    void appendValues(long[] values, int start, int count) {
        if (count > 0) {
            reserveRow();
        }
        long[] chunk = lastChunk;
        int offset = lastChunkLength;
        for (int index = 0; index < count; index++) {
            chunk[offset + index] = values[start + index];
        }
        lastChunkLength = offset + count;
    }

    /** Returns the rows in stable order of the vertex id in the first column. Text ids are ordered by their bytes. */
    RowList sortByVertexId(IdDictionary ids) {
        if (!ids.hasTextIds() && hasAscendingIds()) {
            return this;
        }
        int[] order = IntStream.range(0, getRowCount()).toArray();
        long[] numbers = new long[order.length];
        Arrays.setAll(numbers, row -> getValue(row, 0));
        if (ids.hasTextIds()) {
            sortByText(order, ids.getTexts(numbers));
        } else {
            LongArrays.radixSortIndirect(order, numbers, /* stable= */ true);
        }
        var sorted = new RowList(rowLength);
        for (int row : order) {
            sorted.appendValues(chunks.get(row / CHUNK_ROW_COUNT), getOffset(row), rowLength);
        }
        return sorted;
    }

    /** Most comparisons need only the 8 bytes after the common prefix, which are copied to one array. */
    private static void sortByText(int[] order, byte[][] texts) {
        int prefixLength = Arrays.stream(texts)
                .mapToInt(text -> Arrays.mismatch(texts[0], text))
                .filter(index -> index >= 0)
                .min()
                .orElse(0);
        long[] keys = new long[texts.length];
        for (int row = 0; row < keys.length; row++) {
            for (int index = prefixLength; index < prefixLength + Long.BYTES; index++) {
                keys[row] = keys[row] << Byte.SIZE | (index < texts[row].length ? texts[row][index] & 0xFF : 0);
            }
        }
        IntArrays.stableSort(
                order,
                (left, right) -> keys[left] == keys[right]
                        ? Arrays.compareUnsigned(texts[left], texts[right])
                        : Long.compareUnsigned(keys[left], keys[right]));
    }

    private void reserveRow() {
        if (lastChunkLength == lastChunk.length) {
            lastChunk = new long[CHUNK_ROW_COUNT * rowLength];
            lastChunkLength = 0;
            chunks.add(lastChunk);
        }
    }

    private boolean hasAscendingIds() {
        long previousId = Long.MIN_VALUE;
        for (int index = 0; index < chunks.size(); index++) {
            long[] chunk = chunks.get(index);
            for (int offset = 0, end = getChunkLength(index); offset < end; offset += rowLength) {
                if (previousId > chunk[offset]) {
                    return false;
                }
                previousId = chunk[offset];
            }
        }
        return true;
    }

    private int getOffset(int row) {
        return (row % CHUNK_ROW_COUNT) * rowLength;
    }
}
