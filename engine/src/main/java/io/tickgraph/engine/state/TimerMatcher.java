package io.tickgraph.engine.state;

import org.agrona.UnsafeApi;

/**
 * Compares blocks of 64 timers with one tick, using the 2, 4 or 8 lanes of a 64-bit word at once.
 *
 * @param pattern the tick in every lane
 * @param lowBits all bits but the highest of every lane
 * @param firstLanePositions the positions in a block of the timers that are in lane 0
 */
record TimerMatcher(int laneBits, long pattern, long lowBits, long firstLanePositions) {
    private static final int UNROLL_COUNT = 8;

    /** Creates a matcher for timers of {@code 1 << sizeShift} bytes. */
    static TimerMatcher createMatcher(int sizeShift, int tick) {
        int laneBits = Byte.SIZE << sizeShift;
        long ones = repeatBit(laneBits);
        boolean fitsLane = (long) tick >>> laneBits == 0;
        return new TimerMatcher(
                laneBits, ones * tick, ~(ones << (laneBits - 1)), fitsLane ? repeatBit(Long.SIZE / laneBits) : 0);
    }

    /** Returns a bit for each of the 64 timers at {@code address} that is due. */
    long matchBlock(long address) {
        // A constant lane width lets the JIT compiler unroll both loops.
        return switch (laneBits) {
            case Byte.SIZE -> matchLanes(address, Byte.SIZE);
            case Short.SIZE -> matchLanes(address, Short.SIZE);
            default -> matchLanes(address, Integer.SIZE);
        };
    }

    private long matchLanes(long address, int width) {
        // A block has as many words as a lane has bits. Bit i of a lane is the result for that lane of word i.
        long mismatches = 0;
        for (int word = 0; word < width; word += UNROLL_COUNT) {
            long wordAddress = address + (long) word * Long.BYTES;
            mismatches = (mismatches >>> UNROLL_COUNT)
                    | (compareFourWords(wordAddress) >>> 4)
                    | compareFourWords(wordAddress + 4 * Long.BYTES);
        }
        long due = 0;
        for (int lane = 0; lane < Long.SIZE / width; lane++) {
            due |= Long.expand(~mismatches >>> (lane * width), firstLanePositions << lane);
        }
        return due;
    }

    private long compareFourWords(long address) {
        return (compareWord(address) >>> 3)
                | (compareWord(address + Long.BYTES) >>> 2)
                | (compareWord(address + 2 * Long.BYTES) >>> 1)
                | compareWord(address + 3 * Long.BYTES);
    }

    /** Returns the highest bit of each lane that differs from the tick. */
    private long compareWord(long address) {
        long difference = UnsafeApi.getLong(address) ^ pattern;
        return (((difference & lowBits) + lowBits) | difference) & ~lowBits;
    }

    /** Returns a word in which bits 0, {@code period}, {@code 2 * period} and so on are set. */
    private static long repeatBit(int period) {
        return Long.divideUnsigned(-1L, (1L << period) - 1);
    }
}
