package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;

/**
 * Compares the timers of a region with a tick, in a loop that the JIT compiler vectorizes. A 64-bit word has 2, 4 or 8
 * timers as its lanes, so a block of 64 timers has as many words as a lane has bits.
 */
final class TimerMatcher {
    private static final int MAX_WORD_COUNT = IndexSet.REGION_SIZE / 2;

    /** By size shift: a word with the lowest bit of each lane. */
    private static final long[] LANE_ONES = {0x01010101_01010101L, 0x00010001_00010001L, 0x00000001_00000001L};

    /** By size shift: the positions in a block of the timers that are in lane 0. */
    private static final long[] FIRST_LANE_POSITIONS = {0x01010101_01010101L, 0x11111111_11111111L, 0x55555555_55555555L
    };

    /** By size shift and word: in each lane, the bit whose number is the word's position in its block. */
    private static final long[][] WORD_BITS = IntStream.range(0, LANE_ONES.length)
            .mapToObj(shift -> LongStream.range(0, MAX_WORD_COUNT)
                    .map(word -> LANE_ONES[shift] << (word % (Byte.SIZE << shift)))
                    .toArray())
            .toArray(long[][]::new);

    /** For each word, its {@link #WORD_BITS} in the lanes that are due. */
    private final long[] matches = new long[MAX_WORD_COUNT];

    private int sizeShift;

    /** Loads {@code blockCount} blocks of {@code column} as the blocks from {@code position} of this matcher. */
    void loadBlocks(StateColumn column, int firstBlock, int blockCount, int position) {
        sizeShift = column.getSizeShift();
        long blockBytes = (long) Long.SIZE << sizeShift;
        Objects.checkFromIndexSize(position, blockCount, Long.SIZE);
        UnsafeApi.copyMemory(
                null,
                column.getAddress(firstBlock * Long.SIZE),
                matches,
                NativeMemory.LONG_ARRAY_OFFSET + position * blockBytes,
                blockCount * blockBytes);
    }

    /** Compares the first {@code blockCount} loaded blocks with {@code tick}, which must fit a lane. */
    void matchBlocks(int blockCount, int tick) {
        int highBit = (Byte.SIZE << sizeShift) - 1;
        int wordCount = blockCount * (highBit + 1);
        findEqualLanes(matches, wordCount, LANE_ONES[sizeShift] * tick, ~(LANE_ONES[sizeShift] << highBit));
        selectWordBits(matches, wordCount, highBit, WORD_BITS[sizeShift]);
    }

    /** Returns a bit for each due timer of the matched block at {@code position}. */
    long getDueBits(int position) {
        // A constant size shift lets the JIT compiler unroll the loops.
        return switch (sizeShift) {
            case 0 -> combineWords(position, 0);
            case 1 -> combineWords(position, 1);
            default -> combineWords(position, 2);
        };
    }

    /** Leaves the highest bit of each lane that equals its lane of {@code pattern}. */
    private static void findEqualLanes(long[] words, int count, long pattern, long lowBits) {
        for (int index = 0; index < count; index++) {
            long difference = words[index] ^ pattern;
            words[index] = ~(((difference & lowBits) + lowBits) | difference | lowBits);
        }
    }

    private static void selectWordBits(long[] words, int count, int highBit, long[] wordBits) {
        for (int index = 0; index < count; index++) {
            long highBits = words[index];
            words[index] = ((highBits << 1) - (highBits >>> highBit)) & wordBits[index];
        }
    }

    private long combineWords(int position, int shift) {
        int laneBits = Byte.SIZE << shift;
        long first = (position & (Long.SIZE - 1L)) * laneBits;
        long lanes = 0;
        for (int word = 0; word < laneBits; word += 4) {
            lanes |= NativeMemory.getElement(matches, first + word)
                    | NativeMemory.getElement(matches, first + word + 1)
                    | NativeMemory.getElement(matches, first + word + 2)
                    | NativeMemory.getElement(matches, first + word + 3);
        }
        long due = 0;
        for (int lane = 0; lane < Long.BYTES >> shift; lane++) {
            due |= Long.expand(lanes >>> (lane * laneBits), FIRST_LANE_POSITIONS[shift] << lane);
        }
        return due;
    }
}
