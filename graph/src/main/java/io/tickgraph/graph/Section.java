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

    /**
     * Copies {@code count} unsigned integers of {@code elementBytes} to {@code output}. It copies whole blocks of
     * {@code blockLength} elements, and at least one, so that the number of iterations is predictable.
     */
    void copyElements(long offset, int elementBytes, int count, int blockLength, int[] output, int position) {
        int mask = -1 >>> (Integer.SIZE - elementBytes * Byte.SIZE);
        long blockBytes = (long) blockLength * elementBytes;
        if (offset < 0 || count < 0 || offset + (long) count * elementBytes + blockBytes > maxOffset) {
            for (int index = 0; index < count; index++) {
                output[position + index] = getInt(offset + (long) index * elementBytes) & mask;
            }
            return;
        }
        long source = address + offset;
        long end = source + (long) count * elementBytes;
        int target = position;
        do {
            for (int lane = 0; lane < blockLength; lane++) {
                output[target + lane] = UnsafeApi.getInt(source + (long) lane * elementBytes) & mask;
            }
            source += blockBytes;
            target += blockLength;
            // An unsigned comparison keeps the compiler from splitting and unrolling this short loop.
        } while (Long.compareUnsigned(source, end) < 0);
    }

    /** Reads 8 bytes at each offset {@code indexes[i] * strideBytes} and {@code spanBytes} later, and returns a checksum. */
    int touchElements(int[] indexes, int count, long strideBytes, long spanBytes) {
        long checksum = 0;
        for (int position = 0; position < count; position++) {
            long last = getAddress(Integer.toUnsignedLong(indexes[position]) * strideBytes + spanBytes);
            checksum += UnsafeApi.getLong(last - spanBytes) + UnsafeApi.getLong(last);
        }
        return (int) checksum;
    }

    /** Reads the first and last of {@code sizeBytes} at each of {@code count} offsets, and returns a checksum. */
    int touchRanges(long[] offsets, int count, int sizeBytes) {
        long limit = Math.max(0, maxOffset - sizeBytes);
        int checksum = 0;
        for (int position = 0; position < count; position++) {
            long offset = offsets[position];
            if (Long.compareUnsigned(offset, limit) < 0) {
                checksum += UnsafeApi.getByte(address + offset) + UnsafeApi.getByte(address + offset + sizeBytes - 1);
            }
        }
        return checksum;
    }

    /** Copies {@code sizeBytes}, which is not negative, in whole blocks of {@code blockBytes}, a multiple of 8. */
    void copyBytes(long offset, long sizeBytes, int blockBytes, long destination) {
        long source = getAddress(offset);
        if (offset + sizeBytes + blockBytes > maxOffset) {
            UnsafeApi.copyMemory(source, destination, getAddress(offset + sizeBytes) - source);
            return;
        }
        for (long block = 0; Long.compareUnsigned(block, sizeBytes) < 0; block += blockBytes) {
            for (int word = 0; word < blockBytes; word += Long.BYTES) {
                UnsafeApi.putLong(destination + block + word, UnsafeApi.getLong(source + block + word));
            }
        }
    }

    /** Implements {@link GraphShard#sumOverLocalTargets} for the {@code count} 24-bit indexes from {@code offset}. */
    long sumIndexedValues(long offset, int count, long valuesAddress, long indexMask) {
        long source = getAddress(offset);
        long end = getAddress(offset + Integer.toUnsignedLong(count) * GraphShard.TARGET_BYTES);
        long blockBytes = (long) SUM_BLOCK_LENGTH * GraphShard.TARGET_BYTES;
        long sum = 0;
        for (; Long.compareUnsigned(source + blockBytes, end) <= 0; source += blockBytes) {
            for (int lane = 0; lane < SUM_BLOCK_LENGTH; lane++) {
                sum += getIndexedValue(source + (long) lane * GraphShard.TARGET_BYTES, valuesAddress, indexMask);
            }
        }
        for (; source != end; source += GraphShard.TARGET_BYTES) {
            sum += getIndexedValue(source, valuesAddress, indexMask);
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
