package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LANE_INDEXES;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.LOW_HALF;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static io.tickgraph.engine.jit.SimdLanes.storeInts;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHR;

import io.tickgraph.engine.jit.SimdLoops;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.graph.RankedRows;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/** The vector form of {@link RankedRows#resolveEdges} for the local edges of a shard with contiguous ids. */
public final class SenderRowsSimd {
    private SenderRowsSimd() {}

    /**
     * Stores the offset and the record without a target of each local edge, and returns their number. Moves the other {@code
     * locations} to the front. {@code rows} is scratch space.
     */
    static int selectLocalEdges(
            long[] localRanges,
            long[] sourceOffsets,
            long[] locations,
            int count,
            int[] rows,
            long[] offsets,
            long[] records) {
        LongVector.zero(LONGS).intoArray(locations, count);
        for (int index = 0; index < count; index += LANE_COUNT) {
            storeInts(load(locations, index).lanewise(LSHR, Integer.SIZE).and(Character.MAX_VALUE), rows, index);
        }
        int localCount = 0;
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector edges = load(locations, index);
            LongVector ranges = LongVector.fromArray(LONGS, localRanges, 0, rows, index);
            LongVector sources = LongVector.fromArray(LONGS, sourceOffsets, 0, rows, index);
            LongVector localIndexes = edges.and(LOW_HALF).sub(ranges.lanewise(LSHR, Integer.SIZE));
            // The sign is set unless the index is in the range and the lane is in use.
            VectorMask<Long> isLocal = localIndexes
                    .or(ranges.and(LOW_HALF).sub(1).sub(localIndexes))
                    .or(LANE_INDEXES.neg().add(count - index - 1L))
                    .compare(GE, 0);
            sources.and(LOW_HALF)
                    .add(localIndexes)
                    .add(localIndexes.add(localIndexes))
                    .compress(isLocal)
                    .intoArray(offsets, localCount);
            edges.and(RankedRows.TAG_MASK)
                    .or(sources.and(~LOW_HALF))
                    .compress(isLocal)
                    .intoArray(records, localCount);
            // The surplus lanes overwrite only what this iteration has loaded.
            edges.compress(isLocal.not()).intoArray(locations, index - localCount);
            localCount += isLocal.trueCount();
        }
        return localCount;
    }

    public static SimdLoops createWarmUp(RandomGenerator random) {
        int capacity = SimdLoops.MAX_COUNT + VectorApi.STEP;
        long[] ranges = random.longs(capacity, 0, 40).toArray();
        long[] ranks = random.longs(capacity, 0, 10).toArray();
        long[][] columns = new long[3][capacity];
        int[] rows = new int[capacity];
        return count -> {
            System.arraycopy(ranks, 0, columns[0], 0, count);
            rows[0] = selectLocalEdges(ranges, ranges, columns[0], count - count % 3, rows, columns[1], columns[2]);
        };
    }
}
