package io.tickgraph.engine.output;

import io.tickgraph.api.Column;
import io.tickgraph.api.Hashing;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.ValueType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.Checksums;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.ref.SoftReference;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one table in the current tick. They are encoded after each block, while they are in the cache. Only those of a
 * first pass wait, to be merged with the later ones by vertex id.
 */
final class RowBuffer {
    private static final int RETAINED_WORD_COUNT = 1 << 12;
    private static final int RETAINED_BYTES = 1 << 16;

    private final RowTable table;

    /** The label count of each category column; -1 for other columns. */
    private final int[] labelCounts;

    /** The vertex ids, then the values, of the rows of a first pass and of the current block. All have one length. */
    private long[][] columns;

    /** Large arrays between two ticks. Those of all shards together hold a whole tick's rows, which may exceed the heap. */
    private @Nullable SoftReference<long[][]> spareColumns;

    private int rowCount;
    private int blockStart;
    private boolean isFirstPass;

    /** The rows of the current block are known to be sorted up to this one. */
    private int sortedEnd;

    /** The number of the first pass's rows that are encoded. */
    private int mergedCount;

    private final ByteWriter encoded = new ByteWriter();
    private long encodedCount;
    private long lastEncodedId;

    RowBuffer(RowTable table) {
        this.table = table;
        labelCounts = table.columns().stream()
                .mapToInt(column ->
                        column.type() == ValueType.CATEGORY ? column.labels().size() : -1)
                .toArray();
        columns = new long[labelCounts.length + 1][0];
    }

    boolean isEmpty() {
        return rowCount == 0 && encodedCount == 0;
    }

    void appendRow(long vertexId, long[] values) {
        if (values.length != labelCounts.length) {
            throw createLengthError(values.length);
        }
        if (rowCount == columns[0].length) {
            growColumns(1);
        }
        columns[0][rowCount] = vertexId;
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
        rowCount++;
    }

    void appendRows(long[] vertexIds, long[][] valueColumns, int count) {
        if (valueColumns.length != labelCounts.length) {
            throw createLengthError(valueColumns.length);
        }
        growColumns(count);
        System.arraycopy(vertexIds, 0, columns[0], rowCount, count);
        for (int column = 0; column < valueColumns.length; column++) {
            long[] values = valueColumns[column];
            if (labelCounts[column] >= 0 && !OutputCollector.areIndexes(values, count, labelCounts[column])) {
                for (int row = 0; row < count; row++) {
                    checkValue(column, values[row]);
                }
            }
            System.arraycopy(values, 0, columns[column + 1], rowCount, count);
        }
        sortedEnd = rowCount == blockStart ? rowCount + count : sortedEnd;
        rowCount += count;
    }

    /** Sorts the rows of the current block stably by vertex id. */
    void finishBlock() {
        if (rowCount == blockStart) {
            return;
        }
        sortBlock();
        if (isFirstPass) {
            blockStart = rowCount;
        } else {
            encodeBlock();
            rowCount = blockStart;
        }
        sortedEnd = blockStart;
    }

    void beginFirstPass() {
        isFirstPass = true;
    }

    /** Resets what {@link #sumWords} does not cover. */
    void beginLastPass() {
        isFirstPass = false;
        mergedCount = 0;
        encoded.clear(RETAINED_BYTES);
        encodedCount = 0;
        lastEncodedId = 0;
    }

    /** Covers a first pass, which encodes nothing. */
    long sumWords() {
        long sum = Checksums.weighInts(new int[] {rowCount, blockStart, sortedEnd});
        for (long[] column : columns) {
            sum = Hashing.mix64(sum) + Checksums.weighWords(0, column, 0, rowCount);
        }
        return sum;
    }

    void clear() {
        rowCount = 0;
        blockStart = 0;
        sortedEnd = 0;
        beginLastPass();
    }

