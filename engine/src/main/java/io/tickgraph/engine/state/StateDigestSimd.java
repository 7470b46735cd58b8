package io.tickgraph.engine.state;

import static io.tickgraph.engine.jit.SimdLanes.LANE_COUNT;
import static io.tickgraph.engine.jit.SimdLanes.LONGS;
import static io.tickgraph.engine.jit.SimdLanes.load;
import static io.tickgraph.engine.jit.SimdLanes.mix64;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.tickgraph.engine.jit.SimdLoops;
import java.util.random.RandomGenerator;
import jdk.incubator.vector.LongVector;

/** The vector form of {@link StateDigest#sumChanges}, for a multiple of {@code VectorApi.STEP} writes. */
public final class StateDigestSimd {
    private StateDigestSimd() {}

    static long sumChanges(long[] vertexIds, long saltOffset, long[] oldBits, long[] newBits, int count) {
        LongVector sums = LongVector.zero(LONGS);
        for (int index = 0; index < count; index += LANE_COUNT) {
            LongVector salts = mix64(load(vertexIds, index).add(saltOffset));
            sums = sums.add(mix64(salts.lanewise(XOR, load(newBits, index)))
                    .sub(mix64(salts.lanewise(XOR, load(oldBits, index)))));
        }
        return sums.reduceLanes(ADD);
    }

    public static SimdLoops createWarmUp(RandomGenerator random) {
        long[] words = random.longs(SimdLoops.MAX_COUNT).toArray();
        return count -> words[0] += sumChanges(words, count, words, words, count);
    }
}
