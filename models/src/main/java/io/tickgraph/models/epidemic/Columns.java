package io.tickgraph.models.epidemic;

import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The loops over the columns of a {@link VertexBlock} that several rules share. */
final class Columns {
    /** Up to this number of entries other than 0, one vectorized pass per entry costs less than one scalar pass. */
    private static final int MAX_COMPARED_ENTRIES = 3;

    private Columns() {}

    /** Returns a table for {@link #lookUp} with 1 for each index below {@code length} that matches, and otherwise 0. */
    static long[] tabulateFlags(int length, IntPredicate predicate) {
        return IntStream.range(0, length)
                .mapToLong(index -> predicate.test(index) ? 1 : 0)
                .toArray();
    }

    static long[] createConstant(VertexBlock block, long value) {
        long[] column = block.createColumn();
        Arrays.fill(column, 0, block.getRowCount(), value);
        return column;
    }

    static long[] lookUp(VertexBlock block, long[] table, long[] indexes) {
        long[] values = block.createColumn();
        int rowCount = block.getRowCount();
        if (table.length < rowCount && countNonZero(table) <= MAX_COMPARED_ENTRIES) {
            for (int index = 0; index < table.length; index++) {
                if (table[index] != 0) {
                    setBitsWhereEqual(indexes, rowCount, index, table[index], values);
                }
            }
        } else {
            for (int row = 0; row < rowCount; row++) {
                values[row] = table[(int) indexes[row]];
            }
        }
        return values;
    }

    private static int countNonZero(long[] table) {
        int count = 0;
        for (long entry : table) {
            count += entry == 0 ? 0 : 1;
        }
        return count;
    }

    /** Sets {@code bits} in the rows of {@code values} whose non-negative element of {@code indexes} is {@code index}. */
    private static void setBitsWhereEqual(long[] indexes, int rowCount, long index, long bits, long[] values) {
        for (int row = 0; row < rowCount; row++) {
            values[row] |= (((indexes[row] ^ index) - 1) >> (Long.SIZE - 1)) & bits;
        }
    }

    /** Returns the rows whose element of {@code indexes} has a flag other than 0. */
    static VertexBlock selectFlagged(VertexBlock block, long[] flags, long[] indexes) {
        return block.selectRows(lookUp(block, flags, indexes));
    }

    /** Makes an element of {@code conditions} other than 0 if that of {@code others} is. */
    static void addConditions(VertexBlock block, long[] others, long[] conditions) {
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            conditions[row] |= others[row];
        }
    }

    static void visitVertices(VertexBlock block, Consumer<Vertex> action) {
        for (int row = 0; row < block.getRowCount(); row++) {
            action.accept(block.getVertex(row));
        }
    }

    /** Returns all ones if {@code left == right}, and otherwise 0, without a branch. */
    static long maskEqual(long left, long right) {
        return ~((left - right) | (right - left)) >> (Long.SIZE - 1);
    }
}
