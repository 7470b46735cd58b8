package io.tickgraph.cli.sweep;

import java.util.Arrays;
import org.apache.commons.math3.distribution.TDistribution;
import org.apache.commons.math3.stat.StatUtils;
import org.apache.commons.math3.stat.descriptive.rank.Percentile;

/** Statistics of a sample that has one value per replicate. */
public final class Statistics {
    private static final double[] LEVELS = {0.05, 0.25, 0.5, 0.75, 0.95};

    private Statistics() {}

    /** A mean with its 95% Student t confidence interval, whose bounds are NaN for a single value. */
    record MeanEstimate(double mean, double low, double high) {}

    static MeanEstimate estimateMean(double[] sample) {
        double mean = Arrays.stream(sample).average().orElse(Double.NaN);
        double margin = sample.length < 2
                ? Double.NaN
                : new TDistribution(null, sample.length - 1).inverseCumulativeProbability(0.975)
                        * Math.sqrt(StatUtils.variance(sample) / sample.length);
        return new MeanEstimate(mean, mean - margin, mean + margin);
    }

    /** Returns the 5%, 25%, 50%, 75% and 95% quantiles. */
    public static double[] computeQuantiles(double[] sample) {
        return computeQuantiles(sample, LEVELS);
    }

    /** Interpolates linearly, as R and NumPy do by default. The quantiles of an empty sample are NaN. */
    static double[] computeQuantiles(double[] sample, double[] levels) {
        Percentile estimator = new Percentile().withEstimationType(Percentile.EstimationType.R_7);
        estimator.setData(sample);
        return Arrays.stream(levels)
                .map(level -> level == 0 ? StatUtils.min(sample) : estimator.evaluate(100 * level))
                .toArray();
    }
}
