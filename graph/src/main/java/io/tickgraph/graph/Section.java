package io.tickgraph.graph;

import java.lang.foreign.MemorySegment;
import java.nio.ByteOrder;
import org.agrona.UnsafeApi;

/**
 * Bounds-checked reads of one section of a shard file in native memory. A {@link MemorySegment} access also checks that
 * the memory is still allocated, which costs more than the read in the engine's loops (journal/engine-hot-path.md).
 * Here the owner of the file guarantees that.
 *
 * @param segment keeps automatically managed memory reachable
 * @param maxOffset the last offset at which 8 bytes can be read
 */
record Section(MemorySegment segment, long address, long maxOffset) {
    private static final int SUM_BLOCK_LENGTH = 4;

    static {
        if (!ByteOrder.nativeOrder().equals(ByteOrder.LITTLE_ENDIAN)) {
            throw new UnsupportedOperationException("tickgraph requires a little-endian processor");
        }
    }

    Section(MemorySegment segment) {
        this(segment, segment.address(), segment.byteSize() - Long.BYTES);
    }

    int getInt(long offset) {
        return UnsafeApi.getInt(getAddress(offset));
    }

    int getIntAtIndex(int index) {
        return getInt((long) index * Integer.BYTES);
    }

    long getLong(long offset) {
        return UnsafeApi.getLong(getAddress(offset));
    }

    /** Implements {@link GraphShard#sumOverLocalTargets} for the 24-bit indexes at the addresses {@code start..end-1}. */
    static long sumIndexedValues(long start, long end, long valuesAddress, long indexMask) {
        long source = start;
        long blockBytes = (long) SUM_BLOCK_LENGTH * GraphShard.TARGET_BYTES;
        long sum = 0;
        for (; Long.compareUnsigned(source + blockBytes, end) <= 0; source += blockBytes) {
            for (int lane = 0; lane < SUM_BLOCK_LENGTH; lane++) {
                sum += getIndexedValue(source + (long) lane * GraphShard.TARGET_BYTES, valuesAddress, indexMask);
            }
        }
        // Masking the lanes past the end is cheaper than a branch that cannot be predicted.
        for (int lane = 1; lane < SUM_BLOCK_LENGTH; lane++) {
            long mask = (source - end) >> (Long.SIZE - 1);
            sum += getIndexedValue(source, valuesAddress, indexMask & mask) & mask;
            source += GraphShard.TARGET_BYTES;
        }
        return sum;
    }

    /** Returns the sum of the bits of {@code bitmap} at the {@code count} 24-bit indexes from {@code offset}. */
    int sumIndexedBits(long offset, int count, long[] bitmap) {
        long end = getAddress(offset + Integer.toUnsignedLong(count) * GraphShard.TARGET_BYTES);
        int sum = 0;
        for (long source = getAddress(offset); source != end; source += GraphShard.TARGET_BYTES) {
            int index = UnsafeApi.getInt(source) & (GraphShard.MAX_VERTEX_COUNT - 1);
            sum += (int) (bitmap[index / Long.SIZE] >>> index) & 1;
        }
        return sum;
    }

    /** Replaces each element of {@code output} that is 0 with the 24-bit index at its element of {@code addresses}. */
    static void readTargets(long[] addresses, int count, int[] output) {
        Prefetcher.getCurrent().touchWords(addresses, count);
        for (int position = 0; position < count; position++) {
            int target = UnsafeApi.getInt(addresses[position]) & (GraphShard.MAX_VERTEX_COUNT - 1);
            output[position] |= target & ~(output[position] >> (Integer.SIZE - 1));
        }
    }

    /** Adds to each element of {@code output} the 24-bit index at its element of {@code offsets}. */
    void addTargets(long[] offsets, int count, long[] output) {
        long signs = 0;
        for (int position = 0; position < count; position++) {
            signs |= offsets[position] | (maxOffset - offsets[position]);
        }
        if (signs < 0) {
            throw new IndexOutOfBoundsException("An offset is outside 0.." + maxOffset);
        }
        long start = address;
        for (int position = 0; position < count; position++) {
            output[position] += UnsafeApi.getInt(start + offsets[position]) & (GraphShard.MAX_VERTEX_COUNT - 1);
        }
    }

    private static long getIndexedValue(long indexAddress, long valuesAddress, long indexMask) {
        return UnsafeApi.getLong(valuesAddress + (UnsafeApi.getLong(indexAddress) & indexMask) * Long.BYTES);
    }

    /** Returns the address of {@code offset}, at which 8 bytes can be read. */
    long getAddress(long offset) {
        if (Long.compareUnsigned(offset, maxOffset) > 0) {
            throw new IndexOutOfBoundsException(offset);
        }
        return address + offset;
    }
}
