package io.tickgraph.engine.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.agrona.UnsafeApi;

/** Unchecked access to off-heap integers of {@code 1 << sizeShift} bytes. The caller guarantees the bounds. */
public final class NativeMemory {
    public static final int LONG_SHIFT = 3;
    public static final int CACHE_LINE_BYTES = 64;

    // The offset of the first element in an array object.
    public static final long BYTE_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);
    public static final long INT_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(int[].class);
    public static final long LONG_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    @SuppressWarnings("restricted")
    public static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    private NativeMemory() {}

    /**
     * Returns a view of {@code wordCount} 64-bit words for {@link #getWord}. The JIT compiler vectorizes a loop over a view
     * that the same method creates, but no loop over an address (journal/vectorized-scans.md).
     */
    public static MemorySegment createView(long address, int wordCount) {
        return ADDRESS_SPACE.asSlice(address, (long) wordCount * Long.BYTES);
    }

    public static long getWord(MemorySegment view, int index) {
        return view.getAtIndex(ValueLayout.JAVA_LONG_UNALIGNED, index);
    }

    /** Returns the smallest size shift that holds {@code sizeBytes}, which is in 1..8. */
    static int computeSizeShift(int sizeBytes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(sizeBytes - 1);
    }

    public static long getElement(long[] array, long index) {
        return UnsafeApi.getLong(array, LONG_ARRAY_OFFSET + index * Long.BYTES);
    }

    public static int getElement(int[] array, long index) {
        return UnsafeApi.getInt(array, INT_ARRAY_OFFSET + index * Integer.BYTES);
    }

    public static void setElement(long[] array, long index, long value) {
        UnsafeApi.putLong(array, LONG_ARRAY_OFFSET + index * Long.BYTES, value);
    }

    public static void setElement(int[] array, long index, int value) {
        UnsafeApi.putInt(array, INT_ARRAY_OFFSET + index * Integer.BYTES, value);
    }

    public static long getUnsigned(long address, int sizeShift) {
        if (sizeShift == 0) {
            return Byte.toUnsignedLong(UnsafeApi.getByte(address));
        }
        if (sizeShift == LONG_SHIFT) {
            return UnsafeApi.getLong(address);
        }
        return sizeShift == 2 ? Integer.toUnsignedLong(UnsafeApi.getInt(address)) : UnsafeApi.getChar(address);
    }

    public static void putTruncated(long address, int sizeShift, long value) {
        if (sizeShift == 0) {
            UnsafeApi.putByte(address, (byte) value);
        } else if (sizeShift == LONG_SHIFT) {
            UnsafeApi.putLong(address, value);
        } else if (sizeShift == 2) {
            UnsafeApi.putInt(address, (int) value);
        } else {
            UnsafeApi.putShort(address, (short) value);
        }
    }

    /** Copies {@code count} 64-bit words to {@code output} from index {@code first}. */
    public static void copyWords(long address, long[] output, int first, int count) {
        MemorySegment.copy(ADDRESS_SPACE, ValueLayout.JAVA_LONG_UNALIGNED, address, output, first, count);
    }

    /** Reads {@code count} consecutive integers into {@code output}. */
    public static void getAllUnsigned(long address, int sizeShift, int count, long[] output) {
        if (sizeShift == LONG_SHIFT) {
            copyWords(address, output, 0, count);
            return;
        }
        for (int index = 0; index < count; index++) {
            output[index] = getUnsigned(address + ((long) index << sizeShift), sizeShift);
        }
    }

    /** Writes {@code values[0..count)} as consecutive integers. */
    static void putAllTruncated(long address, int sizeShift, int count, long[] values) {
        if (sizeShift == LONG_SHIFT) {
            MemorySegment.copy(values, 0, ADDRESS_SPACE, ValueLayout.JAVA_LONG_UNALIGNED, address, count);
            return;
        }
        for (int index = 0; index < count; index++) {
            putTruncated(address + ((long) index << sizeShift), sizeShift, values[index]);
        }
    }

    /** Reads one byte per cache line of a range, as a prefetch. The caller must store the returned checksum. */
    public static int prefetchRange(long address, int sizeBytes) {
        int checksum = 0;
        for (int offset = 0; offset < sizeBytes; offset += CACHE_LINE_BYTES) {
            checksum += UnsafeApi.getByte(address + offset);
        }
        return checksum;
    }

    /** Like {@link #prefetchRange}, for the first byte of the elements {@code indexes[0..count)} of an array. */
    static int prefetchElements(long address, long strideBytes, int[] indexes, int count) {
        int checksum = 0;
        for (int position = 0; position < count; position++) {
            checksum += UnsafeApi.getByte(address + indexes[position] * strideBytes);
        }
        return checksum;
    }
}
