package io.tickgraph.engine.output;

import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.OR;

import io.tickgraph.engine.jit.SimdLoops;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.LongVector;
import org.jspecify.annotations.Nullable;

/** Counts small indexes in the bytes of each lane. */
public final class HistogramSimd {
    private static final int BIN_COUNT = Long.BYTES;

    /** No byte overflows within this number of rows. */
    private static final int CHUNK_ROWS = 128 * LANE_COUNT;

    private static final long EVEN_BYTES = 0x00FF00FF_00FF00FFL;

    private HistogramSimd() {}

    /**
     * Returns how often each index occurs in {@code count} rows, a multiple of {@code VectorApi.STEP}; null if one is not in
     * {@code 0..length-1}. {@code length} is at most 8.
     */
    static long @Nullable [] countIndexes(long[] indexes, int count, int length) {
        long[] counts = new long[BIN_COUNT];
        long signs = 0;
        for (int start = 0; start < count; start += CHUNK_ROWS) {
            signs |= countChunk(indexes, start, Math.min(count, start + CHUNK_ROWS), length, counts);
        }
        return signs < 0 ? null : counts;
    }

    /** Returns a negative number if an index is invalid. */
    private static long countChunk(long[] indexes, int start, int end, int length, long[] counts) {
        LongVector bins = LongVector.zero(LONGS);
        LongVector signs = LongVector.zero(LONGS);
        for (int row = start; row < end; row += LANE_COUNT) {
            LongVector lanes = load(indexes, row);
            bins = bins.add(LongVector.broadcast(LONGS, 1).lanewise(LSHL, lanes.lanewise(LSHL, 3)));
            signs = signs.or(lanes).or(LongVector.broadcast(LONGS, length - 1L).sub(lanes));
        }
        long evenBins = bins.and(EVEN_BYTES).reduceLanes(ADD);
        long oddBins = bins.lanewise(LSHR, Byte.SIZE).and(EVEN_BYTES).reduceLanes(ADD);
        long combinedSigns = signs.reduceLanes(OR);
        for (int bin = 0; bin < BIN_COUNT; bin += 2) {
            counts[bin] += (char) (evenBins >>> (bin * Byte.SIZE));
            counts[bin + 1] += (char) (oddBins >>> (bin * Byte.SIZE));
        }
        return combinedSigns;
    }

    public static SimdLoops createWarmUp(RandomGenerator random) {
        long[] indexes = random.longs(SimdLoops.MAX_COUNT, 0, BIN_COUNT).toArray();
        long[] counts = new long[BIN_COUNT];
        return count -> counts[0] += countChunk(indexes, 0, count, BIN_COUNT, counts);
    }
}
