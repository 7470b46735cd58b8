package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.IndexSet;
import java.nio.ByteBuffer;

/**
 * Packs a page of unsigned values: their bit width as one byte, then the values at that width, from the low bit of
 * little-endian 64-bit words. A page of zeros takes one byte.
 */
final class PagePacker {
    /** The widest value that one 64-bit load covers at any bit offset. Wider pages use 64 bits. */
    private static final int MAX_PACKED_BITS = 57;

    private PagePacker() {}

    /** Returns the size of a page, including its first byte. */
    static int computePageBytes(int count, int bitWidth) {
        return 1 + IndexSet.countWords(count * bitWidth) * Long.BYTES;
    }

    /** Returns the bit width. */
    static int packPage(long[] values, int count, ByteBuffer output) {
        long usedBits = 0;
        for (int row = 0; row < count; row++) {
            usedBits |= values[row];
        }
        int bitWidth = usedBits >>> MAX_PACKED_BITS != 0 ? Long.SIZE : Long.SIZE - Long.numberOfLeadingZeros(usedBits);
        output.put((byte) bitWidth);
        if (bitWidth == Long.SIZE) {
            output.asLongBuffer().put(values, 0, count);
            output.position(output.position() + count * Long.BYTES);
            return bitWidth;
        }
        long word = 0;
        int filledBits = 0;
        for (int row = 0; bitWidth > 0 && row < count; row++) {
            word |= values[row] << filledBits;
            filledBits += bitWidth;
            if (filledBits >= Long.SIZE) {
                output.putLong(word);
                filledBits -= Long.SIZE;
                word = (values[row] >>> 1) >>> (bitWidth - filledBits - 1);
            }
        }
        if (filledBits > 0) {
            output.putLong(word);
        }
        return bitWidth;
    }

    /** Like {@link #unpackValue}, for the first {@code count} rows. */
    static void unpackValues(ByteBuffer input, int pageOffset, int bitWidth, long[] values, int count) {
        if (bitWidth == Long.SIZE) {
            input.slice(pageOffset + 1, count * Long.BYTES)
                    .order(input.order())
                    .asLongBuffer()
                    .get(values, 0, count);
            return;
        }
        for (int row = 0; row < count; row++) {
            values[row] = unpackValue(input, pageOffset, bitWidth, row);
        }
    }

    /** Returns a value of the page at {@code pageOffset}. At least 8 bytes of {@code input} must follow the page. */
    static long unpackValue(ByteBuffer input, int pageOffset, int bitWidth, int row) {
        int bitOffset = row * bitWidth;
        return bitWidth == 0
                ? 0
                : (input.getLong(pageOffset + 1 + (bitOffset >>> 3)) >>> (bitOffset & 7))
                        & (-1L >>> (Long.SIZE - bitWidth));
    }
}
