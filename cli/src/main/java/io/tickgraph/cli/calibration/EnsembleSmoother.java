package io.tickgraph.cli.calibration;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.linear.QRDecomposition;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.linear.RealVector;
import org.apache.commons.math3.random.RandomGenerator;
import org.apache.commons.math3.stat.StatUtils;

/**
 * An iterative ensemble smoother for a stochastic model. Each update linearizes the model by regression on the runs near the
 * current posterior, and conditions the prior on the data under that linear model. The parameters are coordinates with
 * independent standard normal priors. See journal/calibration.md.
 *
 * <p>A member's error of estimation comes from a linear model that was fitted without it. The spread of the ensemble therefore
 * includes the errors of the fit and the correlations between series, which the linear model ignores.
 */
final class EnsembleSmoother {
    private static final int FOLD_COUNT = 5;

    /** An earlier run is used up to this multiple of the squared distance that contains 90% of the last generation. */
    private static final double MAX_RELATIVE_DISTANCE = 2;

    private final double[][] observedFeatures;
    private final int parameterCount;
    private final RandomGenerator random;
    private final List<Run> runs = new ArrayList<>();
    private List<List<Integer>> parameterIndexesBySeries;
    private RealVector mean;

    /** The posterior covariance is the sum of the squares of these two, in the Joseph form, which holds for any gain. */
    private RealMatrix priorFactor;

    /** The error of estimation of each run of the last update, divided by the square root of their number. */
    private RealMatrix errorFactor;

    /** The features of one simulated series over the error of observation: their means, their variances, and one draw. */
    record Features(double[] means, double[] variances, double[] draw) {}

    /** One member of a generation, with an element of {@code features} per series. */
    record Run(double[] coordinates, List<Features> features) {}

    /** @param inverseHessian the posterior covariance if the linear model were exact */
    private record LinearModel(
            List<SeriesRegression> regressions, List<RealMatrix> weights, RealMatrix inverseHessian) {
        /** Applies the Kalman gain to the difference between {@code features} and the prediction at {@code coordinates}. */
        RealVector computeCorrection(double[][] features, double[] coordinates) {
            RealVector gradient = MatrixUtils.createRealVector(new double[coordinates.length]);
            for (int series = 0; series < features.length; series++) {
                SeriesRegression regression = regressions.get(series);
                gradient = gradient.add(weights.get(series)
                        .preMultiply(MatrixUtils.createRealVector(features[series])
                                .subtract(regression.intercept())
                                .subtract(regression.slopes().operate(MatrixUtils.createRealVector(coordinates)))));
            }
            return inverseHessian.operate(gradient);
        }
    }

    EnsembleSmoother(double[][] observedFeatures, int parameterCount, RandomGenerator random) {
        this.observedFeatures = observedFeatures;
        this.parameterCount = parameterCount;
        this.random = random;
        parameterIndexesBySeries = Collections.nCopies(observedFeatures.length, List.of());
        mean = MatrixUtils.createRealVector(new double[parameterCount]);
        priorFactor = MatrixUtils.createRealIdentityMatrix(parameterCount);
        errorFactor = MatrixUtils.createRealMatrix(1, parameterCount);
    }

    /** Draws from the normal distribution with the posterior's mean and covariance; before the first update, from the prior. */
    double[] drawProposal() {
        return drawPriorPart()
                .add(errorFactor.preMultiply(drawNormalVector(errorFactor.getRowDimension())))
                .toArray();
    }

    /**
     * Draws a posterior sample that compensates for the random deviation of the last generation's run {@code runIndex}, and so
     * fits the data best with that run's seed. As proposals, such samples would pass each outlier on to the next generation.
     */
    double[] drawSample(int runIndex) {
        return drawPriorPart()
                .subtract(errorFactor.getRowVector(runIndex).mapMultiply(Math.sqrt(errorFactor.getRowDimension())))
                .toArray();
    }

