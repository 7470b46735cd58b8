package io.tickgraph.engine.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.UnsafeApi;

/** A growable buffer of little-endian integers and LEB128 varints. {@link ByteReader} reads them. */
public final class ByteWriter {
    static final VarHandle LONG_VIEW = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private static final int MAX_VARINT_BYTES = 10;
    private static final int MAX_SIGNED_STORE_BYTES = 2 * Long.BYTES;
    private static final long CONTINUATION_BITS = 0x80808080_80808080L;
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

    /** Writes the low {@code sizeBytes}, in 1..8, of the elements of {@code values} at {@code indexes[start..end)}, which have at least that size. */
    public void writeElements(NativeArray values, int[] indexes, int start, int end, int sizeBytes) {
        byte[] output = reserveBytes((long) (end - start) * sizeBytes + Long.BYTES);
        long address = values.getAddress(0);
        long strideBytes = values.getAddress(1) - address;
        long offset = NativeMemory.BYTE_ARRAY_OFFSET + size;
        // The next element overwrites the surplus bytes. With fewer instructions, more cache misses overlap.
        for (int index = start; index < end; index++, offset += sizeBytes) {
            UnsafeApi.putLong(output, offset, UnsafeApi.getLong(address + indexes[index] * strideBytes));
        }
        size += (end - start) * sizeBytes;
    }

    /** Like the overload, for the elements of an array on the heap. */
    public void writeElements(long[] values, int[] indexes, int start, int end, int sizeBytes) {
        byte[] output = reserveBytes((long) (end - start) * sizeBytes + Long.BYTES);
        long offset = NativeMemory.BYTE_ARRAY_OFFSET + size;
        for (int index = start; index < end; index++, offset += sizeBytes) {
            UnsafeApi.putLong(output, offset, values[indexes[index]]);
        }
        size += (end - start) * sizeBytes;
    }

    /** Writes, for each of the ascending {@code indexes[start..end)}, how many were skipped before it, as a varint. */
    public void writeGaps(int[] indexes, int start, int end) {
        byte[] output = reserveBytes((long) (end - start) * MAX_VARINT_BYTES / 2 + 1);
        long offset = NativeMemory.BYTE_ARRAY_OFFSET + size;
        int previous = -1;
        for (int index = start; index < end; index++) {
            int value = indexes[index];
            long gap = Integer.toUnsignedLong(value + ~previous);
            previous = value;
            for (; gap >= 1 << 14; gap >>>= 7) {
                UnsafeApi.putByte(output, offset++, (byte) (gap | 0x80));
            }
            // The last one or two bytes are written without a branch, which would be unpredictable.
            long continues = (0x7F - gap) >>> (Long.SIZE - 1);
            UnsafeApi.putShort(output, offset, (short) (gap + (gap & ~0x7F) + (continues << 7)));
            offset += 1 + continues;
        }
        size = (int) (offset - NativeMemory.BYTE_ARRAY_OFFSET);
    }

    /** Writes {@code value} as a zigzag-encoded varint. */
    public void writeSigned(long value) {
        size = storeSigned(reserveBytes(MAX_SIGNED_STORE_BYTES), size, value);
    }

    /** Like {@link #writeSigned} for each of {@code values[0..count)}. */
    public void writeSignedValues(long[] values, int count) {
        byte[] output = reserveBytes((long) count * MAX_SIGNED_STORE_BYTES);
        int position = size;
        for (int index = 0; index < count; index++) {
            position = storeSigned(output, position, values[index]);
        }
        size = position;
    }

    /** Writes the low {@code bitCounts} of the first {@code count} of {@code words}. Each is a multiple of 8 in 0..64. */
    public void writeWords(long[] words, long[] bitCounts, int count) {
        byte[] output = reserveBytes((long) count * Long.BYTES);
        long offset = NativeMemory.BYTE_ARRAY_OFFSET + size;
        for (int index = 0; index < count; index++) {
            UnsafeApi.putLong(output, offset, words[index]);
            offset += bitCounts[index] >>> 3;
        }
        size = (int) (offset - NativeMemory.BYTE_ARRAY_OFFSET);
    }

    /** Appends the content of {@code other}. */
    public void writeContent(ByteWriter other) {
        writeBytes(other.data, 0, other.size);
    }

    /** Returns the position after the varint. */
    private static int storeSigned(byte[] output, int start, long value) {
        int position = start;
        long remaining = (value << 1) ^ (value >> (Long.SIZE - 1));
        if (remaining >>> (7 * Long.BYTES) != 0) {
            LONG_VIEW.set(output, position, Long.expand(remaining, ~CONTINUATION_BITS) | CONTINUATION_BITS);
            position += Long.BYTES;
            remaining >>>= 7 * Long.BYTES;
        }
        // Up to 8 bytes are written without a branch on their number, which would be unpredictable.
        long groups = Long.expand(remaining, ~CONTINUATION_BITS);
        int unusedBits = Long.numberOfLeadingZeros(groups | 1);
        LONG_VIEW.set(output, position, groups | (CONTINUATION_BITS & (-1L >>> unusedBits)));
        return position + Long.BYTES - (unusedBits >>> 3);
    }

    public void writeBytes(byte[] bytes) {
        writeBytes(bytes, 0, bytes.length);
    }

    public void writeBytes(byte[] bytes, int start, int end) {
        System.arraycopy(bytes, start, reserveBytes(end - start), size, end - start);
        size += end - start;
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

    private byte[] reserveBytes(long addedBytes) {
        if (addedBytes > data.length - size) {
            growArray(size + addedBytes);
        }
        return data;
    }

    private void growArray(long requiredBytes) {
        if (requiredBytes > MAX_SIZE_BYTES) {
            throw new IllegalStateException("One shard's signals or output in one tick exceed 2 GiB: requiredBytes="
                    + requiredBytes + ". Use more shards.");
        }
        data = Arrays.copyOf(data, (int) Math.min(MAX_SIZE_BYTES, requiredBytes + requiredBytes / 2));
    }
}
