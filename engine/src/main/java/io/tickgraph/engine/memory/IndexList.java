package io.tickgraph.engine.memory;

import java.util.Arrays;
import org.agrona.UnsafeApi;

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
        writeBits(base, bits, resize(position + Long.bitCount(bits)), position);
    }

    /** Replaces the content with the indexes of the set bits of {@code words[0..count)}. */
    public void listBits(long[] words, int count) {
        size = 0;
        for (int first = 0; first < count; first += Long.SIZE) {
            int position = size;
            int[] output = resize(position + Long.SIZE * Long.SIZE);
            for (int index = first, end = Math.min(count, first + Long.SIZE); index < end; index++) {
                position = writeBits(index * Long.SIZE, words[index], output, position);
            }
            size = position;
        }
    }

    /** Calls {@link #appendBits} for each of {@code words[0..count)}, which usually have at most two bits. */
    public void appendSparseWords(int firstBase, long[] words, int count) {
        int position = size;
        int[] output = resize(position + count * Long.SIZE);
        for (int index = 0; index < count; index++) {
            int base = firstBase + index * Long.SIZE;
            long bits = words[index];
            long rest = bits & (bits - 1);
            long offset = NativeMemory.INT_ARRAY_OFFSET + (long) position * Integer.BYTES;
            UnsafeApi.putInt(output, offset, base + Long.numberOfTrailingZeros(bits));
            UnsafeApi.putInt(output, offset + Integer.BYTES, base + Long.numberOfTrailingZeros(rest));
            rest &= rest - 1;
            if (rest != 0) {
                writeBits(base, rest, output, position + 2);
            }
            position += Long.bitCount(bits);
        }
        size = position;
    }

    /**
     * Like {@link #appendBits}, at {@code position} of a backing array that has enough capacity. Returns the end
     * position.
     */
    static int writeBits(int base, long bits, int[] output, int position) {
        long offset = NativeMemory.INT_ARRAY_OFFSET + (long) position * Integer.BYTES;
        long remaining = bits;
        // Writing surplus elements past the end makes the trip count predictable.
        do {
            for (int lane = 0; lane < UNROLL_COUNT; lane++) {
                UnsafeApi.putInt(
                        output, offset + (long) lane * Integer.BYTES, base + Long.numberOfTrailingZeros(remaining));
                remaining &= remaining - 1;
            }
            offset += UNROLL_COUNT * Integer.BYTES;
        } while (remaining != 0);
        return position + Long.bitCount(bits);
    }
}
