package io.tickgraph.engine.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A growable buffer of little-endian integers and LEB128 varints. {@link ByteReader} reads them. */
public final class ByteWriter {
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int MAX_VARINT_BYTES = 10;
    private static final int MAX_SIZE_BYTES = Integer.MAX_VALUE - 64;
    private static final int INITIAL_BYTES = 32;

    private byte[] data = new byte[INITIAL_BYTES];
    private int size;

    public int getSizeBytes() {
        return size;
    }

    /** Writes the low {@code sizeBytes}, in 0..8, of {@code value}. */
    public void writeFixed(long value, int sizeBytes) {
        LONG_VIEW.set(reserveBytes(Long.BYTES), size, value);
        size += sizeBytes;
    }

    /** Writes {@code value} as an unsigned number. */
    public void writeVarint(long value) {
        byte[] output = reserveBytes(MAX_VARINT_BYTES);
        int position = size;
        long remaining = value;
        while ((remaining >>> 7) != 0) {
            output[position++] = (byte) (remaining | 0x80);
            remaining >>>= 7;
        }
        output[position] = (byte) remaining;
        size = position + 1;
    }

    /** Writes, for each of {@code count} ascending indexes, how many were skipped before it, as a varint. */
    public void writeGaps(int[] indexes, int count) {
        int previous = -1;
        for (int index = 0; index < count; ) {
            byte[] output = reserveBytes(count - index);
            int offset = size - index;
            for (; index < count && indexes[index] - previous <= 0x80; index++) {
                output[offset + index] = (byte) (indexes[index] - previous - 1);
                previous = indexes[index];
            }
            size = offset + index;
            if (index < count) {
                writeVarint(indexes[index] - previous - 1);
                previous = indexes[index++];
            }
        }
    }

    /** Writes {@code value} as a zigzag-encoded varint. */
    public void writeSigned(long value) {
        writeVarint((value << 1) ^ (value >> (Long.SIZE - 1)));
    }

    public void writeBytes(byte[] bytes) {
        System.arraycopy(bytes, 0, reserveBytes(bytes.length), size, bytes.length);
        size += bytes.length;
    }

    public void writeString(String text) {
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        writeVarint(bytes.length);
        writeBytes(bytes);
    }

    /** Writes the size, then each element, which must take at least one byte. */
    public <T> void writeList(List<T> elements, Consumer<T> elementWriter) {
        writeVarint(elements.size());
        elements.forEach(elementWriter);
    }

    public byte[] copyBytes() {
        return Arrays.copyOf(data, size);
    }

    /** Discards the content, and the array too if it is larger than {@code retainedBytes}. */
    public void clear(int retainedBytes) {
        size = 0;
        if (data.length > retainedBytes) {
            data = new byte[INITIAL_BYTES];
        }
    }

    private byte[] reserveBytes(int addedBytes) {
        if (addedBytes > data.length - size) {
            growArray((long) size + addedBytes);
        }
        return data;
    }

    private void growArray(long requiredBytes) {
        if (requiredBytes > MAX_SIZE_BYTES) {
            throw new IllegalStateException("One shard's signals or output in one tick exceed 2 GiB. Use more shards.");
        }
        data = Arrays.copyOf(data, (int) Math.min(MAX_SIZE_BYTES, requiredBytes + requiredBytes / 2));
    }
}
