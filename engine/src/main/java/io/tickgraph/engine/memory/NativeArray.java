package io.tickgraph.engine.memory;

import java.lang.foreign.Arena;
import org.agrona.UnsafeApi;

/**
 * An off-heap array of unsigned integers of 1, 2, 4 or 8 bytes, initially zero. It takes no memory until
 * {@link #allocate}, which must precede any write. Indexes are not checked. The length is rounded up to a multiple of 64.
 */
public class NativeArray {
    private static final int CACHE_LINE_BYTES = 64;

    /** What every unallocated array reads: 64 zero elements of the largest size. */
    private static final long ZERO_ADDRESS = Arena.global()
            .allocate((long) Long.SIZE * Long.BYTES, CACHE_LINE_BYTES)
            .address();

    private final NativeArena arena;
    private final int sizeShift;
    private final long valueMask;
    private final long sizeBytes;
    private long address = ZERO_ADDRESS;

    /** 0 until the array is allocated. */
    private long strideBytes;

    /** Creates an array whose elements hold at least {@code elementBytes}, which is in 1..8. */
    public NativeArray(int length, int elementBytes, NativeArena arena) {
        this.arena = arena;
        sizeShift = NativeMemory.computeSizeShift(elementBytes);
        valueMask = -1L >>> (Long.SIZE - (Byte.SIZE << sizeShift));
        sizeBytes = ((long) IndexSet.countWords(length) * Long.SIZE) << sizeShift;
    }

    public final boolean isAllocated() {
        return strideBytes != 0;
    }

    /** Allocates the array unless it already is. */
    public final void allocate() {
        if (!isAllocated()) {
            // The padding covers the alignment and the 8-byte load of the last element.
            address =
                    (arena.allocateZeroed(sizeBytes + 2 * CACHE_LINE_BYTES) + CACHE_LINE_BYTES - 1) & -CACHE_LINE_BYTES;
            strideBytes = 1L << sizeShift;
        }
    }

    /** Returns an element, zero-extended. It has no branch, because it is inlined at every field access of a model. */
    public final long get(int index) {
        return UnsafeApi.getLong(getAddress(index)) & valueMask;
    }

    public final void getAll(int firstIndex, int count, long[] output) {
        for (int offset = 0; offset < count; offset++) {
            output[offset] = get(firstIndex + offset);
        }
    }

    /** Stores the low bytes of {@code value}. */
    public final void put(int index, long value) {
        NativeMemory.putTruncated(getAddress(index), sizeShift, value);
    }

    public final void clear() {
        if (isAllocated()) {
            UnsafeApi.setMemory(address, sizeBytes, (byte) 0);
        }
    }

    public final long getAddress(int index) {
        return address + index * strideBytes;
    }

    public final int getSizeShift() {
        return sizeShift;
    }
}
