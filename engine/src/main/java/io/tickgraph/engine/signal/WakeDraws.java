package io.tickgraph.engine.signal;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.LaneBits;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Rules out most wake draws of a range of vertices by their highest byte. Each loop applies 64-bit
 * operations to arrays at one index, so the JIT compiler vectorizes it. An element has one byte for each of 8 vertices.
 */
final class WakeDraws {
    static final int MAX_VERTEX_COUNT = 2 * IndexSet.REGION_SIZE;

    /** Above this, a count times its probability would overflow a 16-bit lane. */
    static final int MAX_UNITS_PER_COUNT = RandomWake.UNIT_COUNT / 2;

    private static final int MAX_GROUP_COUNT = MAX_VERTEX_COUNT / Long.BYTES;
    private static final long HIGH_BYTE = 0xFFL << (Long.SIZE - Byte.SIZE);
    private static final long LANE_SIGNS = 0x8000800080008000L;
    private static final long[] GROUP_OFFSETS = LongStream.range(0, MAX_GROUP_COUNT)
            .map(group -> group * Long.BYTES * Hashing.GAMMA)
            .toArray();

    /** Scratch memory of {@link WakeFilter}. */
    final IndexList recipients = new IndexList();

    private final long[] bitmap = new long[MAX_GROUP_COUNT / Long.BYTES];
    private final byte[] successes = new byte[MAX_GROUP_COUNT];
    private long[] exactDraws = LongArrays.EMPTY_ARRAY;
    private final long[] draws = new long[MAX_GROUP_COUNT];

    /** By lane and group, what the vertex's id adds to the input of the mixing function. */
    private final long[][] stateOffsets = new long[Long.BYTES][MAX_GROUP_COUNT];

    /** Draws for {@code groupCount} groups of vertices with consecutive ids. */
    void drawForConsecutiveIds(long tickKey, long firstId, int groupCount) {
        for (int lane = 0; lane < Long.BYTES; lane++) {
            drawLane(draws, groupCount, tickKey + (firstId + lane) * Hashing.GAMMA, GROUP_OFFSETS);
        }
    }

    /** Draws for {@code groupCount} groups from {@code firstVertex}, a multiple of {@link #MAX_VERTEX_COUNT}. */
    void drawForAnyIds(
            GraphShard graph, RandomStream stream, int tick, int firstVertex, int groupCount, WakeDrawCache cache) {
        if (cache.loadDraws(firstVertex, tick, draws, groupCount)) {
            return;
        }
        int endVertex = Math.min(graph.getVertexCount(), firstVertex + MAX_VERTEX_COUNT);
        for (int lane = 0; lane < Long.BYTES; lane++) {
            graph.copyEveryEighthIdOffset(firstVertex + lane, endVertex, stateOffsets[lane]);
            convertToStateOffsets(stateOffsets[lane], groupCount);
        }
        for (int ahead = WakeDrawCache.countTicksAhead(firstVertex, tick); ahead >= 0; ahead--) {
            long tickKey = stream.computeTickKey(tick + ahead, 0);
            for (int lane = 0; lane < Long.BYTES; lane++) {
                drawLane(draws, groupCount, tickKey + ((long) firstVertex + lane) * Hashing.GAMMA, stateOffsets[lane]);
            }
            if (ahead > 0) {
                cache.storeDraws(firstVertex, tick + ahead, draws, groupCount);
            }
        }
    }

    /** Sets the draws to zero, so that they succeed for every positive count. */
    void clearDraws(int groupCount) {
        Arrays.fill(draws, 0, groupCount, 0);
    }

    /**
     * Compares the draws with the 8-bit counts at {@code countsAddress}, and returns {@code wordCount} words with a bit for each
     * vertex whose draw may have succeeded.
     */
    long[] compareWithCounts(long countsAddress, int wordCount, int unitsPerCount) {
        int groupCount = Objects.checkIndex(wordCount, bitmap.length + 1) * Long.BYTES;
        compareDraws(countsAddress, draws, groupCount, Math.ceilDiv(unitsPerCount, RandomWake.UNIT_COUNT >> Byte.SIZE));
        gatherSuccesses(draws, groupCount, LaneBits.getGatherFactor(0), successes);
        LaneBits.joinBytes(successes, 0, wordCount, bitmap);
        return bitmap;
    }

    /** Returns the draw in units of each of {@code vertices[0..count)}. */
    long[] drawExactly(GraphShard graph, long tickKey, int[] vertices, int count) {
        exactDraws = LongArrays.grow(exactDraws, count, 0);
        if (graph.hasContiguousIds()) {
            widenValues(vertices, count, graph.getVertexId(0), exactDraws);
        } else {
            graph.gatherVertexIds(vertices, count, exactDraws, 0);
        }
        convertIdsToDraws(tickKey, exactDraws, count);
        return exactDraws;
    }

    private static void widenValues(int[] values, int count, long addend, long[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = values[index] + addend;
        }
    }

    private static void convertIdsToDraws(long tickKey, long[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = mixHighBits(tickKey + values[index] * Hashing.GAMMA) >>> (Long.SIZE - RandomWake.UNIT_BITS);
        }
    }

    /** Omits the last step of {@link Hashing#mix64}, which does not change the 31 highest bits. */
    private static long mixHighBits(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        return (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    }

    private static void convertToStateOffsets(long[] idOffsets, int groupCount) {
        for (int group = 0; group < groupCount; group++) {
            idOffsets[group] = idOffsets[group] * Hashing.GAMMA + GROUP_OFFSETS[group];
        }
    }

    /** Shifts the draw of one vertex of each group into {@code draws}. The compiler does not vectorize a larger body. */
    private static void drawLane(long[] draws, int groupCount, long state, long[] offsets) {
        for (int group = 0; group < groupCount; group++) {
            draws[group] = (draws[group] >>> Byte.SIZE) | (mixHighBits(state + offsets[group]) & HIGH_BYTE);
        }
    }

    /** Leaves the high bit of each byte of {@code draws} that is below its count times {@code factor}. */
    private static void compareDraws(long countsAddress, long[] draws, int groupCount, long factor) {
        MemorySegment view = NativeMemory.createView(countsAddress, groupCount);
        for (int group = 0; group < groupCount; group++) {
            long counts = NativeMemory.getWord(view, group);
            long even = compareEvenBytes(counts, draws[group], factor);
            long odd = compareEvenBytes(counts >>> Byte.SIZE, draws[group] >>> Byte.SIZE, factor);
            draws[group] = (even >>> Byte.SIZE) | odd;
        }
    }

    private static void gatherSuccesses(long[] words, int groupCount, long gatherFactor, byte[] output) {
        for (int group = 0; group < groupCount; group++) {
            output[group] = LaneBits.gatherHighBits(words[group], gatherFactor);
        }
    }

    private static long compareEvenBytes(long counts, long draws, long factor) {
        long bytes = SignalCounts.EVEN_BYTES;
        return ((counts & bytes) * factor + ((draws & bytes) ^ ~LANE_SIGNS)) & LANE_SIGNS;
    }
}