    /** The seeds of {@code generation} must be independent of its coordinates. */
    void updatePosterior(List<Run> generation) {
        List<Run> trainingRuns = selectTrainingRuns(generation);
        runs.addAll(generation);
        LinearModel model = fitModel(trainingRuns);
        double[][] errors = new double[trainingRuns.size()][];
        for (int fold = 0; fold < FOLD_COUNT; fold++) {
            int heldOutFold = fold;
            LinearModel foldModel = fitModel(IntStream.range(0, errors.length)
                    .filter(index -> index % FOLD_COUNT != heldOutFold)
                    .mapToObj(trainingRuns::get)
                    .toList());
            for (int index = fold; index < errors.length; index += FOLD_COUNT) {
                Run run = trainingRuns.get(index);
                errors[index] = foldModel
                        .computeCorrection(
                                run.features.stream().map(Features::draw).toArray(double[][]::new), run.coordinates)
                        .toArray();
            }
        }
        parameterIndexesBySeries = model.regressions.stream()
                .map(SeriesRegression::parameterIndexes)
                .toList();
        mean = model.computeCorrection(observedFeatures, new double[parameterCount]);
        priorFactor = model.inverseHessian; // Equals I - gain × slopes.
        errorFactor = MatrixUtils.createRealMatrix(errors).scalarMultiply(1 / Math.sqrt(errors.length));
    }

    private RealVector drawPriorPart() {
        return mean.add(priorFactor.operate(drawNormalVector(parameterCount)));
    }

    private RealVector drawNormalVector(int length) {
        return MatrixUtils.createRealVector(
                DoubleStream.generate(random::nextGaussian).limit(length).toArray());
    }

    /** Returns {@code generation}, then the earlier runs near it. Selecting by the features would bias the regression. */
    private List<Run> selectTrainingRuns(List<Run> generation) {
        var solver = new QRDecomposition(
                        priorFactor.power(2).add(errorFactor.transpose().multiply(errorFactor)))
                .getSolver();
        Function<Run, Double> computeDistance = run -> {
            RealVector offset = MatrixUtils.createRealVector(run.coordinates).subtract(mean);
            return offset.dotProduct(solver.solve(offset));
        };
        double maxDistance = MAX_RELATIVE_DISTANCE
                * StatUtils.percentile(
                        generation.stream().mapToDouble(computeDistance::apply).toArray(), 90);
        var selected = new ArrayList<>(generation);
        runs.stream().filter(run -> computeDistance.apply(run) <= maxDistance).forEach(selected::add);
        return selected;
    }

    private LinearModel fitModel(List<Run> trainingRuns) {
        RealMatrix coordinates = createMatrix(trainingRuns, Run::coordinates);
        List<SeriesRegression> regressions = IntStream.range(0, observedFeatures.length)
                .parallel()
                .mapToObj(series -> SeriesRegression.fitSeries(
                        coordinates,
                        createMatrix(trainingRuns, run -> run.features.get(series).means),
                        Arrays.stream(createMatrix(trainingRuns, run -> run.features.get(series).variances)
                                        .transpose()
                                        .getData())
                                .mapToDouble(StatUtils::mean)
                                .toArray(),
                        parameterIndexesBySeries.get(series)))
                .toList();
        List<RealMatrix> weights =
                regressions.stream().map(SeriesRegression::computeWeights).toList();
        RealMatrix hessian = MatrixUtils.createRealIdentityMatrix(parameterCount);
        for (int series = 0; series < weights.size(); series++) {
            hessian = hessian.add(regressions.get(series).slopes().transpose().multiply(weights.get(series)));
        }
        return new LinearModel(
                regressions, weights, new QRDecomposition(hessian).getSolver().getInverse());
    }

    private static RealMatrix createMatrix(List<Run> rows, Function<Run, double[]> getRow) {
        return MatrixUtils.createRealMatrix(rows.stream().map(getRow).toArray(double[][]::new));
    }
}
