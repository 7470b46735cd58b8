package io.tickgraph.engine.memory;

import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.graph.Prefetcher;
import java.util.Arrays;
import org.agrona.UnsafeApi;

/**
 * An off-heap array with a {@linkplain Checksums checksum} for each page of 512 elements. It must be
 * written through {@link #set} or {@link #initializeRange}.
 */
public class CheckedArray extends NativeArray implements CheckedState {
    public static final int PAGE_SHIFT = 9;

    private static final int PAGE_SIZE = 1 << PAGE_SHIFT;

    /** A scattered cache line costs about as much as one and a half consecutive ones. */
    private static final int MAX_STREAMED_BYTES_PER_ELEMENT = 3 * NativeMemory.CACHE_LINE_BYTES / 2;

    /** Fewer elements cover too little of a page. */
    private static final int MIN_DENSE_COUNT = 32;

    private final int length;
    private final long[] checksums;

    /** Non-zero for each page that was accessed since its last verification. Padded to whole 64-bit words. */
    private final byte[] accessFlags;

    /** What bulk writes have added to the sum of the accessed pages' checksums. {@link #isIntact} distributes it. */
    private long pendingDifference;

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
        // Adding to the aligned word needs no branch on the element size.
        long address = getAddress(index);
        long shift = address << NativeMemory.LONG_SHIFT;
        long word = UnsafeApi.getLong(address & -Long.BYTES);
        long oldValue = (word >>> shift) & getValueMask();
        long difference = (value - oldValue) << shift;
        UnsafeApi.putLong(address & -Long.BYTES, word + difference);
        checksums[index >>> PAGE_SHIFT] += Checksums.weighChange(getWordIndex(index), word, word + difference);
        markAccessed(index);
        return oldValue;
    }

    /** Reads and marks the elements at {@code count} ascending {@code indexes}. */
    public final void gatherElements(int[] indexes, long[] values, int count) {
        if (!isAllocated() || count == 0) {
            Arrays.fill(values, 0, count, 0);
            return;
        }
        long address = getAddress(0);
        int sizeShift = getSizeShift();
        long valueMask = getValueMask();
        if (indexes[count - 1] - indexes[0] == count - 1) {
            getAll(indexes[0], count, values);
            markAccessed(indexes[0], indexes[0] + count);
            return;
        }
        if (isDense(indexes, count)) {
            Prefetcher.getCurrent()
                    .touchRange(getAddress(indexes[0]) & -Long.BYTES, (int) getSpanBytes(indexes, count));
        } else {
            Prefetcher.getCurrent().touchElements(address, 1L << sizeShift, indexes, 0, count);
        }
        for (int position = 0; position < count; position++) {
            values[position] = UnsafeApi.getLong(address + ((long) indexes[position] << sizeShift)) & valueMask;
        }
        markElements(indexes, count);
    }

    /**
     * Moves those of {@code count} {@code indexes}, in any order, whose element has the flag 1 to the front, and returns their
     * number. The length of {@code flags} must be a power of two.
     */
    public final int retainFlagged(int[] indexes, int count, int[] flags) {
        prepareScatteredReads(indexes, count);
        long address = getAddress(0);
        long strideBytes = getAddress(1) - address;
        long mask = getValueMask() & (flags.length - 1);
        long retainedCount = 0;
        for (int position = 0; position < count; position++) {
            int index = indexes[position];
            NativeMemory.setElement(indexes, retainedCount, index);
            retainedCount += NativeMemory.getElement(flags, UnsafeApi.getLong(address + index * strideBytes) & mask);
        }
        return (int) retainedCount;
    }

    /** Checks, marks and prefetches the elements at {@code count} {@code indexes} in any order, for calls of {@link #get}. */
    public final void prepareScatteredReads(int[] indexes, int count) {
        int signs = 0;
        for (int position = 0; position < count; position++) {
            signs |= indexes[position] | (length - 1 - indexes[position]);
        }
        if (signs < 0) {
            throw new IndexOutOfBoundsException("An index is outside 0.." + (length - 1));
        }
        if (prefetchIfDense(count)) {
            markAccessed(0, length);
            return;
        }
        for (int position = 0; position < count; position++) {
            markAccessed(indexes[position]);
        }
    }

    /** Prefetches the whole array if that costs less than the cache misses of {@code readCount} reads, and returns whether it has. */
    public final boolean prefetchIfDense(int readCount) {
        long sizeBytes = (long) length << getSizeShift();
        boolean isDense = isAllocated() && sizeBytes < (long) readCount * MAX_STREAMED_BYTES_PER_ELEMENT;
        if (isDense) {
            Prefetcher.getCurrent().touchRange(getAddress(0), (int) sizeBytes);
        }
        return isDense;
    }

    /**
     * Stores {@code newValues} at {@code count} ascending {@code indexes} of the allocated array, and the previous
     * values in {@code oldValues}. The new values must fit the elements, and {@code count} must be positive.
     */
    public final void exchangeElements(int[] indexes, long[] oldValues, long[] newValues, int count) {
        long address = getAddress(0);
        // A constant size shift gives each loop a single load and store of that size.
        switch (getSizeShift()) {
            case 0 -> exchangeBytes(address, indexes, oldValues, newValues, count);
            case 1 -> exchangeChars(address, indexes, oldValues, newValues, count);
            case 2 -> exchangeInts(address, checksums, indexes, oldValues, newValues, count);
            default -> exchangeLongs(indexes, oldValues, newValues, count);
        }
        if (getSizeShift() < 2) {
            pendingDifference += weighChanges(getSizeShift(), indexes, oldValues, newValues, count);
        }
        markElements(indexes, count);
    }

    private static void exchangeBytes(long address, int[] indexes, long[] oldValues, long[] newValues, int count) {
        for (int position = 0; position < count; position++) {
            long element = address + indexes[position];
            oldValues[position] = Byte.toUnsignedLong(UnsafeApi.getByte(element));
            UnsafeApi.putByte(element, (byte) newValues[position]);
        }
    }

    private static void exchangeChars(long address, int[] indexes, long[] oldValues, long[] newValues, int count) {
        for (int position = 0; position < count; position++) {
            long element = address + (long) indexes[position] * Character.BYTES;
            oldValues[position] = UnsafeApi.getChar(element);
            UnsafeApi.putChar(element, (char) newValues[position]);
        }
    }

    /** The JIT compiler vectorizes this sum, but no addition to the checksum of each element's page. */
    private static long weighChanges(int sizeShift, int[] indexes, long[] oldValues, long[] newValues, int count) {
        int vectorCount = VectorApi.countVectorized(count);
        long sum = vectorCount == 0
                ? 0
                : ChecksumsSimd.weighChanges(sizeShift, indexes, oldValues, newValues, vectorCount);
        for (int position = vectorCount; position < count; position++) {
            sum += Checksums.weighPart(
                    (long) indexes[position] << sizeShift, newValues[position] - oldValues[position]);
        }
        return sum;
    }

    private static void exchangeInts(
            long address, long[] pageChecksums, int[] indexes, long[] oldValues, long[] newValues, int count) {
        for (int position = 0; position < count; position++) {
            int index = indexes[position];
            long element = address + (long) index * Integer.BYTES;
            long oldValue = Integer.toUnsignedLong(UnsafeApi.getInt(element));
            pageChecksums[index >>> PAGE_SHIFT] +=
                    Checksums.weighPart((long) index * Integer.BYTES, newValues[position] - oldValue);
            UnsafeApi.putInt(element, (int) newValues[position]);
            oldValues[position] = oldValue;
        }
    }

    /** Keeps a page's difference in a register, since additions to one checksum in memory wait for each other. */
    private void exchangeLongs(int[] indexes, long[] oldValues, long[] newValues, int count) {
        if (indexes[count - 1] - indexes[0] == count - 1) {
            exchangeLongRange(indexes[0], oldValues, newValues, count);
            return;
        }
        long address = getAddress(0);
        int page = indexes[0] >>> PAGE_SHIFT;
        long difference = 0;
        for (int position = 0; position < count; position++) {
            int index = indexes[position];
            if (index >>> PAGE_SHIFT != page) {
                checksums[page] += difference;
                page = index >>> PAGE_SHIFT;
                difference = 0;
            }
            long element = address + (long) index * Long.BYTES;
            long oldValue = UnsafeApi.getLong(element);
            difference += Checksums.weighChange(index, oldValue, newValues[position]);
            UnsafeApi.putLong(element, newValues[position]);
            oldValues[position] = oldValue;
        }
        checksums[page] += difference;
    }

    private void exchangeLongRange(int firstIndex, long[] oldValues, long[] newValues, int count) {
        getAll(firstIndex, count, oldValues);
        NativeMemory.putAllTruncated(getAddress(firstIndex), NativeMemory.LONG_SHIFT, count, newValues);
        for (int start = 0, end; start < count; start = end) {
            end = Math.min(count, start + PAGE_SIZE - (firstIndex + start) % PAGE_SIZE);
            checksums[(firstIndex + start) >>> PAGE_SHIFT] += Checksums.weighWords(firstIndex, newValues, start, end)
                    - Checksums.weighWords(firstIndex, oldValues, start, end);
        }
    }

    /**
     * Verifies the pages of {@code count} ascending {@code indexes} if those are dense, so that the pages are still in
     * the cache and {@link #isIntact} need not load them again. The caller must mark what it reads afterwards.
     */
    public final void verifyCachedPages(int[] indexes, int count) {
        if (isDense(indexes, count)) {
            for (int page = indexes[0] >>> PAGE_SHIFT; page <= indexes[count - 1] >>> PAGE_SHIFT; page++) {
                accessFlags[page] = (byte) (sumPage(page) == checksums[page] ? 0 : 1);
            }
        }
    }

    /**
     * Scans the accessed pages of the elements {@code start..end-1} now, so that {@link #isIntact} reports their errors without
     * loading them again. The caller must mark what it reads afterwards.
     */
    public final void scanAccessedPages(int start, int end) {
        for (int page = start >>> PAGE_SHIFT, endPage = Math.ceilDiv(end, PAGE_SIZE); page < endPage; page++) {
            if (accessFlags[page] != 0) {
                settlePage(page);
            }
        }
    }

    private boolean isDense(int[] indexes, int count) {
        return count >= MIN_DENSE_COUNT && getSpanBytes(indexes, count) < (long) count * MAX_STREAMED_BYTES_PER_ELEMENT;
    }

    private long getSpanBytes(int[] indexes, int count) {
        return (long) (indexes[count - 1] - indexes[0]) << getSizeShift();
    }

    private void markElements(int[] indexes, int count) {
        if ((indexes[count - 1] - indexes[0]) >>> PAGE_SHIFT <= count / 2) {
            markAccessed(indexes[0], indexes[count - 1] + 1);
            return;
        }
        for (int position = 0; position < count; position++) {
            markAccessed(indexes[position]);
        }
    }

    /**
     * Stores {@code values[0..count)} in allocated elements that have never been written. {@code firstIndex} is the
     * start of a page.
     */
    public final void initializeRange(int firstIndex, long[] values, int count) {
        NativeMemory.putAllTruncated(getAddress(firstIndex), getSizeShift(), count, values);
        for (int start = 0; start < count; start += PAGE_SIZE) {
            checksums[(firstIndex + start) >>> PAGE_SHIFT] +=
                    sumTerms(getSizeShift(), firstIndex, values, start, Math.min(count, start + PAGE_SIZE));
        }
    }

    /** Like {@link #initializeRange} for any elements. A corrupt page remains detectably corrupt. */
    protected final void replaceRange(int firstIndex, long[] values, int count) {
        int firstPage = firstIndex >>> PAGE_SHIFT;
        int endPage = Math.ceilDiv(firstIndex + count, PAGE_SIZE);
        for (int page = firstPage; page < endPage; page++) {
            checksums[page] -= sumPage(page);
        }
        NativeMemory.putAllTruncated(getAddress(firstIndex), getSizeShift(), count, values);
        for (int page = firstPage; page < endPage; page++) {
            checksums[page] += sumPage(page);
        }
    }

    /** Moves the values to elements of at least {@code elementBytes}. A corrupt page remains detectably corrupt. */
    public final void widenElements(int elementBytes) {
        long oldAddress = getAddress(0);
        int oldShift = getSizeShift();
        reallocateElements(NativeMemory.computeSizeShift(elementBytes), () -> {
            long[] values = new long[PAGE_SIZE];
            for (int first = 0; first < length; first += PAGE_SIZE) {
                int count = countPaddedElements(first);
                NativeMemory.getAllUnsigned(oldAddress + ((long) first << oldShift), oldShift, count, values);
                checksums[first >>> PAGE_SHIFT] -= sumTerms(oldShift, first, values, 0, count);
                initializeRange(first, values, count);
            }
        });
    }

    /** Returns what {@link #sumTerms} gives for all elements if none is corrupt. */
    public final long sumChecksums() {
        return Arrays.stream(checksums).sum() + pendingDifference;
    }

    /** Returns the checksum of {@code values[start..end)} as elements of {@code 1 << sizeShift} bytes, with {@code values[0]} at {@code firstIndex}. */
    public static long sumTerms(int sizeShift, int firstIndex, long[] values, int start, int end) {
        if (sizeShift == NativeMemory.LONG_SHIFT) {
            return Checksums.weighWords(firstIndex, values, start, end);
        }
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += Checksums.weighPart(((long) firstIndex + index) << sizeShift, values[index]);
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
                if (page >= checksums.length) {
                    return false;
                }
                settlePage(page);
            }
        }
        return pendingDifference == 0;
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

    /** Moves any error of {@code page} to {@link #pendingDifference}. */
    private void settlePage(int page) {
        long checksum = sumPage(page);
        pendingDifference -= checksum - checksums[page];
        checksums[page] = checksum;
        accessFlags[page] = 0;
    }

    private long sumPage(int page) {
        int first = page << PAGE_SHIFT;
        int wordCount = (countPaddedElements(first) << getSizeShift()) / Long.BYTES;
        return isAllocated() ? Checksums.weighMemory(getWordIndex(first), getAddress(first), wordCount) : 0;
    }

    /** Returns the index of the 64-bit word that contains an element. */
    private long getWordIndex(int index) {
        return ((long) index << getSizeShift()) >>> NativeMemory.LONG_SHIFT;
    }

    /** Returns the number of stored elements in the page that starts at {@code first}. */
    private int countPaddedElements(int first) {
        return IndexSet.countWords(Math.min(PAGE_SIZE, length - first)) * Long.SIZE;
    }
}
