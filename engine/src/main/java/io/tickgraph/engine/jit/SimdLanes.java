package io.tickgraph.engine.jit;

import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.XOR;

import io.tickgraph.api.Hashing;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/**
 * What the {@code *Simd} classes share. A vector that passes through a call is allocated, so a compiler directive inlines these
 * methods, and no other method takes or returns one.
 */
public final class SimdLanes {
    public static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
    public static final int LANE_COUNT = LONGS.length();

    public static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
    public static final int INT_LANE_COUNT = INTS.length();
    public static final IntVector INT_LANE_INDEXES = IntVector.zero(INTS).addIndex(1);

    /** Each lane has its index. */
    public static final LongVector LANE_INDEXES = LongVector.zero(LONGS).addIndex(1);

    public static final long LOW_HALF = 0xFFFF_FFFFL;

    private static final VectorSpecies<Integer> HALF_INTS =
            VectorSpecies.of(int.class, VectorShape.forBitSize(LONGS.vectorBitSize() / 2));

    private SimdLanes() {}

    public static LongVector load(long[] values, int first) {
        return LongVector.fromArray(LONGS, values, first);
    }

    public static LongVector load(int[] values, int first) {
        return (LongVector) IntVector.fromArray(HALF_INTS, values, first).convertShape(I2L, LONGS, 0);
    }

    public static IntVector loadInts(int[] values, int first) {
        return IntVector.fromArray(INTS, values, first);
    }

    /** Stores the low half of each lane. */
    public static void storeInts(LongVector values, int[] output, int first) {
        ((IntVector) values.convertShape(L2I, HALF_INTS, 0)).intoArray(output, first);
    }

    /**
     * Returns the sum of 32-bit units, each times twice its index plus one, from the sums over consecutive vectors of both units
     * of a lane, of the prefixes of those sums, and of the high units. {@code endIndex} follows the last unit.
     */
    public static long weighSums(LongVector sums, LongVector prefixSums, LongVector highSums, long endIndex) {
        return LANE_INDEXES
                .mul(4)
                .add(2 * endIndex + 1)
                .mul(sums)
                .add(highSums.add(highSums).sub(prefixSums.mul(4L * LANE_COUNT)))
                .reduceLanes(ADD);
    }

    /** See {@link Hashing#mix64}. */
    public static LongVector mix64(LongVector value) {
        LongVector mixed = value.lanewise(XOR, value.lanewise(LSHR, 30)).mul(0xBF58476D1CE4E5B9L);
        mixed = mixed.lanewise(XOR, mixed.lanewise(LSHR, 27)).mul(0x94D049BB133111EBL);
        return mixed.lanewise(XOR, mixed.lanewise(LSHR, 31));
    }
}
