package io.tickgraph.models.epidemic;

/** A distribution of a real number X. */
@FunctionalInterface
interface ContinuousDistribution {
    /** Returns P(X > x). */
    double computeSurvival(double x);

    static ContinuousDistribution createGamma(double shape, double scale) {
        return x -> SpecialFunctions.computeGammaSurvival(shape, x / scale);
    }

    static ContinuousDistribution createLogNormal(double logMean, double logStandardDeviation) {
        return x -> SpecialFunctions.computeNormalSurvival((StrictMath.log(x) - logMean) / logStandardDeviation);
    }

    /** Returns a quantile of a positive X, by bisection over all floats. */
    default float computeQuantile(double probability) {
        int low = 0;
        int high = Float.floatToRawIntBits(Float.MAX_VALUE);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (computeSurvival(Float.intBitsToFloat(middle)) <= 1 - probability) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return Float.intBitsToFloat(low);
    }
}
