package io.tickgraph.engine.memory;

import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * An off-heap array with a checksum for each page of 512 elements: the sum of the page's 64-bit words. It must be
 * written through {@link #set} or {@link #initializeRange}.
 */
public class CheckedArray extends NativeArray implements CheckedState {
    public static final int PAGE_SHIFT = 9;

    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

    private final int length;
    private final long[] checksums;

    /** Non-zero for each page that was accessed since its last verification. Padded to whole 64-bit words. */
    private final byte[] accessFlags;

    private boolean tracksAccesses;

    public CheckedArray(int length, int elementBytes, NativeArena arena) {
        super(length, elementBytes, arena);
        this.length = length;
        checksums = new long[Math.ceilDiv(length, PAGE_SIZE)];
        accessFlags = new byte[Math.ceilDiv(checksums.length, Long.BYTES) * Long.BYTES];
    }

    /**
     * Limits {@link #isIntact} to the pages that were written or marked. The caller must then mark every element that
     * it reads.
     */
    public final void enableAccessTracking() {
        tracksAccesses = true;
    }

    public final void markAccessed(int index) {
        UnsafeApi.putByte(accessFlags, NativeMemory.BYTE_ARRAY_OFFSET + (index >>> PAGE_SHIFT), (byte) 1);
    }

    /** Marks the elements {@code start..end-1}. */
    public final void markAccessed(int start, int end) {
        Arrays.fill(accessFlags, start >>> PAGE_SHIFT, Math.ceilDiv(end, PAGE_SIZE), (byte) 1);
    }

    public final long getAndMark(int index) {
        markAccessed(index);
        return get(index);
    }

    /** Stores the zero-extended {@code value}, and returns the previous one. */
    public final long set(int index, long value) {
        long oldValue = getAndMark(index);
        checksums[index >>> PAGE_SHIFT] += computeTerm(index, value - oldValue);
        put(index, value);
        return oldValue;
    }

    /** Stores {@code values[0..count)} from {@code firstIndex}, in elements that have never been written. */
    public final void initializeRange(int firstIndex, long[] values, int count) {
        ensureAllocated();
        for (int offset = 0; offset < count; ) {
            int page = (firstIndex + offset) >>> PAGE_SHIFT;
            long sum = 0;
            for (int end = Math.min(count, ((page + 1) << PAGE_SHIFT) - firstIndex); offset < end; offset++) {
                sum += computeTerm(firstIndex + offset, values[offset]);
                put(firstIndex + offset, values[offset]);
            }
            checksums[page] += sum;
        }
    }

    /** Returns what {@link #sumTerms} gives for all elements if none is corrupt. */
    public final long sumChecksums() {
        return Arrays.stream(checksums).sum();
    }

    /** Returns the checksum of {@code values[0..count)} as the elements from {@code firstIndex}. */
    public final long sumTerms(int firstIndex, long[] values, int count) {
        long sum = 0;
        for (int offset = 0; offset < count; offset++) {
            sum += computeTerm(firstIndex + offset, values[offset]);
        }
        return sum;
    }

    @Override
    public final boolean isIntact() {
        if (!tracksAccesses) {
            markAccessed(0, length);
        }
        for (int firstPage = 0; firstPage < accessFlags.length; firstPage += Long.BYTES) {
            for (long flags = (long) ByteWriter.LONG_VIEW.get(accessFlags, firstPage); flags != 0; flags &= flags - 1) {
                int page = firstPage + Long.numberOfTrailingZeros(flags) / Byte.SIZE;
                if (page >= checksums.length || sumPage(page) != checksums[page]) {
                    return false;
                }
                accessFlags[page] = 0;
            }
        }
        return true;
    }

    @Override
    public final void flipBit(long bitIndex) {
        if (length > 0) {
            int elementBits = Byte.SIZE << getSizeShift();
            int index = (int) (bitIndex / elementBits % length);
            ensureAllocated();
            put(index, get(index) ^ (1L << (bitIndex % elementBits)));
        }
    }

    private long sumPage(int page) {
        int first = page << PAGE_SHIFT;
        int paddedCount = IndexSet.countWords(Math.min(PAGE_SIZE, length - first)) * Long.SIZE;
        return NativeMemory.sumWords(
                getAddress(first), isAllocated() ? (paddedCount << getSizeShift()) / Long.BYTES : 1);
    }

    /** Shifts {@code value} to the position of element {@code index} in its 64-bit word. */
    private long computeTerm(int index, long value) {
        return value << (index << (getSizeShift() + NativeMemory.LONG_SHIFT));
    }
}
