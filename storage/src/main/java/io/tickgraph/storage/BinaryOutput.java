package io.tickgraph.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Collects a little-endian encoding as segments. Large byte arrays become segments without being copied. */
final class BinaryOutput {
    private static final int MIN_SHARED_BYTES = 512;
    private static final int MAX_GROWTH_BYTES = 16 * 1024;

    private final List<ByteBuffer> segments = new ArrayList<>();
    private ByteBuffer buffer = allocateBuffer(128);
    private int segmentOffset;

    /** Writes {@code value} as an unsigned LEB128 integer. */
    void writeUnsigned(long value) {
        reserveBytes(10);
        long remainingBits = value;
        while ((remainingBits & ~0x7FL) != 0) {
            buffer.put((byte) (remainingBits | 0x80));
            remainingBits >>>= 7;
        }
        buffer.put((byte) remainingBits);
    }

    /** Writes {@code value} in zigzag form, so that small negative values are short too. */
    void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    void writeBoolean(boolean value) {
        writeUnsigned(value ? 1 : 0);
    }

    void writeFixedInt(int value) {
        reserveBytes(Integer.BYTES);
        buffer.putInt(value);
    }

    void writeFixedLong(long value) {
        reserveBytes(Long.BYTES);
        buffer.putLong(value);
    }

    void writeBytes(byte[] values) {
        writeUnsigned(values.length);
        if (values.length >= MIN_SHARED_BYTES) {
            closeSegment();
            segments.add(ByteBuffer.wrap(values));
        } else {
            reserveBytes(values.length);
            buffer.put(values);
        }
    }

    void writeInts(int[] values) {
        reserveArray(values.length, Integer.BYTES).asIntBuffer().put(values);
    }

    void writeLongs(long[] values) {
        reserveArray(values.length, Long.BYTES).asLongBuffer().put(values);
    }

    List<ByteBuffer> finishSegments() {
        closeSegment();
        return segments;
    }

    byte[] finishArray() {
        int sizeBytes = 0;
        for (ByteBuffer segment : finishSegments()) {
            sizeBytes = Math.addExact(sizeBytes, segment.remaining());
        }
        byte[] result = new byte[sizeBytes];
        segments.forEach(ByteBuffer.wrap(result)::put);
        return result;
    }

    private ByteBuffer reserveArray(int elementCount, int elementBytes) {
        writeUnsigned(elementCount);
        int sizeBytes = Math.multiplyExact(elementCount, elementBytes);
        reserveBytes(sizeBytes);
        int offset = buffer.position();
        buffer.position(offset + sizeBytes);
        return buffer.slice(offset, sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private void reserveBytes(int sizeBytes) {
        if (buffer.remaining() < sizeBytes) {
            closeSegment();
            buffer = allocateBuffer(Math.max(sizeBytes, 2 * Math.min(buffer.capacity(), MAX_GROWTH_BYTES)));
            segmentOffset = 0;
        }
    }

    private void closeSegment() {
        if (buffer.position() > segmentOffset) {
            segments.add(buffer.slice(segmentOffset, buffer.position() - segmentOffset));
            segmentOffset = buffer.position();
        }
    }

    private static ByteBuffer allocateBuffer(int sizeBytes) {
        return ByteBuffer.allocate(sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
