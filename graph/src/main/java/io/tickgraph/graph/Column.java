package io.tickgraph.graph;

import java.util.Objects;
import org.agrona.UnsafeApi;

/** A read-only array of 64-bit values, each stored as {@code base + (packed << shift)} in {@code bitWidth} bits. */
public final class Column {
    public static final int UNPACKED_SURPLUS = 8;
    private static final long LOW_LANE_BITS = 0x0001_0001_0001_0001L;
    private static final long CHAR_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(char[].class);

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

    /** Stores the packed value, of at most 14 bits, of each edge of {@code batch}, plus one of {@code offsets} per row. */
    public void unpackRows(RowBatch batch, int[] offsets, char[] output) {
        Objects.checkFromIndexSize(batch.targetCount, UNPACKED_SURPLUS, output.length);
        long laneMask = mask * LOW_LANE_BITS;
        for (int row = 0; row < batch.rowCount; row++) {
            long bitOffset = Integer.toUnsignedLong(batch.firstEdges[row]) * bitWidth;
            long laneOffsets = offsets[row] * LOW_LANE_BITS;
            long outputOffset = CHAR_ARRAY_OFFSET + (long) batch.rowStarts[row] * Character.BYTES;
            long endOffset = CHAR_ARRAY_OFFSET + (long) batch.rowStarts[row + 1] * Character.BYTES;
            // A block of 8 values is a whole number of bytes.
            long firstShift = bitOffset & 7;
            long secondShift = (bitOffset + 4L * bitWidth) & 7;
            long first = bitOffset >>> 3;
            long second = (bitOffset + 4L * bitWidth) >>> 3;
            do {
                UnsafeApi.putLong(
                        output, outputOffset, laneOffsets + Long.expand(getWord(first) >>> firstShift, laneMask));
                UnsafeApi.putLong(
                        output,
                        outputOffset + Long.BYTES,
                        laneOffsets + Long.expand(getWord(second) >>> secondShift, laneMask));
                first += bitWidth;
                second += bitWidth;
                outputOffset += UNPACKED_SURPLUS * Character.BYTES;
            } while (RowBatch.isBefore(outputOffset, endOffset));
        }
    }

    /** A surplus block may start after the end of the column. */
    private long getWord(long offset) {
        return UnsafeApi.getLong(data.address() + Math.min(data.maxOffset(), offset));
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
