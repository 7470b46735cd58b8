package io.tickgraph.models.epidemic;

/** Survival functions built on {@link StrictMath} alone, so that every machine computes the same bits. */
final class SpecialFunctions {
    private static final double TOLERANCE = 1e-15;
    private static final int MAX_TERM_COUNT = 100_000;
    private static final double STIRLING_MINIMUM = 20;

    private SpecialFunctions() {}

    /** Returns P(Z > z) for a standard normal variable Z. */
    static double computeNormalSurvival(double z) {
        double tail = 0.5 * computeGammaSurvival(0.5, 0.5 * z * z);
        return z >= 0 ? tail : 1 - tail;
    }

    /** Returns P(X > x) for a gamma variable X of scale 1: the regularized upper incomplete gamma function. */
    static double computeGammaSurvival(double shape, double x) {
        if (x <= 0) {
            return 1;
        }
        if (x == Double.POSITIVE_INFINITY) {
            return 0;
        }
        double prefactor = StrictMath.exp(shape * StrictMath.log(x) - x - computeLogGamma(shape));
        return x < shape + 1
                ? Math.max(0, 1 - prefactor * sumLowerSeries(shape, x))
                : prefactor / evaluateContinuedFraction(shape, x);
    }

    private static double sumLowerSeries(double shape, double x) {
        double term = 1 / shape;
        double sum = term;
        for (int index = 1; index < MAX_TERM_COUNT && term > sum * TOLERANCE; index++) {
            term *= x / (shape + index);
            sum += term;
        }
        return sum;
    }

    /** Evaluates Legendre's continued fraction by Lentz's method. Requires {@code x >= shape + 1}. */
    private static double evaluateContinuedFraction(double shape, double x) {
        double value = x + 1 - shape;
        double numeratorRatio = value;
        double denominatorRatio = 0;
        for (int index = 1; index < MAX_TERM_COUNT; index++) {
            double numerator = index * (shape - index);
            double denominator = x + 1 - shape + 2 * index;
            denominatorRatio = 1 / (denominator + numerator * denominatorRatio);
            numeratorRatio = denominator + numerator / numeratorRatio;
            double correction = numeratorRatio * denominatorRatio;
            value *= correction;
            if (Math.abs(correction - 1) < TOLERANCE) {
                break;
            }
        }
        return value;
    }

    /** Applies Stirling's series after shifting {@code x} into the range in which its error is below 2e-15. */
    private static double computeLogGamma(double x) {
        double shifted = x;
        double product = 1;
        while (shifted < STIRLING_MINIMUM) {
            product *= shifted;
            shifted += 1;
        }
        double square = shifted * shifted;
        double series = (1.0 / 12 - (1.0 / 360 - (1.0 / 1260 - 1 / (1680 * square)) / square) / square) / shifted;
        return (shifted - 0.5) * StrictMath.log(shifted)
                - shifted
                + 0.5 * StrictMath.log(2 * Math.PI)
                + series
                - StrictMath.log(product);
    }
}
