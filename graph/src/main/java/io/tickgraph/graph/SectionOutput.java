package io.tickgraph.graph;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.function.IntToLongFunction;

/** Encodes the sections of a shard file to a stream and computes the file's SHA-256. */
final class SectionOutput {
    private final OutputStream output;
    private final ByteBuffer buffer = ByteBuffer.allocate(1 << 17).order(ByteOrder.LITTLE_ENDIAN);
    private final MessageDigest digest = ShardFormat.createSha256();
    private long flushedBytes;

    SectionOutput(OutputStream output) {
        this.output = output;
    }

    /** Writes the low {@code byteCount} bytes of {@code value}. */
    void writeBytes(long value, int byteCount) throws IOException {
        if (buffer.remaining() < Long.BYTES) {
            flushBuffer();
        }
        int position = buffer.position();
        buffer.putLong(position, value).position(position + byteCount);
    }

    void writeInt(int value) throws IOException {
        writeBytes(value, Integer.BYTES);
    }

    void writeLong(long value) throws IOException {
        writeBytes(value, Long.BYTES);
    }

    void writeIntSection(int... values) throws IOException {
        for (int value : values) {
            writeInt(value);
        }
        endSection();
    }

    /** Writes a {@link Column} of minimal bit width. Evaluates {@code values} up to twice per index. */
    void writeColumn(int count, IntToLongFunction values) throws IOException {
        long first = count == 0 ? 0 : values.applyAsLong(0);
        long minimum = first;
        long maximum = first;
        long varyingBits = 0;
        for (int index = 1; index < count; index++) {
            long value = values.applyAsLong(index);
            minimum = Math.min(minimum, value);
            maximum = Math.max(maximum, value);
            varyingBits |= value ^ first;
        }
        int shift = varyingBits == 0 ? 0 : Long.numberOfTrailingZeros(varyingBits);
        int rangeBits = Long.SIZE - Long.numberOfLeadingZeros((maximum - minimum) >>> shift);
        int bitWidth = rangeBits > ShardFormat.MAX_PACKED_BITS ? Long.SIZE : rangeBits;
        writeLong(minimum);
        writeInt(bitWidth);
        writeInt(shift);
        long word = 0;
        int usedBits = 0;
        for (int index = 0; index < count && bitWidth > 0; index++) {
            long packed = (values.applyAsLong(index) - minimum) >>> shift;
            word |= packed << usedBits;
            usedBits += bitWidth;
            if (usedBits >= Long.SIZE) {
                writeLong(word);
                usedBits -= Long.SIZE;
                word = usedBits == 0 ? 0 : packed >>> (bitWidth - usedBits);
            }
        }
        if (usedBits > 0) {
            writeLong(word);
        }
        endSection();
    }

    void endSection() throws IOException {
        long end = ShardFormat.getNextSectionOffset(getSizeBytes());
        while (getSizeBytes() < end) {
            writeBytes(0, 1);
        }
    }

    long getSizeBytes() {
        return flushedBytes + buffer.position();
    }

    /** Flushes the stream and returns the SHA-256 of all bytes written. */
    String finishFile() throws IOException {
        flushBuffer();
        output.flush();
        return HexFormat.of().formatHex(digest.digest());
    }

    private void flushBuffer() throws IOException {
        digest.update(buffer.array(), 0, buffer.position());
        output.write(buffer.array(), 0, buffer.position());
        flushedBytes += buffer.position();
        buffer.clear();
    }
}
