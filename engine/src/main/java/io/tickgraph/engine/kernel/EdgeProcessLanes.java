package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.jit.SimdLanes.LOW_HALF;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.LongVector;

/**
 * The vector forms of {@link EdgeProcess}, which are inlined like those of {@link io.tickgraph.engine.jit.SimdLanes}. Doubles are
 * passed as their bits. AVX2 cannot convert integers to them, so they are assembled from bits.
 */
final class EdgeProcessLanes {
    static final long ONE_BITS = Double.doubleToRawLongBits(1);

    private static final long UNIT_BITS = Double.doubleToRawLongBits(0x1p-53);
    private static final int EXPONENT_BITS = 12;

    private EdgeProcessLanes() {}

    /** {@code leadingBytes} has them as its highest bytes, and no other bit. */
    static LongVector computeFirstSurvivals(LongVector leadingBytes, LongVector edgeKeys) {
        LongVector bits = leadingBytes.or(edgeKeys.lanewise(LSHR, Byte.SIZE));
        // The mantissa of 1 + x holds 52 of the 53 bits. All differences are exact.
        LongVector lastBits =
                bits.lanewise(LSHR, EXPONENT_BITS - 1).and(1).neg().and(UNIT_BITS);
        return bits.lanewise(LSHR, EXPONENT_BITS)
                .or(ONE_BITS | Long.MIN_VALUE)
                .reinterpretAsDoubles()
                .add(2)
                .sub(lastBits.reinterpretAsDoubles())
                .reinterpretAsLongs();
    }

    static LongVector selectOffsets(LongVector bits, LongVector tickCounts) {
        return bits.and(LOW_HALF).mul(tickCounts.and(LOW_HALF)).lanewise(LSHR, Integer.SIZE);
    }

    static LongVector computeNextSurvivals(LongVector survivals, LongVector bits) {
        return bits.lanewise(LSHR, Integer.SIZE)
                .lanewise(LSHL, Integer.SIZE - EXPONENT_BITS)
                .or(ONE_BITS | Long.MIN_VALUE | (1L << (Integer.SIZE - EXPONENT_BITS - 1)))
                .reinterpretAsDoubles()
                .add(2)
                .mul(survivals.reinterpretAsDoubles())
                .reinterpretAsLongs();
    }
}
