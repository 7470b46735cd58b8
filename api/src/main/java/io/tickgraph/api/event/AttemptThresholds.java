package io.tickgraph.api.event;

import static io.tickgraph.api.event.AttemptProcess.POISSON_LIMIT;
import static io.tickgraph.api.event.AttemptProcess.WINDOW_TICKS;

import java.util.function.DoublePredicate;
import java.util.stream.IntStream;

/**
 * Selects, encodes and compares thresholds, nearly always without their logarithm. An encoded threshold has the product P of
 * docs/transmission-methods.md, the <b>survival</b>, and the length of its window. A <b>high</b> threshold is that of a tick
 * without a point, and its survival is one uniform value.
 */
public final class AttemptThresholds {
    /** No encoded threshold has this value. */
    public static final long NONE = 0;

    public static final int LENGTH_BITS = 6;
    private static final int HIGH_CODE = (1 << LENGTH_BITS) - 1;
    private static final long ONE_BITS = Double.doubleToRawLongBits(1);

    // Both cover the rounding of a few operations.
    public static final double ABSOLUTE_MARGIN = 0x1p-46;
    private static final double RELATIVE_MARGIN = 1 + 0x1p-40;

    /** The exponent n of the bound {@code (1 - x / n)^n <= exp(-x)}. */
    public static final int EXPONENT = 16;

    // By the low bits of an encoded threshold.
    private static final double[] DIVISORS = IntStream.rangeClosed(0, HIGH_CODE)
            .mapToDouble(code -> code == HIGH_CODE ? 1 : code)
            .toArray();
    private static final double[] SUMMANDS = IntStream.rangeClosed(0, HIGH_CODE)
            .mapToDouble(code -> code == HIGH_CODE ? POISSON_LIMIT : 0)
            .toArray();

    /** By the length of a window, the highest survival that is not a point of its process. */
    private static final double[] LAST_SURVIVALS = IntStream.rangeClosed(0, WINDOW_TICKS)
            .mapToDouble(length ->
                    findMaxFailing(0x1p-53, survival -> decode(encodePoint(survival, length)) < POISSON_LIMIT))
            .toArray();

    private AttemptThresholds() {}

    /** {@code survival} is in 2^-53..1. */
    public static long encodePoint(double survival, long tickCount) {
        return ((ONE_BITS - Double.doubleToRawLongBits(survival)) << LENGTH_BITS) | tickCount;
    }

    public static long encodeHigh(double survival) {
        return encodePoint(survival, HIGH_CODE);
    }

    public static double decode(long threshold) {
        int code = (int) threshold & HIGH_CODE;
        return SUMMANDS[code] - StrictMath.log(getSurvival(threshold)) / DIVISORS[code];
    }

    /** Returns the survival that a point must exceed to be an attempt. Every point below {@code bound} does. */
    public static double computeMinSurvival(double bound, int tickCount) {
        return bound > POISSON_LIMIT ? LAST_SURVIVALS[tickCount] : boundExponential(bound * tickCount);
    }

    /** Likewise for a high threshold, if {@code bound} exceeds {@link AttemptProcess#POISSON_LIMIT}. */
    public static double computeMinHighSurvival(double bound) {
        return boundExponential(Math.min(bound - POISSON_LIMIT, EXPONENT));
    }

    /** Returns a value below {@code exp(-mean)}, for a {@code mean} in 0..16. */
    public static double boundExponential(double mean) {
        double power = 1 - mean * (1.0 / EXPONENT);
        power *= power;
        power *= power;
        power *= power;
        return power * power - ABSOLUTE_MARGIN;
    }

    /** Returns all ones if {@code decode(threshold) < hazard}, and otherwise 0. Its branch is predictable. */
    public static long maskBelow(long threshold, double hazard) {
        int code = (int) threshold & HIGH_CODE;
        double survival = getSurvival(threshold);
        double mean = (hazard - SUMMANDS[code]) * DIVISORS[code];
        // 2 (1 - P) / (1 + P) <= -ln(P) <= (1 - P) (1 + P) / 2P
        double failureMargin = 2 * (1 - survival) - (mean * (1 + survival) * RELATIVE_MARGIN + ABSOLUTE_MARGIN);
        double successMargin =
                (1 - survival) * (1 + survival) * RELATIVE_MARGIN + ABSOLUTE_MARGIN - 2 * survival * mean;
        if (failureMargin * successMargin > 0) {
            return Double.doubleToRawLongBits(successMargin) >> (Long.SIZE - 1);
        }
        return decode(threshold) < hazard ? -1 : 0;
    }

    /** Bisects the survivals in {@code minSurvival..1}, of which the first fails. {@link StrictMath#log} is semi-monotonic. */
    public static double findMaxFailing(double minSurvival, DoublePredicate succeeds) {
        long low = Double.doubleToRawLongBits(minSurvival);
        for (long high = ONE_BITS; low < high; ) {
            long middle = (low + high + 1) >>> 1;
            if (succeeds.test(Double.longBitsToDouble(middle))) {
                high = middle - 1;
            } else {
                low = middle;
            }
        }
        return Double.longBitsToDouble(low);
    }

    private static double getSurvival(long threshold) {
        return Double.longBitsToDouble(ONE_BITS - (threshold >>> LENGTH_BITS));
    }
}
