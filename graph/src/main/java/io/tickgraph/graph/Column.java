package io.tickgraph.graph;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** A read-only array of 64-bit values, each stored as {@code base + (packed << shift)} in {@code bitWidth} bits. */
public final class Column {
    public static final int UNPACKED_SURPLUS = 8;
    private static final int UNROLLED_COUNT = 4;
    private static final int MAX_STREAMED_BYTES_PER_VALUE = 64;

    /** One load has four values of this width. */
    private static final int MAX_NARROW_WIDTH = 14;

    private static final long LOW_LANE_BITS = 0x0001_0001_0001_0001L;
    private static final long LONG_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);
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
        return unpackValue(getPackedValues(index) & mask);
    }

    /** Returns the value that {@code packed} stands for. */
    public long unpackValue(long packed) {
        return base + (packed << shift);
    }

    /** Stores the packed values at {@code indexes[0..count)}. An index that is not valid yields any value. */
    public void gatherPacked(int[] indexes, int count, long[] output) {
        long width = bitWidth;
        long valueMask = mask;
        long address = data.address();
        long maxOffset = data.maxOffset();
        for (int position = 0; position < count; position++) {
            long bitOffset = Integer.toUnsignedLong(indexes[position]) * width;
            output[position] =
                    (UnsafeApi.getLong(address + Math.min(maxOffset, bitOffset >>> 3)) >>> (int) (bitOffset & 7))
                            & valueMask;
        }
    }

    /**
     * For each of {@code count} {@code firstIndexes}, shifts two words of {@code output} left by {@code bitCount}, and fills their
     * 16-bit lanes with the highest bits of 8 consecutive packed values. {@code bitCount} is at most {@link #getBitWidth}.
     */
    public void appendHighBits(int[] firstIndexes, int count, int bitCount, long[] output) {
        Objects.checkFromIndexSize(0, 2 * count, output.length);
        if (bitCount == 0) {
            return;
        }
        if (bitWidth <= MAX_NARROW_WIDTH) {
            appendNarrowBits(firstIndexes, count, bitCount, output);
        } else {
            appendWideBits(firstIndexes, count, bitCount, output);
        }
    }

    /**
     * Like {@link #appendHighBits} with all bits of {@code high}, at most 7, and then of {@code low}, at most 14, in one loop that
     * replaces {@code output}.
     */
    public static void joinValues(Column high, Column low, int[] firstIndexes, int count, long[] output) {
        Objects.checkFromIndexSize(0, 2 * count, output.length);
        long highWidth = high.bitWidth;
        long highAddress = high.data.address();
        long maxHighBit = high.data.maxOffset() * Byte.SIZE;
        long highLanes = (high.mask * LOW_LANE_BITS) << low.bitWidth;
        long lowWidth = low.bitWidth;
        long lowAddress = low.data.address();
        long maxLowBit = low.data.maxOffset() * Byte.SIZE;
        long lowLanes = low.mask * LOW_LANE_BITS;
        for (int position = 0; position < count; position++) {
            long index = Integer.toUnsignedLong(firstIndexes[position]);
            long highBits = loadBits(highAddress, Math.min(maxHighBit, index * highWidth));
            long firstBits = loadBits(lowAddress, Math.min(maxLowBit, index * lowWidth));
            long secondBits = loadBits(lowAddress, Math.min(maxLowBit, (index + 4) * lowWidth));
            long offset = LONG_ARRAY_OFFSET + 2L * Long.BYTES * position;
            UnsafeApi.putLong(output, offset, Long.expand(highBits, highLanes) | Long.expand(firstBits, lowLanes));
            UnsafeApi.putLong(
                    output,
                    offset + Long.BYTES,
                    Long.expand(highBits >>> (4 * highWidth), highLanes) | Long.expand(secondBits, lowLanes));
        }
    }

    private static long loadBits(long address, long bitOffset) {
        return UnsafeApi.getLong(address + (bitOffset >>> 3)) >>> (bitOffset & 7);
    }

    private void appendNarrowBits(int[] firstIndexes, int count, int bitCount, long[] output) {
        long width = bitWidth;
        long address = data.address();
        long maxBit = data.maxOffset() * Byte.SIZE;
        long laneMask = ((1L << bitCount) - 1) * LOW_LANE_BITS;
        long sourceMask = Long.compress(laneMask << (bitWidth - bitCount), mask * LOW_LANE_BITS);
        for (int position = 0; position < count; position++) {
            long index = Integer.toUnsignedLong(firstIndexes[position]);
            long first = Long.compress(loadBits(address, Math.min(maxBit, index * width)), sourceMask);
            long second = Long.compress(loadBits(address, Math.min(maxBit, (index + 4) * width)), sourceMask);
            appendLanes(output, 2L * position, bitCount, Long.expand(first, laneMask));
            appendLanes(output, 2L * position + 1, bitCount, Long.expand(second, laneMask));
        }
    }

    private void appendWideBits(int[] firstIndexes, int count, int bitCount, long[] output) {
        long width = bitWidth;
        long address = data.address();
        long maxBit = data.maxOffset() * Byte.SIZE;
        long valueMask = (1L << bitCount) - 1;
        for (int word = 0; word < 2 * count; word++) {
            long bitOffset =
                    (Integer.toUnsignedLong(firstIndexes[word >>> 1]) + 4L * (word & 1) + 1) * width - bitCount;
            long lanes = 0;
            for (int lane = 0; lane < 4; lane++) {
                lanes |= (loadBits(address, Math.min(maxBit, bitOffset + lane * width)) & valueMask)
                        << (lane * Character.SIZE);
            }
            appendLanes(output, word, bitCount, lanes);
        }
    }

    private static void appendLanes(long[] output, long index, int bitCount, long lanes) {
        long offset = LONG_ARRAY_OFFSET + index * Long.BYTES;
        UnsafeApi.putLong(output, offset, (UnsafeApi.getLong(output, offset) << bitCount) | lanes);
    }

    /** Stores the values at {@code indexes[0..count)} in {@code output}, from {@code outputStart}. */
    public void gatherValues(int[] indexes, int count, long[] output, int outputStart) {
        touchValues(indexes, count);
        for (int position = 0; position < count; position++) {
            output[outputStart + position] = getLong(indexes[position]);
        }
    }

    /** Like {@link #gatherValues}, and faster if the {@code indexes} mostly ascend in small steps. They must be valid. */
    public void gatherNearby(int[] indexes, int count, long[] output) {
        gatherPackedNearby(indexes, count, output);
        for (int position = 0; position < count; position++) {
            output[position] = unpackValue(output[position]);
        }
    }

    /** Likewise for {@link #gatherPacked}. The packed values of integers ascend with the values. */
    public void gatherPackedNearby(int[] indexes, int count, long[] output) {
        if (isConstant() || count == 0) {
            Arrays.fill(output, 0, count, 0);
            return;
        }
        long firstAddress = data.getAddress(((long) indexes[0] * bitWidth) >>> 3);
        long spanBytes = data.getAddress(((long) indexes[count - 1] * bitWidth) >>> 3) - firstAddress;
        if (spanBytes > 0 && spanBytes < (long) count * MAX_STREAMED_BYTES_PER_VALUE) {
            Prefetcher.getCurrent().touchRange(firstAddress, (int) spanBytes);
        }
        gatherPacked(indexes, count, output);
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
    public void touchValues(int[] indexes, int count) {
        touchValues(indexes, 0, count, 0);
    }

    /** Like the overload, for {@code count} of {@code indexes} from {@code start}, each plus {@code indexOffset}. */
    void touchValues(int[] indexes, int start, int count, int indexOffset) {
        if (isConstant()) {
            return;
        }
        Prefetcher prefetcher = Prefetcher.getCurrent();
        long[] addresses = prefetcher.reserveLines(count);
        for (int position = 0; position < count; position++) {
            addresses[position] = data.getAddress(((long) (indexes[start + position] + indexOffset) * bitWidth) >>> 3);
        }
        prefetcher.touchWords(addresses, count);
    }

    /** For each of {@code count} ascending ranges of non-negative values, stores how many are below {@code limit}. */
    void countValuesBelow(long limit, int[] starts, int[] lengths, int count, int[] output) {
        Prefetcher prefetcher = Prefetcher.getCurrent();
        long[] addresses = prefetcher.reserveLines(count);
        int surplusBytes = (UNROLLED_COUNT - 1) * bitWidth / Byte.SIZE + 1;
        for (int range = 0; range < count; range++) {
            long offset = ((long) starts[range] * bitWidth) >>> 3;
            addresses[range] = data.getAddress(Math.max(0, Math.min(offset, data.maxOffset() - surplusBytes)));
        }
        prefetcher.touchShortRanges(addresses, count, (int) Math.min(surplusBytes, data.maxOffset()) + Long.BYTES);
        long packedLimit = limit <= base ? 0 : ((limit - base - 1) >>> shift) + 1;
        for (int range = 0; range < count; range++) {
            long bitOffset = (long) starts[range] * bitWidth;
            // The surplus values may belong to later ranges, and a branch on the length could not be predicted.
            long signs = 0;
            for (int index = 0; index < UNROLLED_COUNT; index++, bitOffset += bitWidth) {
                signs |= ((((getWord(bitOffset >>> 3) >>> (bitOffset & 7)) & mask) - packedLimit) >>> (Long.SIZE - 1))
                        << index;
            }
            int low = Math.min(lengths[range], Long.numberOfTrailingZeros(~signs));
            for (int high = low == UNROLLED_COUNT ? lengths[range] : 0; low < high; ) {
                int middle = (low + high) >>> 1;
                if (getLong(starts[range] + middle) < limit) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            output[range] = low;
        }
    }

    /**
     * Prefetches {@code count} ranges of values, and the surplus that {@link #appendHighBits} loads: one surplus load that misses the cache costs
     * as much as ten prefetched lines. {@code bitOffsets} is scratch space.
     */
    void touchRanges(int[] starts, int indexOffset, int[] lengths, int count, long[] bitOffsets) {
        if (!isConstant()) {
            for (int range = 0; range < count; range++) {
                bitOffsets[range] = Integer.toUnsignedLong(starts[range] + indexOffset) * bitWidth;
            }
            Prefetcher.getCurrent()
                    .touchRanges(
                            data,
                            bitOffsets,
                            lengths,
                            bitWidth,
                            Long.BYTES - 1 + (bitWidth <= MAX_NARROW_WIDTH ? bitWidth / 2 : bitWidth),
                            count);
        }
    }

    /** Returns the position in a value of the highest bit of a packed value, plus 1. */
    public int getShiftedWidth() {
        return bitWidth + shift;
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
