package io.tickgraph.engine.kernel;

import static io.tickgraph.api.Hashing.GAMMA;
import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static io.tickgraph.engine.jit.SimdLanes.mix64;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.LSHL;

import io.tickgraph.engine.jit.SimdLoops;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.LongVector;

/** The vector forms of the loops of {@link Draws}, for a multiple of {@code VectorApi.STEP} rows. */
public final class DrawsSimd {
    private DrawsSimd() {}

    static void drawForStays(long key, long[] ids, long[] episodes, long[] states, int count, long[] output) {
        for (int row = 0; row < count; row += LANE_COUNT) {
            LongVector positions =
                    load(states, row).lanewise(LSHL, Integer.SIZE).or(load(episodes, row));
            mix64(mix64(positions.mul(GAMMA).add(key)).add(load(ids, row).mul(GAMMA)))
                    .intoArray(output, row);
        }
    }

    static long hashWords(long[] words, int start, int count, long[] output) {
        LongVector sums = LongVector.zero(LONGS);
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector hashes = mix64(load(words, start + index));
            hashes.intoArray(output, index);
            sums = sums.add(hashes);
        }
        return sums.reduceLanes(ADD);
    }

    public static SimdLoops createWarmUp(RandomGenerator random) {
        long[] words = random.longs(SimdLoops.MAX_COUNT).toArray();
        return count -> drawForStays(hashWords(words, 0, count, words), words, words, words, count, words);
    }
}
