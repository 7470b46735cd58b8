package io.tickgraph.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/** Collects a little-endian encoding as segments. Large byte arrays become segments without being copied. */
final class BinaryOutput {
    private static final int MIN_SHARED_BYTES = 1024;
    private static final int MAX_GROWTH_BYTES = 16 * 1024;
    private static final int MAX_VARINT_BYTES = 10;

    private final List<ByteBuffer> segments = new ArrayList<>();
    private byte[] buffer;
    private int position;
    private int segmentOffset;

    BinaryOutput() {
        this(128);
    }

    BinaryOutput(int expectedBytes) {
        buffer = new byte[Math.min(expectedBytes, MAX_GROWTH_BYTES) + MAX_VARINT_BYTES];
    }

    /** Writes {@code value} as an unsigned LEB128 integer. */
    void writeUnsigned(long value) {
        reserveBytes(MAX_VARINT_BYTES);
        long remainingBits = value;
        while ((remainingBits & ~0x7FL) != 0) {
            buffer[position++] = (byte) (remainingBits | 0x80);
            remainingBits >>>= 7;
        }
        buffer[position++] = (byte) remainingBits;
    }

    /** Writes {@code value} in zigzag form, so that small negative values are short too. */
    void writeSigned(long value) {
        writeUnsigned((value << 1) ^ (value >> 63));
    }

    void writeBoolean(boolean value) {
        writeUnsigned(value ? 1 : 0);
    }

    void writeFixedInt(int value) {
        reserveRange(Integer.BYTES).putInt(value);
    }

    void writeFixedLong(long value) {
        reserveRange(Long.BYTES).putLong(value);
    }

    void writeBytes(byte[] values) {
        writeUnsigned(values.length);
        writeRange(values, 0, values.length);
    }

    void writeRange(byte[] source, int offset, int sizeBytes) {
        if (sizeBytes >= MIN_SHARED_BYTES) {
            closeSegment();
            segments.add(ByteBuffer.wrap(source).slice(offset, sizeBytes));
        } else {
            reserveBytes(sizeBytes);
            System.arraycopy(source, offset, buffer, position, sizeBytes);
            position += sizeBytes;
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
        return concatenateSegments(finishSegments());
    }

    static int countBytes(List<ByteBuffer> segments) {
        int sizeBytes = 0;
        for (ByteBuffer segment : segments) {
            sizeBytes = Math.addExact(sizeBytes, segment.remaining());
        }
        return sizeBytes;
    }

    static byte[] concatenateSegments(List<ByteBuffer> segments) {
        ByteBuffer result = ByteBuffer.allocate(countBytes(segments));
        segments.forEach(segment -> result.put(segment.duplicate()));
        return result.array();
    }

    private ByteBuffer reserveArray(int elementCount, int elementBytes) {
        writeUnsigned(elementCount);
        return reserveRange(Math.multiplyExact(elementCount, elementBytes));
    }

    private ByteBuffer reserveRange(int sizeBytes) {
        reserveBytes(sizeBytes);
        position += sizeBytes;
        return ByteBuffer.wrap(buffer, position - sizeBytes, sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private void reserveBytes(int sizeBytes) {
        if (buffer.length - position < sizeBytes) {
            closeSegment();
            buffer = new byte[Math.max(sizeBytes, 2 * Math.min(buffer.length, MAX_GROWTH_BYTES))];
            position = 0;
            segmentOffset = 0;
        }
    }

    private void closeSegment() {
        if (position > segmentOffset) {
            segments.add(ByteBuffer.wrap(buffer).slice(segmentOffset, position - segmentOffset));
            segmentOffset = position;
        }
    }
}
