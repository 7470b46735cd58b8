package io.tickgraph.engine.shard;

import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LANE_INDEXES;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static jdk.incubator.vector.VectorOperators.ASHR;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.NE;

import io.tickgraph.engine.jit.SimdLoops;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/** The vector forms of {@link BlockLoops}, for a multiple of {@code VectorApi.STEP} rows. */
final class BlockLoopsSimd {
    private BlockLoopsSimd() {}

    static int listNonZero(long[] conditions, int count, long[] rows) {
        int size = 0;
        for (int row = 0; row < count; row += LANE_COUNT) {
            VectorMask<Long> selected = load(conditions, row).compare(NE, 0);
            LANE_INDEXES.add(row).compress(selected).intoArray(rows, size);
            size += selected.trueCount();
        }
        return size;
    }

    /** The table has 16 signed bytes, from the highest of {@code firstWord} to the lowest of {@code secondWord}. */
    static void lookUpBytes(long firstWord, long secondWord, long[] indexes, int count, long[] output) {
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector lanes = load(indexes, row);
            LongVector.broadcast(LONGS, firstWord)
                    .blend(secondWord, lanes.compare(GE, Long.BYTES))
                    .lanewise(LSHL, lanes.lanewise(LSHL, 3))
                    .lanewise(ASHR, Long.SIZE - Byte.SIZE)
                    .intoArray(output, row);
        }
    }

    static SimdLoops createWarmUp(RandomGenerator random) {
        long[] indexes = random.longs(SimdLoops.MAX_COUNT, 0, 2 * Long.BYTES).toArray();
        long[] output = new long[SimdLoops.MAX_COUNT];
        return count -> lookUpBytes(listNonZero(indexes, count, output), count, indexes, count, output);
    }
}
