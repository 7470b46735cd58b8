package io.tickgraph.engine.shard;

import io.tickgraph.api.RandomStream;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.memory.NativeMemory;
import java.util.Arrays;

/** The loops over the first {@code count} rows of a block's columns. */
final class BlockLoops {
    /** Up to this number of entries other than 0, one vectorized pass per entry costs less than one scalar pass. */
    private static final int MAX_COMPARED_ENTRIES = 3;

    private BlockLoops() {}

    /** Stores the rows whose condition is not 0 in {@code rows}, unless those are all, and returns their number. */
    static int listNonZero(long[] conditions, int count, long[] rows) {
        int selectedCount = countNonZero(conditions, count);
        if (selectedCount > 0 && selectedCount < count) {
            int vectorCount = VectorApi.countVectorized(count);
            long size = vectorCount == 0 ? 0 : BlockLoopsSimd.listNonZero(conditions, vectorCount, rows);
            for (int row = vectorCount; row < count; row++) {
                NativeMemory.setElement(rows, size, row);
                size += testNonZero(conditions[row]);
            }
        }
        return selectedCount;
    }

    /** {@code values} must have an element at each of {@code rows}. */
    static void gatherRows(long[] values, long[] rows, int count, long[] output) {
        for (int row = 0; row < count; row++) {
            output[row] = NativeMemory.getElement(values, rows[row]);
        }
    }

    static void gatherRows(int[] values, long[] rows, int count, int[] output) {
        for (int row = 0; row < count; row++) {
            output[row] = NativeMemory.getElement(values, rows[row]);
        }
    }

    /** {@code output} must have an element at each of the ascending {@code rows}. It may be {@code values}. */
    static void scatterRows(long[] values, long[] rows, int count, long[] output) {
        for (int row = count - 1; row >= 0; row--) {
            NativeMemory.setElement(output, rows[row], values[row]);
        }
    }

    static void lookUp(long[] table, long[] indexes, int count, long[] output) {
        int vectorCount = VectorApi.countVectorized(count);
        if (table.length < vectorCount && table.length <= 2 * Long.BYTES && areBytes(table)) {
            BlockLoopsSimd.lookUpBytes(packBytes(table, 0), packBytes(table, Long.BYTES), indexes, vectorCount, output);
            lookUpRange(table, indexes, vectorCount, count, output);
        } else if (table.length < count && countNonZero(table, table.length) <= MAX_COMPARED_ENTRIES) {
            Arrays.fill(output, 0, count, 0);
            for (int index = 0; index < table.length; index++) {
                if (table[index] != 0) {
                    setBitsWhereEqual(indexes, count, index, table[index], output);
                }
            }
        } else {
            lookUpRange(table, indexes, 0, count, output);
        }
    }

    /** Stores the draw with {@code key} at each of {@code ids}. */
    static void drawForIds(long key, long[] ids, int count, long[] draws) {
        for (int row = 0; row < count; row++) {
            draws[row] = RandomStream.drawWithKey(key, ids[row]);
        }
    }

    static boolean areValidTicks(long[] dueTicks, int count, long tick) {
        long signs = 0;
        for (int row = 0; row < count; row++) {
            // The mask orders 0 after all ticks.
            signs |= (((dueTicks[row] - 1) & Long.MAX_VALUE) - tick)
                    | (Integer.MAX_VALUE - dueTicks[row])
                    | dueTicks[row];
        }
        return signs >= 0;
    }

    /** Is vectorized, and most selections have no row or all rows. */
    private static int countNonZero(long[] values, int count) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += testNonZero(values[row]);
        }
        return (int) sum;
    }

    private static long testNonZero(long value) {
        return (value | -value) >>> (Long.SIZE - 1);
    }

    private static void lookUpRange(long[] table, long[] indexes, int start, int end, long[] output) {
        for (int row = start; row < end; row++) {
            output[row] = table[(int) indexes[row]];
        }
    }

    /** Sets {@code bits} in the rows of {@code values} whose non-negative element of {@code indexes} is {@code index}. */
    private static void setBitsWhereEqual(long[] indexes, int count, long index, long bits, long[] values) {
        for (int row = 0; row < count; row++) {
            values[row] |= (((indexes[row] ^ index) - 1) >> (Long.SIZE - 1)) & bits;
        }
    }

    private static boolean areBytes(long[] table) {
        long differences = 0;
        for (long entry : table) {
            differences |= entry ^ (byte) entry;
        }
        return differences == 0;
    }

    /** Returns up to 8 entries from {@code start}, with the first in the highest byte. */
    private static long packBytes(long[] table, int start) {
        long word = 0;
        for (int index = start; index < Math.min(table.length, start + Long.BYTES); index++) {
            word |= (table[index] << (Long.SIZE - Byte.SIZE)) >>> ((index - start) * Byte.SIZE);
        }
        return word;
    }
}
