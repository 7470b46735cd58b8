package io.tickgraph.engine.signal;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.RandomWake;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.LongStream;
import org.agrona.UnsafeApi;

/**
 * Evaluates the wake draws of all vertices of a range with consecutive ids. Each loop applies 64-bit operations to
 * arrays at one index, so the JIT compiler vectorizes it. An element stands for a group of 8 vertices.
 */
final class WakeDraws {
    static final int MAX_VERTEX_COUNT = 2 * IndexSet.REGION_SIZE;

    private static final int MAX_GROUP_COUNT = MAX_VERTEX_COUNT / Long.BYTES;
    private static final long[] GROUP_OFFSETS = LongStream.range(0, MAX_GROUP_COUNT)
            .map(group -> group * Long.BYTES * Hashing.GAMMA)
            .toArray();

    private final long[] countGroups = new long[MAX_GROUP_COUNT];
    private final long[] draws = new long[MAX_GROUP_COUNT];
    private final long[] successes = new long[MAX_GROUP_COUNT];

    /**
     * Draws for {@code vertexCount} vertices, a multiple of 64, whose 8-bit counts start at {@code countsAddress}.
     *
     * @param firstState the input of the mixing function for the first vertex
     */
    void drawRange(long countsAddress, int vertexCount, long firstState, int unitsPerSignal) {
        UnsafeApi.copyMemory(
                null,
                countsAddress,
                countGroups,
                NativeMemory.LONG_ARRAY_OFFSET,
                Objects.checkIndex(vertexCount, MAX_VERTEX_COUNT + 1));
        int groupCount = vertexCount / Long.BYTES;
        Arrays.fill(successes, 0, groupCount, 0);
        for (int lane = Long.BYTES - 1; lane >= 0; lane--) {
            drawLane(draws, groupCount, firstState + lane * Hashing.GAMMA);
            compareLane(countGroups, draws, successes, groupCount, lane * Byte.SIZE, unitsPerSignal);
        }
    }

    /** Returns a bit for each of 64 vertices whose draw succeeded. */
    long getWord(int wordIndex) {
        long bits = 0;
        for (int group = 0; group < Long.BYTES; group++) {
            bits |= successes[wordIndex * Long.BYTES + group] << (group * Byte.SIZE);
        }
        return bits;
    }

    // These two loops are separate because the compiler does not vectorize a larger body.
    private static void drawLane(long[] draws, int groupCount, long state) {
        for (int group = 0; group < groupCount; group++) {
            draws[group] = Hashing.mix64(state + GROUP_OFFSETS[group]) >>> (Long.SIZE - RandomWake.UNIT_BITS);
        }
    }

    /** Shifts the result for one vertex of each group into {@code successes}. */
    private static void compareLane(
            long[] countGroups, long[] draws, long[] successes, int groupCount, int countShift, long units) {
        for (int group = 0; group < groupCount; group++) {
            long margin = draws[group] - ((countGroups[group] >>> countShift) & 0xFF) * units;
            successes[group] = (successes[group] << 1) | (margin >>> (Long.SIZE - 1));
        }
    }
}