    void drainTo(ByteWriter output) {
        finishBlock();
        encodeRange(columns, mergedCount, blockStart);
        output.writeVarint(encodedCount);
        output.writeContent(encoded);
        releaseRows();
    }

    /** Returns the heap that {@link #releaseRows} would make collectable. */
    long getExtraBytes() {
        long wordCount = (long) columns.length * columns[0].length;
        return wordCount > RETAINED_WORD_COUNT ? wordCount * Long.BYTES : 0;
    }

    /** Like {@link #clear}, but the collector may free large arrays. */
    void releaseRows() {
        if (getExtraBytes() > 0) {
            spareColumns =
                    columns[0].length > RETAINED_WORD_COUNT + 4L * rowCount ? null : new SoftReference<>(columns);
            columns = new long[columns.length][0];
        }
        clear();
    }

    private void growColumns(int addedCount) {
        if (columns[0].length == 0 && spareColumns != null) {
            columns = Objects.requireNonNullElse(spareColumns.get(), columns);
            spareColumns = null;
        }
        int minLength = Math.addExact(rowCount, addedCount);
        for (int column = 0; column < columns.length; column++) {
            columns[column] = LongArrays.grow(columns[column], minLength);
        }
    }

    private void sortBlock() {
        long[] ids = columns[0];
        long differences = 0;
        for (int row = Math.max(sortedEnd, blockStart + 1); row < rowCount; row++) {
            differences |= ids[row] - ids[row - 1];
        }
        if (differences < 0) {
            int[] order = IntStream.range(blockStart, rowCount).toArray();
            IntArrays.mergeSort(order, (left, right) -> Long.compare(ids[left], ids[right]));
            long[] sorted = new long[order.length];
            for (long[] column : columns) {
                gatherValues(column, order, order.length, sorted);
                System.arraycopy(sorted, 0, column, blockStart, sorted.length);
            }
        }
    }

    /** Encodes the current block, and the rows of the first pass that precede its last one. */
    private void encodeBlock() {
        int next = blockStart;
        if (mergedCount < blockStart) {
            int[] order = new int[Math.min(RowEncoder.MAX_ROW_COUNT, rowCount - mergedCount)];
            long[][] merged = new long[columns.length][order.length];
            while (mergedCount < blockStart && next < rowCount) {
                int previousCount = mergedCount;
                int count = mergePasses(next, order);
                next += count - (mergedCount - previousCount);
                for (int column = 0; column < columns.length; column++) {
                    gatherValues(columns[column], order, count, merged[column]);
                }
                encodeRange(merged, 0, count);
            }
        }
        encodeRange(columns, next, rowCount);
    }

    /** Fills {@code order} until either pass has no further row, advances {@link #mergedCount}, and returns the row count. */
    private int mergePasses(int secondStart, int[] order) {
        long[] ids = columns[0];
        int first = mergedCount;
        int second = secondStart;
        int count = 0;
        for (; count < order.length && first < blockStart && second < rowCount; count++) {
            // All ones if the row of the first pass is next. Ids are not negative, so the difference cannot overflow.
            int firstMask = (int) ((ids[first] - ids[second]) >> (Long.SIZE - 1));
            order[count] = second + ((first - second) & firstMask);
            first -= firstMask;
            second += 1 + firstMask;
        }
        mergedCount = first;
        return count;
    }

    private void encodeRange(long[][] source, int start, int end) {
        for (int first = start; first < end; first += RowEncoder.MAX_ROW_COUNT) {
            int count = Math.min(RowEncoder.MAX_ROW_COUNT, end - first);
            RowEncoder.getCurrent().encodeRows(source, first, count, lastEncodedId, encoded);
            lastEncodedId = source[0][first + count - 1];
            encodedCount += count;
        }
    }

    private static void gatherValues(long[] values, int[] rows, int count, long[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = values[rows[index]];
        }
    }

    private void storeValue(int column, long value) {
        checkValue(column, value);
        columns[column + 1][rowCount] = value;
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
