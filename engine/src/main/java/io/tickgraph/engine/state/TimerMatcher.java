package io.tickgraph.engine.state;

import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.LaneBits;
import io.tickgraph.engine.memory.NativeMemory;
import java.lang.foreign.MemorySegment;
import java.util.Objects;

/**
 * Compares the timers of a region with a tick, in a loop that the JIT compiler vectorizes. A 64-bit word has 2, 4 or 8
 * timers as its lanes, so a block of 64 timers has as many words as a lane has bits.
 */
final class TimerMatcher {
    /** For each word of the column, a bit for each lane that is due. */
    private final byte[] matches = new byte[IndexSet.REGION_SIZE / 2];

    private final long[] dueWords = new long[Long.SIZE];

    /**
     * Returns, for each of {@code blockCount} blocks of {@code column}, a bit for each timer that equals {@code tick},
     * which must fit a lane. The result is valid until the next call.
     */
    long[] matchBlocks(StateColumn column, int firstBlock, int blockCount, int tick) {
        Objects.checkIndex(blockCount, dueWords.length + 1);
        int sizeShift = column.getSizeShift();
        if (VectorApi.isEnabled()) {
            long address = column.getAddress(firstBlock * Long.SIZE);
            switch (sizeShift) {
                case 0 -> TimerMatcherSimd.matchBytes(address, blockCount, tick, dueWords);
                case 1 -> TimerMatcherSimd.matchShorts(address, blockCount, tick, dueWords);
                default -> TimerMatcherSimd.matchInts(address, blockCount, tick, dueWords);
            }
            return dueWords;
        }
        long laneOnes = LaneBits.getLowestBits(sizeShift);
        int laneBits = Byte.SIZE << sizeShift;
        findEqualLanes(
                column.getAddress(firstBlock * Long.SIZE),
                blockCount * laneBits,
                laneOnes * tick,
                ~(laneOnes << (laneBits - 1)),
                LaneBits.getGatherFactor(sizeShift),
                matches);
        LaneBits.joinBytes(matches, sizeShift, blockCount, dueWords);
        return dueWords;
    }

    /** Stores, for each word, a bit for each lane that equals its lane of {@code pattern}. */
    private static void findEqualLanes(
            long address, int count, long pattern, long lowBits, long gatherFactor, byte[] output) {
        MemorySegment words = NativeMemory.createView(address, count);
        for (int index = 0; index < count; index++) {
            long difference = NativeMemory.getWord(words, index) ^ pattern;
            long equalLanes = ~(((difference & lowBits) + lowBits) | difference | lowBits);
            output[index] = LaneBits.gatherHighBits(equalLanes, gatherFactor);
        }
    }
}
