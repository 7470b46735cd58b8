package io.tickgraph.reference;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/** One zero-initialized, off-heap value of 1, 2, 4 or 8 bytes per vertex. */
final class BitsColumn {
    private final MemorySegment values;
    private final int sizeBytes;

    BitsColumn(Arena arena, int vertexCount, int sizeBytes) {
        values = arena.allocate((long) vertexCount * sizeBytes, Long.BYTES);
        this.sizeBytes = sizeBytes;
    }

    /** Returns the value, zero-extended. */
    long getBits(int vertex) {
        return switch (sizeBytes) {
            case Byte.BYTES -> Byte.toUnsignedLong(values.getAtIndex(ValueLayout.JAVA_BYTE, vertex));
            case Short.BYTES -> Short.toUnsignedLong(values.getAtIndex(ValueLayout.JAVA_SHORT, vertex));
            case Integer.BYTES -> Integer.toUnsignedLong(getInt(vertex));
            default -> values.getAtIndex(ValueLayout.JAVA_LONG, vertex);
        };
    }

    /** Returns a value of a 4-byte column. */
    int getInt(int vertex) {
        return values.getAtIndex(ValueLayout.JAVA_INT_UNALIGNED, vertex);
    }

    /** Stores the low bytes of {@code bits}. */
    void setBits(int vertex, long bits) {
        switch (sizeBytes) {
            case Byte.BYTES -> values.setAtIndex(ValueLayout.JAVA_BYTE, vertex, (byte) bits);
            case Short.BYTES -> values.setAtIndex(ValueLayout.JAVA_SHORT, vertex, (short) bits);
            case Integer.BYTES -> values.setAtIndex(ValueLayout.JAVA_INT, vertex, (int) bits);
            default -> values.setAtIndex(ValueLayout.JAVA_LONG, vertex, bits);
        }
    }
}
