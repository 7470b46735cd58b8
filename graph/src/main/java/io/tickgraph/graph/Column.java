package io.tickgraph.graph;

import org.agrona.UnsafeApi;

/** A read-only array of 64-bit values, each stored as {@code base + (packed << shift)} in {@code bitWidth} bits. */
public final class Column {
    private final Section data;
    private final long base;
    private final int bitWidth;
    private final int shift;
    private final long mask;

    Column(Section data, long base, int bitWidth, int shift) {
        this.data = data;
        this.base = base;
        this.bitWidth = bitWidth;
        this.shift = shift;
        this.mask = bitWidth == Long.SIZE ? -1L : (1L << bitWidth) - 1;
    }

    /** Returns an integer, a category code or the bits of a floating-point value. {@code index} must be valid. */
    public long getLong(int index) {
        return base + ((getPackedValues(index) & mask) << shift);
    }

    /** Stores the values at {@code indexes[0..count)} in {@code output}, from {@code outputStart}. */
    public void gatherValues(int[] indexes, int count, long[] output, int outputStart) {
        touchValues(indexes, count);
        for (int position = 0; position < count; position++) {
            output[outputStart + position] = getLong(indexes[position]);
        }
    }

    /** Stores {@code count} values, at every eighth index from {@code firstIndex}. They are whole bytes apart. */
    void copyEveryEighthValue(int firstIndex, int count, long[] output) {
        if (count <= 0) {
            return;
        }
        long bitOffset = (long) firstIndex * bitWidth;
        data.getAddress((bitOffset >>> 3) + (count - 1L) * bitWidth);
        copyWords(data.getAddress(bitOffset >>> 3), bitWidth, count, output);
        for (int index = 0; index < count; index++) {
            output[index] = base + (((output[index] >>> (int) (bitOffset & 7)) & mask) << shift);
        }
    }

    private static void copyWords(long address, long strideBytes, int count, long[] output) {
        long source = address;
        for (int index = 0; index < count; index++) {
            output[index] = UnsafeApi.getLong(source);
            source += strideBytes;
        }
    }

    /** Returns a value of a {@link AttributeType#FLOAT} column. */
    public double getDouble(int index) {
        return Double.longBitsToDouble(getLong(index));
    }

    /** Prefetches the values at {@code indexes[0..count)}. */
    void touchValues(int[] indexes, int count) {
        touchValues(indexes, 0, count);
    }

    void touchValues(int[] indexes, int start, int count) {
        if (isConstant()) {
            return;
        }
        Prefetcher prefetcher = Prefetcher.getCurrent();
        long[] addresses = prefetcher.reserveLines(count);
        for (int position = 0; position < count; position++) {
            addresses[position] = data.getAddress(((long) indexes[start + position] * bitWidth) >>> 3);
        }
        prefetcher.touchWords(addresses, count);
    }

    /** Returns the size of a packed value. Equal packed values stand for equal values. */
    public int getBitWidth() {
        return bitWidth;
    }

    /** Stores at least 57 bits of the packed values from each of {@code indexes[0..count)}, the first in the lowest bits. */
    public void gatherPackedValues(int[] indexes, int count, long[] output) {
        for (int position = 0; position < count; position++) {
            output[position] = getPackedValues(indexes[position]);
        }
    }

    private long getPackedValues(int index) {
        long bitOffset = (long) index * bitWidth;
        return data.getLong(bitOffset >>> 3) >>> (bitOffset & 7);
    }

    boolean isConstant() {
        return bitWidth == 0;
    }

    /** Requires the first {@code count} values to be in 0..maximum, without a scan if the encoding implies it. */
    void checkValues(String name, int count, long maximum) {
        if (base >= 0 && base <= maximum && bitWidth + shift < Long.SIZE && (mask << shift) <= maximum - base) {
            return;
        }
        for (int index = 0; index < count; index++) {
            InputChecks.checkRange(name, getLong(index), 0, maximum);
        }
    }
}
