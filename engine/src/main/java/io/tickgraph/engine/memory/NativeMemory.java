package io.tickgraph.engine.memory;

import java.util.Objects;
import org.agrona.UnsafeApi;

/** Unchecked access to off-heap integers of {@code 1 << sizeShift} bytes. The caller guarantees the bounds. */
public final class NativeMemory {
    public static final int LONG_SHIFT = 3;

    private static final long BYTE_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(byte[].class);

    private NativeMemory() {}

    /** Returns the smallest size shift that holds {@code sizeBytes}, which is in 1..8. */
    public static int computeSizeShift(int sizeBytes) {
        return Integer.SIZE - Integer.numberOfLeadingZeros(sizeBytes - 1);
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

    public static void copyToArray(long address, byte[] array, int offset, int sizeBytes) {
        Objects.checkFromIndexSize(offset, sizeBytes, array.length);
        UnsafeApi.copyMemory(null, address, array, BYTE_ARRAY_OFFSET + offset, sizeBytes);
    }

    public static void copyFromArray(byte[] array, int offset, long address, int sizeBytes) {
        Objects.checkFromIndexSize(offset, sizeBytes, array.length);
        UnsafeApi.copyMemory(array, BYTE_ARRAY_OFFSET + offset, null, address, sizeBytes);
    }
}
