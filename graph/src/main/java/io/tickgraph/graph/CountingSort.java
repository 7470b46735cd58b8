package io.tickgraph.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntComparator;

/**
 * Rows sorted by a small integer key.
 *
 * @param starts for each key and for the key count, the index of the key's first element of {@code rows}
 */
record CountingSort(int[] starts, int[] rows) {
    /** Sorts the indexes of {@code keys} by key, then by {@code comparator}. */
    static CountingSort sortRows(IntArrayList keys, int keyCount, IntComparator comparator) {
        int[] starts = new int[keyCount + 1];
        int[] rows = new int[keys.size()];
        for (int row = 0; row < rows.length; row++) {
            starts[keys.getInt(row)]++;
        }
        accumulateCounts(starts);
        for (int row = 0; row < rows.length; row++) {
            rows[--starts[keys.getInt(row)]] = row;
        }
        for (int key = 0; key < keyCount; key++) {
            IntArrays.quickSort(rows, starts[key], starts[key + 1], comparator);
        }
        return new CountingSort(starts, rows);
    }

    /** Replaces {@code counts} with its inclusive prefix sums. */
    static void accumulateCounts(int[] counts) {
        for (int index = 1; index < counts.length; index++) {
            counts[index] += counts[index - 1];
        }
    }
}
