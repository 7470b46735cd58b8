package io.tickgraph.engine.memory;

import java.util.Arrays;

/** A reusable list of indexes whose array is exposed to hot loops. */
public final class IndexList {
    private static final int UNROLL_COUNT = 4;

    private int[] values = new int[2 * Long.SIZE];
    private int size;

    /** Returns the backing array, which is valid until the list is next modified. */
    public int[] getValues() {
        return values;
    }

    public int getSize() {
        return size;
    }

    /** Sets the size and returns the backing array. Added elements are undefined. */
    public int[] resize(int newSize) {
        if (newSize + UNROLL_COUNT > values.length) {
            values = Arrays.copyOf(values, newSize + newSize / 2 + UNROLL_COUNT);
        }
        size = newSize;
        return values;
    }

    public void append(int value) {
        resize(size + 1)[size - 1] = value;
    }

    /** Appends the first {@code count} of {@code addedValues}. */
    public void appendAll(int[] addedValues, int count) {
        System.arraycopy(addedValues, 0, resize(size + count), size - count, count);
    }

    /** Appends {@code base + i} for each set bit {@code i}, ascending. */
    public void appendBits(int base, long bits) {
        int position = size;
        int end = position + Long.bitCount(bits);
        int[] output = resize(end);
        long remaining = bits;
        // Writing surplus elements past the end makes the trip count predictable.
        do {
            for (int lane = 0; lane < UNROLL_COUNT; lane++) {
                output[position + lane] = base + Long.numberOfTrailingZeros(remaining);
                remaining &= remaining - 1;
            }
            position += UNROLL_COUNT;
        } while (remaining != 0);
    }
}
