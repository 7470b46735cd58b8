package io.tickgraph.storage;

import java.nio.ByteBuffer;

/** Unsigned LEB128 integers. */
public final class Varints {
    private Varints() {}

    public static int getSizeBytes(int value) {
        return (Integer.SIZE - Integer.numberOfLeadingZeros(value | 1) + 6) / 7;
    }

    public static void writeInt(ByteBuffer target, int value) {
        int remaining = value;
        while ((remaining & ~0x7F) != 0) {
            target.put((byte) (remaining | 0x80));
            remaining >>>= 7;
        }
        target.put((byte) remaining);
    }

    public static int readInt(ByteBuffer source) {
        int value = 0;
        for (int shift = 0; ; shift += 7) {
            byte next = source.get();
            value |= (next & 0x7F) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
