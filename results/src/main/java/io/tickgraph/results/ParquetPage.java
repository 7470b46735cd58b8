package io.tickgraph.results;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.bytes.BytesInput;

/** The uncompressed content of a Parquet page, in the encodings of the format's Encodings.md. Not thread-safe. */
final class ParquetPage {
    private static final int GROUP_LENGTH = 8;
    private static final int MAX_VARINT_BYTES = 5;
    private static final VarHandle INT_VIEW =
            MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes = new byte[0];
    private int length;

    /** Returns the content, which is valid until the next write, and starts a new page. */
    BytesInput takeBytes() {
        BytesInput content = BytesInput.from(bytes, 0, length);
        length = 0;
        return content;
    }

    /** Writes {@code levels[0..rowCount)}: 0 for a missing value, otherwise 1. If none is missing, they are not read. */
    void writeDefinitionLevels(int[] levels, int rowCount, int presentCount) {
        int start = length;
        writeInt(0);
        if (presentCount == rowCount) {
            writeRepeatedRun(1, rowCount, 1);
        } else {
            writePackedRun(levels, rowCount, 1);
        }
        INT_VIEW.set(bytes, start, length - start - Integer.BYTES);
    }

    /** Writes {@code indexes[0..count)} as one run. The page's compression removes any other repetition. */
    void writeDictionaryIndexes(int[] indexes, int count, int dictionarySize) {
        int bitWidth = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, dictionarySize - 1));
        reserveBytes(1);
        bytes[length++] = (byte) bitWidth;
        if (Arrays.equals(indexes, 0, count - 1, indexes, 1, count)) {
            writeRepeatedRun(indexes[0], count, bitWidth);
        } else {
            writePackedRun(indexes, count, bitWidth);
        }
    }

    void writeLongs(long[] values, int count) {
        reserveBytes((long) count * Long.BYTES);
        byte[] target = bytes;
        int start = length;
        for (int index = 0; index < count; index++) {
            LONG_VIEW.set(target, start + index * Long.BYTES, values[index]);
        }
        length += count * Long.BYTES;
    }

    void writeInts(long[] values, int count) {
        for (int index = 0; index < count; index++) {
            writeInt((int) values[index]);
        }
    }

    void writeBooleans(long[] values, int count) {
        int[] bits = new int[count];
        Arrays.setAll(bits, index -> values[index] == 0 ? 0 : 1);
        packBits(bits, count, 1);
    }

    void writeText(byte[] text) {
        writeInt(text.length);
        reserveBytes(text.length);
        System.arraycopy(text, 0, bytes, length, text.length);
        length += text.length;
    }

    private void writeRepeatedRun(int value, int count, int bitWidth) {
        writeVarint(count << 1);
        writeInt(value);
        length -= Integer.BYTES - Math.ceilDiv(bitWidth, Byte.SIZE);
    }

    private void writePackedRun(int[] values, int count, int bitWidth) {
        writeVarint(Math.ceilDiv(count, GROUP_LENGTH) << 1 | 1);
        packBits(values, count, bitWidth);
    }

    /** Packs from the least significant bit on, and pads the last group with zeros. */
    private void packBits(int[] values, int count, int bitWidth) {
        int end = length + Math.ceilDiv(count, GROUP_LENGTH) * bitWidth;
        reserveBytes(end - length + Long.BYTES);
        byte[] target = bytes;
        int offset = length;
        long pendingBits = 0;
        int pendingBitCount = 0;
        for (int index = 0; index < count; index++) {
            pendingBits |= (long) values[index] << pendingBitCount;
            pendingBitCount += bitWidth;
            if (pendingBitCount >= Integer.SIZE) {
                INT_VIEW.set(target, offset, (int) pendingBits);
                offset += Integer.BYTES;
                pendingBits >>>= Integer.SIZE;
                pendingBitCount -= Integer.SIZE;
            }
        }
        Arrays.fill(target, offset, end, (byte) 0);
        INT_VIEW.set(target, offset, (int) pendingBits);
        length = end;
    }

    private void writeInt(int value) {
        reserveBytes(Integer.BYTES);
        INT_VIEW.set(bytes, length, value);
        length += Integer.BYTES;
    }

    private void writeVarint(int value) {
        reserveBytes(MAX_VARINT_BYTES);
        int remaining = value;
        for (; remaining >= 0x80; remaining >>>= 7) {
            bytes[length++] = (byte) (remaining | 0x80);
        }
        bytes[length++] = (byte) remaining;
    }

    private void reserveBytes(long byteCount) {
        if (bytes.length - length < byteCount) {
            bytes = Arrays.copyOf(bytes, Math.toIntExact(Math.max(length + byteCount, 3L * bytes.length / 2)));
        }
    }
}
