package io.tickgraph.engine.signal;

import io.tickgraph.api.Hashing;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeMemory;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The draws that {@link WakeDraws} has computed ahead, by block of {@link WakeDraws#MAX_VERTEX_COUNT} vertices and tick.
 * A draw has one byte and an id up to eight, so this divides the memory traffic by almost three.
 */
final class WakeDrawCache implements CheckedState {
    private static final int TICK_COUNT = 8;

    /** The number of words of one tick. A word has the draws of 8 vertices. */
    private final int tickWordCount;

    private final NativeArray words;

    /** For each block and cached tick, a checksum of the tick and its words. */
    private final long[] tags;

    WakeDrawCache(int vertexCount, NativeArena arena) {
        tickWordCount = IndexSet.countWords(vertexCount) * Long.BYTES;
        words = new NativeArray(tickWordCount * TICK_COUNT, Long.BYTES, arena);
        tags = new long[Math.ceilDiv(vertexCount, WakeDraws.MAX_VERTEX_COUNT) * TICK_COUNT];
    }

    /** Returns how many ticks after {@code tick} to compute after a miss. Blocks take turns, so ticks cost the same. */
    static int countTicksAhead(int firstVertex, int tick) {
        return Math.floorMod(firstVertex / WakeDraws.MAX_VERTEX_COUNT - tick, TICK_COUNT);
    }

    void storeDraws(int firstVertex, int tick, long[] draws, int wordCount) {
        long address = getAddress(firstVertex, tick, wordCount);
        UnsafeApi.copyMemory(draws, NativeMemory.LONG_ARRAY_OFFSET, null, address, (long) wordCount * Long.BYTES);
        tags[getTagIndex(firstVertex, tick)] = computeTag(tick, draws, wordCount);
    }

    /** Overwrites {@code draws}, and returns whether it now has the intact draws of {@code tick}. */
    boolean loadDraws(int firstVertex, int tick, long[] draws, int wordCount) {
        long address = getAddress(firstVertex, tick, wordCount);
        UnsafeApi.copyMemory(null, address, draws, NativeMemory.LONG_ARRAY_OFFSET, (long) wordCount * Long.BYTES);
        return tags[getTagIndex(firstVertex, tick)] == computeTag(tick, draws, wordCount);
    }

    /** A corrupt entry is a miss. */
    @Override
    public boolean isIntact() {
        return true;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (words.isAllocated()) {
            int index = (int) (bitIndex / Long.SIZE % ((long) tickWordCount * TICK_COUNT));
            words.put(index, words.get(index) ^ (1L << bitIndex));
        }
    }

    private long getAddress(int firstVertex, int tick, int wordCount) {
        words.ensureAllocated();
        return words.getAddress(Math.floorMod(tick, TICK_COUNT) * tickWordCount
                + Objects.checkFromIndexSize(firstVertex / Long.BYTES, wordCount, tickWordCount));
    }

    private static int getTagIndex(int firstVertex, int tick) {
        return firstVertex / WakeDraws.MAX_VERTEX_COUNT * TICK_COUNT + Math.floorMod(tick, TICK_COUNT);
    }

    private static long computeTag(int tick, long[] draws, int wordCount) {
        return tick * Hashing.GAMMA + Checksums.weighWords(0, draws, 0, wordCount);
    }
}
