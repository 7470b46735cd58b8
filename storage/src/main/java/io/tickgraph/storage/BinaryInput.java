package io.tickgraph.storage;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads what {@link BinaryOutput} wrote. Each length is checked against the remaining input before allocation. */
final class BinaryInput {
    private static final int MAX_RECORD_DEPTH = 64;

    private final ByteBuffer[] segments;
    private int segmentIndex;
    private long remainingBytes;
    private int recordDepth;

    BinaryInput(ByteBuffer[] segments) {
        this.segments = segments;
        for (ByteBuffer segment : segments) {
            remainingBytes += segment.remaining();
        }
    }

    long getRemainingBytes() {
        return remainingBytes;
    }

    void enterRecord() {
        if (++recordDepth > MAX_RECORD_DEPTH) {
            throw new MalformedDataException("Records are nested deeper than " + MAX_RECORD_DEPTH + " levels");
        }
    }

    void exitRecord() {
        recordDepth--;
    }

    long readUnsigned() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            int next = readByte();
            if (shift == 63 && next > 1) {
                throw new MalformedDataException("A variable-length integer exceeds 64 bits");
            }
            value |= (next & 0x7FL) << shift;
            if (next < 0x80) {
                return value;
            }
        }
    }

    long readSigned(long minimum, long maximum) {
        long zigzag = readUnsigned();
        return checkRange((zigzag >>> 1) ^ -(zigzag & 1), minimum, maximum);
    }

    boolean readBoolean() {
        return checkRange(readByte(), 0, 1) == 1;
    }

    int readFixedInt() {
        return readByte() | (readByte() << 8) | (readByte() << 16) | (readByte() << 24);
    }

    long readFixedLong() {
        return Integer.toUnsignedLong(readFixedInt()) | ((long) readFixedInt() << 32);
    }

    /** Reads the count of the following elements, each of which occupies at least {@code elementBytes}. */
    int readCount(int elementBytes) {
        long count = readUnsigned();
        return (int) checkRange(count, 0, Math.min(remainingBytes, Integer.MAX_VALUE - 8) / elementBytes);
    }

    byte[] readBytes() {
        return copyBytes(readCount(1));
    }

    int[] readInts() {
        int[] values = new int[readCount(Integer.BYTES)];
        readContiguous(values.length * Integer.BYTES).asIntBuffer().get(values);
        return values;
    }

    long[] readLongs() {
        long[] values = new long[readCount(Long.BYTES)];
        readContiguous(values.length * Long.BYTES).asLongBuffer().get(values);
        return values;
    }

    private ByteBuffer readContiguous(int sizeBytes) {
        ByteBuffer segment = segments[segmentIndex];
        if (segment.remaining() < sizeBytes) {
            return ByteBuffer.wrap(copyBytes(sizeBytes)).order(ByteOrder.LITTLE_ENDIAN);
        }
        int offset = segment.position();
        segment.position(offset + sizeBytes);
        remainingBytes -= sizeBytes;
        return segment.slice(offset, sizeBytes).order(ByteOrder.LITTLE_ENDIAN);
    }

    private byte[] copyBytes(int sizeBytes) {
        byte[] result = new byte[sizeBytes];
        int offset = 0;
        while (offset < sizeBytes) {
            ByteBuffer segment = findNonEmptySegment();
            int length = Math.min(segment.remaining(), sizeBytes - offset);
            segment.get(result, offset, length);
            offset += length;
        }
        remainingBytes -= sizeBytes;
        return result;
    }

    private int readByte() {
        if (remainingBytes == 0) {
            throw new MalformedDataException("The input ends inside a value");
        }
        remainingBytes--;
        return findNonEmptySegment().get() & 0xFF;
    }

    private ByteBuffer findNonEmptySegment() {
        while (!segments[segmentIndex].hasRemaining()) {
            segmentIndex++;
        }
        return segments[segmentIndex];
    }

    private static long checkRange(long value, long minimum, long maximum) {
        if (value < minimum || value > maximum) {
            throw new MalformedDataException("value=" + value + " is outside [" + minimum + ", " + maximum + "]");
        }
        return value;
    }
}
