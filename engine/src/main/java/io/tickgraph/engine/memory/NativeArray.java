package io.tickgraph.engine.memory;

import java.lang.foreign.Arena;
import java.util.Arrays;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * An off-heap array of unsigned integers of 1, 2, 4 or 8 bytes, initially zero. It takes no memory until
 * {@link #ensureAllocated}, which must precede any write. Indexes are not checked. The length is rounded up to a multiple of
 * 64.
 */
public class NativeArray {

    /** What every unallocated array reads: 64 zero elements of the largest size. */
    private static final long ZERO_ADDRESS = Arena.global()
            .allocate((long) Long.SIZE * Long.BYTES, NativeMemory.CACHE_LINE_BYTES)
            .address();

    private final NativeArena arena;
    private final long paddedLength;
    private int sizeShift;
    private long blockAddress;
    private long address = ZERO_ADDRESS;

    // Both are 0 until the array is allocated.
    private long strideBytes;
    private long valueMask;

    /** Creates an array whose elements hold at least {@code elementBytes}, which is in 1..8. */
    public NativeArray(int length, int elementBytes, NativeArena arena) {
        this.arena = arena;
        sizeShift = NativeMemory.computeSizeShift(elementBytes);
        paddedLength = (long) IndexSet.countWords(length) * Long.SIZE;
    }

    public final boolean isAllocated() {
        return strideBytes != 0;
    }

    /** Allocates the array unless it already is. */
    public final void ensureAllocated() {
        if (!isAllocated()) {
            allocateElements(sizeShift);
        }
    }

    /** Returns the largest value that an element holds, which is 0 until the array is allocated. */
    public final long getValueMask() {
        return valueMask;
    }

    /** Moves the array to zeroed elements of another size. {@code copier} runs before the old ones are freed. */
    final void reallocateElements(int newSizeShift, Runnable copier) {
        long previousBlock = blockAddress;
        allocateElements(newSizeShift);
        if (previousBlock != 0) {
            copier.run();
            arena.freeMemory(previousBlock);
        }
    }

    private void allocateElements(int newSizeShift) {
        // The padding covers the alignment and the 8-byte load of the last element.
        blockAddress = arena.allocateZeroed((paddedLength << newSizeShift) + 2 * NativeMemory.CACHE_LINE_BYTES);
        address = (blockAddress + NativeMemory.CACHE_LINE_BYTES - 1) & -NativeMemory.CACHE_LINE_BYTES;
        sizeShift = newSizeShift;
        strideBytes = 1L << sizeShift;
        valueMask = -1L >>> (Long.SIZE - (Byte.SIZE << sizeShift));
    }

    /** Returns an element, zero-extended. It has no branch, because it is inlined at every field access of a model. */
    public final long get(int index) {
        return UnsafeApi.getLong(getAddress(index)) & valueMask;
    }

    public final void getAll(int firstIndex, int count, long[] output) {
        if (!isAllocated()) {
            Arrays.fill(output, 0, count, 0);
            return;
        }
        NativeMemory.getAllUnsigned(getAddress(firstIndex), sizeShift, count, output);
    }

    /** Reads the elements at {@code indexes[0..count)} in a minimal loop, as a prefetch, and returns a checksum. */
    public final int prefetchElements(int[] indexes, int count) {
        return NativeMemory.prefetchElements(address, strideBytes, indexes, count);
    }

    /** Stores the low bytes of {@code value}. */
    public final void put(int index, long value) {
        NativeMemory.putTruncated(getAddress(index), sizeShift, value);
    }

    /** Sets the elements at {@code indexes} to zero, or all elements if it is null. */
    public final void clear(@Nullable IndexList indexes) {
        if (!isAllocated()) {
            return;
        }
        if (indexes == null) {
            UnsafeApi.setMemory(address, paddedLength << sizeShift, (byte) 0);
            return;
        }
        for (int position = 0; position < indexes.getSize(); position++) {
            put(indexes.getValues()[position], 0);
        }
    }

    public final long getAddress(int index) {
        return address + index * strideBytes;
    }

    public final int getSizeShift() {
        return sizeShift;
    }
}
