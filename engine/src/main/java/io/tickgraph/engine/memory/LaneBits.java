package io.tickgraph.engine.memory;

/**
 * Converts the results of comparisons in the lanes of 64-bit words to a bitmap. A lane has {@code 1 << sizeShift} bytes.
 * A vectorized loop stores one byte of {@link #gatherHighBits} per word, and {@link #joinBytes} concatenates them.
 */
public final class LaneBits {
    private static final long[] LOWEST_BITS = {0x01010101_01010101L, 0x00010001_00010001L, 0x00000001_00000001L};
    private static final long[] GATHER_FACTORS = {0x00020408_10204081L, 0x00002000_40008001L, 0x80000001L};

    private LaneBits() {}

    /** Returns a word with the lowest bit of each lane. */
    public static long getLowestBits(int sizeShift) {
        return LOWEST_BITS[sizeShift];
    }

    public static long getGatherFactor(int sizeShift) {
        return GATHER_FACTORS[sizeShift];
    }

    /** Returns a byte whose highest bits are those of the lanes of {@code word}. Its other bits must be zero. */
    public static byte gatherHighBits(long word, long gatherFactor) {
        return (byte) ((word * gatherFactor) >>> (Long.SIZE - Byte.SIZE));
    }

    /** Fills {@code bitmap[0..count)} with the bits of the lanes in {@code bytes}. */
    public static void joinBytes(byte[] bytes, int sizeShift, int count, long[] bitmap) {
        // A constant size shift lets the JIT compiler unroll the inner loop.
        for (int index = 0; index < count; index++) {
            bitmap[index] = switch (sizeShift) {
                case 0 -> getWord(bytes, index);
                case 1 -> joinPair(bytes, 2 * index, 0xF0F0F0F0_F0F0F0F0L);
                default ->
                    joinPair(bytes, 4 * index, 0xC0C0C0C0_C0C0C0C0L)
                            | (joinPair(bytes, 4 * index + 2, 0xC0C0C0C0_C0C0C0C0L) << Integer.SIZE);
            };
        }
    }

    /** Returns the bits of 64 one-byte lanes, from those of the word at {@code firstWord}. */
    public static long getBits(byte[] bytes, int firstWord) {
        return (long) ByteWriter.LONG_VIEW.get(bytes, firstWord);
    }

    private static long joinPair(byte[] bytes, int wordIndex, long mask) {
        return Long.compress(getWord(bytes, wordIndex), mask)
                | (Long.compress(getWord(bytes, wordIndex + 1), mask) << Long.bitCount(mask));
    }

    private static long getWord(byte[] bytes, int wordIndex) {
        return getBits(bytes, wordIndex * Long.BYTES);
    }
}
