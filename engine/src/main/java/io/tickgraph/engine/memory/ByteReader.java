package io.tickgraph.engine.memory;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;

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
        MemorySegment.copy(
                MemorySegment.ofArray(data), ValueLayout.JAVA_LONG_UNALIGNED, position, output, first, count);
        position += count * Long.BYTES;
    }

    /** Like {@link #readWords}, for unsigned integers of {@code sizeBytes}, in 1..8. */
    public void readElements(long[] output, int first, int count, int sizeBytes) {
        checkFormat(count <= (end - position) / sizeBytes, "an integer is truncated");
        // An 8-byte load of one of the last elements could pass the end of the array.
        int loadedCount = Math.clamp((data.length - position - Long.BYTES) / sizeBytes, 0, count);
        long mask = -1L >>> (Long.SIZE - sizeBytes * Byte.SIZE);
        long offset = NativeMemory.BYTE_ARRAY_OFFSET + position;
        for (int index = 0; index < loadedCount; index++, offset += sizeBytes) {
            output[first + index] = UnsafeApi.getLong(data, offset) & mask;
        }
        position += loadedCount * sizeBytes;
        for (int index = loadedCount; index < count; index++) {
            output[first + index] = readFixed(sizeBytes);
        }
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
        Objects.checkFromToIndex(first, count, output.length);
        byte[] bytes = data;
        long source = NativeMemory.BYTE_ARRAY_OFFSET + position;
        long sourceEnd = NativeMemory.BYTE_ARRAY_OFFSET + end;
        long previous = base - 1L;
        // A gap plus 1 is the sum of its signed bytes plus 1, each shifted. So no branch depends on a varint's size.
        for (long index = first, shift = 0; index < count; source++) {
            checkFormat(source - sourceEnd < 0 && shift < Integer.SIZE, "a gap is truncated or too long");
            long next = UnsafeApi.getByte(bytes, source);
            long continues = next >> (Long.SIZE - 1);
            previous += (next + 1) << shift;
            UnsafeApi.putInt(output, NativeMemory.INT_ARRAY_OFFSET + index * Integer.BYTES, (int) previous);
            index += 1 + continues;
            shift = (shift + 7) & continues;
        }
        position = (int) (source - NativeMemory.BYTE_ARRAY_OFFSET);
        previous -= base;
        checkFormat(previous >= -1 && previous < limit, "a gap leads past the end of its list");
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
