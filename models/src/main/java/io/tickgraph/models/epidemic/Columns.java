package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.bulk.BulkBlock;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The loops over the columns of a {@link VertexBlock} that several rules share. */
final class Columns {
    /** The low bits of a draw that {@link RandomStream#toUnitInterval} discards. */
    static final int UNUSED_DRAW_BITS = 11;

    private Columns() {}

    /** Returns a table for {@link #lookUp} with 1 for each index below {@code length} that matches, and otherwise 0. */
    static long[] tabulateFlags(int length, IntPredicate predicate) {
        return IntStream.range(0, length)
                .mapToLong(index -> predicate.test(index) ? 1 : 0)
                .toArray();
    }

    static long[] createConstant(VertexBlock block, long value) {
        long[] column = allocate(block);
        Arrays.fill(column, 0, block.getRowCount(), value);
        return column;
    }

    static long[] lookUp(VertexBlock block, long[] table, long[] indexes) {
        return BulkBlock.of(block).lookUp(table, indexes);
    }

    /** Returns a column whose elements are undefined. */
    static long[] allocate(VertexBlock block) {
        return BulkBlock.of(block).allocateColumn();
    }

    static long[] copyColumn(VertexBlock block, long[] column) {
        long[] copy = allocate(block);
        System.arraycopy(column, 0, copy, 0, block.getRowCount());
        return copy;
    }

    /** Returns the rows whose element of {@code values} is not {@code excluded}. */
    static VertexBlock selectUnequal(VertexBlock block, long[] values, long excluded) {
        long[] conditions = allocate(block);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            conditions[row] = values[row] ^ excluded;
        }
        return block.selectRows(conditions);
    }

    /** Returns 1 for the rows whose element of {@code values} is {@code expected}, and 0 for the others. */
    static long[] flagEqual(VertexBlock block, long[] values, long expected) {
        long[] flags = allocate(block);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            flags[row] = -maskEqual(values[row], expected);
        }
        return flags;
    }

    /** Replaces each of {@code draws} with 1 if it is below {@code probability} as a uniform value in [0, 1), and otherwise with 0. */
    static long[] flagSuccesses(VertexBlock block, long[] draws, double probability) {
        long limit = computeDrawLimit(probability);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            draws[row] = ((draws[row] >>> UNUSED_DRAW_BITS) - limit) >>> (Long.SIZE - 1);
        }
        return draws;
    }

    /** Returns the number of values of {@link RandomStream#toUnitInterval} that are below {@code probability}. */
    static long computeDrawLimit(double probability) {
        return (long) Math.ceil(Math.scalb(probability, Long.SIZE - UNUSED_DRAW_BITS));
    }

    /** Keeps an element of {@code flags} at 1 only if that of {@code others} is 1. Returns {@code flags}. */
    static long[] retainFlags(VertexBlock block, long[] others, long[] flags) {
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            flags[row] &= others[row];
        }
        return flags;
    }

    /** Likewise for a rule that is evaluated for each flagged vertex. */
    static long[] retainFlags(VertexBlock block, Predicate<Vertex> rule, long[] flags) {
        VertexBlock flagged = block.selectRows(flags);
        long[] results = allocate(flagged);
        for (int row = 0, rowCount = flagged.getRowCount(); row < rowCount; row++) {
            results[row] = rule.test(flagged.getVertex(row)) ? 1 : 0;
        }
        flagged.scatterColumn(results, flags);
        return flags;
    }

    static void writeConstant(VertexBlock block, Field field, long value) {
        block.writeLongs(field, createConstant(block, value));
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
