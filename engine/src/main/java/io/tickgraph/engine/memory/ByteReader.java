package io.tickgraph.engine.memory;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Reads what {@link ByteWriter} wrote. Malformed input causes an {@link IllegalArgumentException}. */
public final class ByteReader {
    private final byte[] data;
    private final int end;
    private int position;

    public ByteReader(byte[] data) {
        this(data, 0, data.length);
    }

    public ByteReader(byte[] data, int start, int end) {
        this.data = data;
        this.position = Objects.checkFromToIndex(start, end, data.length);
        this.end = end;
    }

    public static void checkFormat(boolean condition, String cause) {
        if (!condition) {
            throw new IllegalArgumentException("Malformed data: " + cause);
        }
    }

    public int getRemainingBytes() {
        return end - position;
    }

    /** Reads a format version and requires it to be {@code supportedVersion}. */
    public void readVersion(String formatName, int supportedVersion) {
        long version = readVarint();
        if (version != supportedVersion) {
            throw new IllegalArgumentException("The " + formatName + " has format version " + version
                    + ", but this version of tickgraph reads only " + supportedVersion);
        }
    }

    /** Reads an unsigned integer of 1..8 bytes. */
    public long readFixed(int sizeBytes) {
        checkFormat(sizeBytes <= end - position, "an integer is truncated");
        long value = 0;
        if (position <= data.length - Long.BYTES) {
            value = (long) ByteWriter.LONG_VIEW.get(data, position) & (-1L >>> (Long.SIZE - sizeBytes * Byte.SIZE));
        } else {
            for (int index = 0; index < sizeBytes; index++) {
                value |= Byte.toUnsignedLong(data[position + index]) << (index * Byte.SIZE);
            }
        }
        position += sizeBytes;
        return value;
    }

    /** Reads {@code count} 64-bit integers into {@code output} from index {@code first}. */
    public void readWords(long[] output, int first, int count) {
        checkFormat(count <= (end - position) / Long.BYTES, "an integer is truncated");
        for (int index = 0; index < count; index++) {
            output[first + index] = (long) ByteWriter.LONG_VIEW.get(data, position + index * Long.BYTES);
        }
        position += count * Long.BYTES;
    }

    public long readVarint() {
        if (position < end && data[position] >= 0) {
            return data[position++];
        }
        return readMultiByteVarint();
    }

    public long readSigned() {
        long encoded = readVarint();
        return (encoded >>> 1) ^ -(encoded & 1);
    }

    /** Reads a varint in {@code 0..max}. */
    public int readCount(int max) {
        long value = readVarint();
        if (value < 0 || value > max) {
            throw new IllegalArgumentException("Malformed data: expected a value in 0.." + max + ", found " + value);
        }
        return (int) value;
    }

    public int readCount() {
        return readCount(Integer.MAX_VALUE);
    }

    /** Fills {@code output[first..count)} with indexes below {@code limit} from {@link ByteWriter#writeGaps}, plus {@code base}. */
    public void readGaps(int base, int limit, int[] output, int first, int count) {
        long previous = -1;
        for (int index = first; index < count; ) {
            checkFormat(count - index <= end - position, "a list of gaps is truncated");
            int offset = position - index;
            for (; index < count && data[offset + index] >= 0; index++) {
                previous += data[offset + index] + 1;
                output[index] = base + (int) previous;
            }
            position = offset + index;
            if (index < count) {
                previous += readCount() + 1L;
                output[index++] = base + (int) previous;
            }
        }
        checkFormat(previous < limit, "a gap leads past the end of its list");
    }

    public String readString() {
        int sizeBytes = readCount();
        checkFormat(sizeBytes <= end - position, "a string is truncated");
        position += sizeBytes;
        return new String(data, position - sizeBytes, sizeBytes, StandardCharsets.UTF_8);
    }

    /** Reads a list; {@code elementReader} receives each element's index. */
    public <T> List<T> readList(IntFunction<T> elementReader) {
        return IntStream.range(0, readCount(getRemainingBytes()))
                .mapToObj(elementReader)
                .toList();
    }

    private long readMultiByteVarint() {
        long value = 0;
        for (int shift = 0; ; shift += 7) {
            checkFormat(position < end && shift < Long.SIZE, "a varint is truncated or too long");
            byte next = data[position++];
            value |= (next & 0x7FL) << shift;
            if (next >= 0) {
                return value;
            }
        }
    }
}
