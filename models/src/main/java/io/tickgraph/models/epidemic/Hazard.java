package io.tickgraph.models.epidemic;

/**
 * Fixed-point hazards. A hazard h causes an event with probability 1 - exp(-h), so independent exposures add, and
 * their integer sum does not depend on the order of the signals.
 */
final class Hazard {
    private static final int FRACTION_BITS = 56;
    private static final double ONE = 0x1p56;

    /** The saturation value. Its probability, 1 - exp(-48), is 1 at the resolution of the random values. */
    static final long CERTAIN = 48L << FRACTION_BITS;

    /** The rate of probability 1. */
    static final double CERTAIN_RATE = 1e100;

    private Hazard() {}

    /** Returns the rate with which an event has {@code probability} in one tick; finite, so that 0 * rate is 0. */
    static double convertToRate(double probability) {
        return probability < 1 ? -StrictMath.log1p(-probability) : CERTAIN_RATE;
    }

    /** Converts a non-negative {@code rate}, rounding up so that a positive rate never becomes 0. */
    static long quantizeRate(double rate) {
        return Math.min(CERTAIN, (long) Math.ceil(rate * ONE));
    }

    static long addSaturating(long first, long second) {
        return Math.min(CERTAIN, first + second);
    }

    /** Equals the saturating sum of {@code count} terms. */
    static long multiplySaturating(long hazard, long count) {
        long product = hazard * count;
        return Math.multiplyHigh(hazard, count) != 0 || product < 0 ? CERTAIN : Math.min(CERTAIN, product);
    }

    /** Returns true with probability 1 - exp(-hazard) over uniform {@code randomBits}. */
    static boolean causesEvent(long hazard, long randomBits) {
        long quantile = randomBits >>> (Long.SIZE - FRACTION_BITS);
        // h - h^2/2 <= 1 - exp(-h) <= h, so only a fraction h^2/2 of the draws evaluates the exponential.
        if (quantile >= hazard) {
            return false;
        }
        double rate = (double) hazard / ONE;
        return quantile < (long) ((double) hazard * (1 - 0.5 * rate))
                || quantile < (long) (-StrictMath.expm1(-rate) * ONE);
    }
}
