package io.tickgraph.cli.calibration;

import io.tickgraph.cli.sweep.ObservationNoise;
import io.tickgraph.scenario.ObservationModel;
import java.util.Arrays;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.random.RandomGenerator;
import org.apache.commons.math3.stat.StatUtils;
import org.apache.commons.math3.util.FastMath;

/**
 * Turns a series into the features that the sampler compares: sums of consecutive values, on a scale on which their errors are
 * nearly normal and exponential growth is linear.
 */
final class SeriesFeatures {
    /** A generation must estimate the covariance of this many features. */
    private static final int MAX_FEATURE_COUNT = 20;

    /** The scale is the square root well below this count, and the logarithm well above it. */
    private static final double TRANSITION_COUNT = 10;

    /** Anscombe's offset, which stabilizes the variance of small counts. */
    private static final double COUNT_OFFSET = 0.375;

    private static final int DRAW_COUNT = 8;

    private SeriesFeatures() {}

    static double[] computeFeatures(ObservationModel model, double[] reportedValues) {
        double[] features = new double[Math.min(reportedValues.length, MAX_FEATURE_COUNT)];
        for (int index = 0; index < features.length; index++) {
            int start = index * reportedValues.length / features.length;
            int length = (index + 1) * reportedValues.length / features.length - start;
            double sum = StatUtils.sum(reportedValues, start, length);
            features[index] = model.reportsCounts()
                    ? FastMath.asinh(Math.sqrt((sum + COUNT_OFFSET) / TRANSITION_COUNT))
                    : FastMath.asinh(sum / (TRANSITION_COUNT * Math.max(model.scale(), model.sd())));
        }
        return features;
    }

    /** Averages over the error of observation, which a single draw would add to the error of the regression. */
    static EnsembleSmoother.Features simulateFeatures(
            ObservationModel model, double[] simulatedValues, RandomGenerator random) {
        double[][] draws = new double[DRAW_COUNT][];
        Arrays.setAll(draws, _ -> computeFeatures(model, drawReportedValues(model, simulatedValues, random)));
        double[][] drawsByFeature =
                MatrixUtils.createRealMatrix(draws).transpose().getData();
        // The population variance lacks exactly the variance of the mean, which the regression's residuals have.
        return new EnsembleSmoother.Features(
                Arrays.stream(drawsByFeature).mapToDouble(StatUtils::mean).toArray(),
                Arrays.stream(drawsByFeature)
                        .mapToDouble(StatUtils::populationVariance)
                        .toArray(),
                draws[0]);
    }

    static double[] drawReportedValues(ObservationModel model, double[] simulatedValues, RandomGenerator random) {
        return Arrays.stream(simulatedValues)
                .map(value -> ObservationNoise.drawValue(model, value, random))
                .toArray();
    }
}
