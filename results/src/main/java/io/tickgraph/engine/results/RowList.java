package io.tickgraph.engine.results;

import io.tickgraph.graph.IdDictionary;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;

/** One table's rows in one tick, each a fixed number of 64-bit values. They lie in chunks, so growing copies none. */
final class RowList {
    private static final int CHUNK_ROW_COUNT = 1 << 9;

    private final int rowLength;
    private long[][] chunks = new long[1][];
    private int rowCount;

    RowList(int rowLength) {
        this.rowLength = rowLength;
    }

    int getRowCount() {
        return rowCount;
    }

    /** Appends a row, and returns its index. */
    int addRow() {
        if (rowCount % CHUNK_ROW_COUNT == 0) {
            int index = rowCount / CHUNK_ROW_COUNT;
            if (index == chunks.length) {
                chunks = Arrays.copyOf(chunks, 2 * index);
            }
            chunks[index] = new long[CHUNK_ROW_COUNT * rowLength];
        }
        rowCount = Math.incrementExact(rowCount);
        return rowCount - 1;
    }

    long getValue(int row, int column) {
        return chunks[row / CHUNK_ROW_COUNT][getOffset(row) + column];
    }

    void setValue(int row, int column, long value) {
        chunks[row / CHUNK_ROW_COUNT][getOffset(row) + column] = value;
    }

    void setValues(int row, int firstColumn, long[] values) {
        System.arraycopy(values, 0, chunks[row / CHUNK_ROW_COUNT], getOffset(row) + firstColumn, values.length);
    }

    /** Copies the values of {@code row} from {@code firstColumn} on. */
    void copyValues(int row, int firstColumn, long[] target, int targetOffset) {
        System.arraycopy(
                chunks[row / CHUNK_ROW_COUNT],
                getOffset(row) + firstColumn,
                target,
                targetOffset,
                rowLength - firstColumn);
    }

    /** Returns the rows in stable order of the vertex id in the first column. Text ids are ordered by their bytes. */
    RowList sortByVertexId(IdDictionary ids) {
        if (!ids.hasTextIds() && hasAscendingIds()) {
            return this;
        }
        int[] order = IntStream.range(0, rowCount).toArray();
        if (ids.hasTextIds()) {
            byte[][] texts = new byte[rowCount][];
            Arrays.setAll(texts, row -> ids.formatId(getValue(row, 0)).getBytes(StandardCharsets.UTF_8));
            IntArrays.stableSort(order, (left, right) -> Arrays.compareUnsigned(texts[left], texts[right]));
        } else {
            long[] numbers = new long[rowCount];
            Arrays.setAll(numbers, row -> getValue(row, 0));
            LongArrays.radixSortIndirect(order, numbers, /* stable= */ true);
        }
        var sorted = new RowList(rowLength);
        long[] values = new long[rowLength];
        for (int row : order) {
            copyValues(row, 0, values, 0);
            sorted.setValues(sorted.addRow(), 0, values);
        }
        return sorted;
    }

    private boolean hasAscendingIds() {
        for (int row = 1; row < rowCount; row++) {
            if (getValue(row - 1, 0) > getValue(row, 0)) {
                return false;
            }
        }
        return true;
    }

    private int getOffset(int row) {
        return (row % CHUNK_ROW_COUNT) * rowLength;
    }
}
