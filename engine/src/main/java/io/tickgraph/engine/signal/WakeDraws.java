package io.tickgraph.engine.signal;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;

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

    private final long[] counts = new long[MAX_GROUP_COUNT];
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

    /** Compares the draws with the 8-bit counts at {@code countsAddress}, for {@link #getWord}. */
    void compareWithCounts(long countsAddress, int groupCount, int unitsPerCount) {
        long sizeBytes = (long) Objects.checkIndex(groupCount, MAX_GROUP_COUNT + 1) * Long.BYTES;
        UnsafeApi.copyMemory(null, countsAddress, counts, NativeMemory.LONG_ARRAY_OFFSET, sizeBytes);
        compareDraws(counts, draws, groupCount, Math.ceilDiv(unitsPerCount, RandomWake.UNIT_COUNT >> Byte.SIZE));
    }

    /** Returns a bit for each of 64 vertices whose draw may have succeeded. */
    long getWord(int wordIndex) {
        long first = (long) Objects.checkIndex(wordIndex, MAX_GROUP_COUNT / Long.BYTES) * Long.BYTES;
        return combineFourGroups(first) | (combineFourGroups(first + 4) << Integer.SIZE);
    }

    private long combineFourGroups(long first) {
        return NativeMemory.getElement(draws, first)
                | (NativeMemory.getElement(draws, first + 1) << Byte.SIZE)
                | (NativeMemory.getElement(draws, first + 2) << (2 * Byte.SIZE))
                | (NativeMemory.getElement(draws, first + 3) << (3 * Byte.SIZE));
    }

    private static void convertToStateOffsets(long[] idOffsets, int groupCount) {
        for (int group = 0; group < groupCount; group++) {
            idOffsets[group] = idOffsets[group] * Hashing.GAMMA + GROUP_OFFSETS[group];
        }
    }

    /** Shifts the draw of one vertex of each group into {@code draws}. The compiler does not vectorize a larger body. */
    private static void drawLane(long[] draws, int groupCount, long state, long[] offsets) {
        for (int group = 0; group < groupCount; group++) {
            draws[group] = (draws[group] >>> Byte.SIZE) | (Hashing.mix64(state + offsets[group]) & HIGH_BYTE);
        }
    }

    /** Replaces each element of {@code draws} with a bit for each byte that is below its count times {@code factor}. */
    private static void compareDraws(long[] counts, long[] draws, int groupCount, long factor) {
        for (int group = 0; group < groupCount; group++) {
            long even = compareEvenBytes(counts[group], draws[group], factor);
            long odd = compareEvenBytes(counts[group] >>> Byte.SIZE, draws[group] >>> Byte.SIZE, factor);
            draws[group] = (even >>> Byte.SIZE) | odd;
        }
        for (int group = 0; group < groupCount; group++) {
            draws[group] = SignalCounts.gatherHighBits(draws[group]);
        }
    }

    private static long compareEvenBytes(long counts, long draws, long factor) {
        long bytes = SignalCounts.EVEN_BYTES;
        return ((counts & bytes) * factor + ((draws & bytes) ^ ~LANE_SIGNS)) & LANE_SIGNS;
    }
}
