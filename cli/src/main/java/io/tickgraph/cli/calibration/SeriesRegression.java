package io.tickgraph.cli.calibration;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.math3.linear.EigenDecomposition;
import org.apache.commons.math3.linear.MatrixUtils;
import org.apache.commons.math3.linear.QRDecomposition;
import org.apache.commons.math3.linear.RealMatrix;
import org.apache.commons.math3.linear.RealVector;
import org.apache.commons.math3.stat.StatUtils;

/**
 * A linear model of one series' features: {@code intercept + slopes × coordinates + error}, fitted by least squares.
 *
 * @param parameterIndexes the parameters that affect the series
 * @param slopes a row per feature and a column per parameter; 0 outside {@code parameterIndexes}
 * @param errorCovariance includes the model's randomness, its nonlinearity and the error of observation
 */
record SeriesRegression(
        List<Integer> parameterIndexes, RealVector intercept, RealMatrix slopes, RealMatrix errorCovariance) {
    /** A parameter's effect on a series is mostly a change of its level and growth rate, so of two principal components. */
    private static final int COMPONENT_COUNT = 2;

    /** The 97% quantile of the chi-squared distribution with {@link #COMPONENT_COUNT} degrees of freedom. */
    private static final double MIN_SELECTION_SCORE = 7;

    private static final int MIN_RUNS_PER_PARAMETER = 4;
    private static final double MIN_VARIANCE = 1e-6;
    private static final double MIN_SHRINKAGE = 1e-3;

    /**
     * Selects parameters forwards, starting with {@code knownIndexes}. Omitting the others keeps the spurious slopes of a small
     * ensemble out of the update, as localization does.
     *
     * @param coordinates a row per run and a column per parameter
     * @param features a row per run: the means of its features over the error of observation
     * @param noiseVariances the variance of each feature from that error
     */
    static SeriesRegression fitSeries(
            RealMatrix coordinates, RealMatrix features, double[] noiseVariances, List<Integer> knownIndexes) {
        int runCount = coordinates.getRowDimension();
        int maxCount = Math.min(coordinates.getColumnDimension(), runCount / MIN_RUNS_PER_PARAMETER);
        // Modified Gram-Schmidt: both matrices stay orthogonal to the intercept and to the selected parameters.
        RealMatrix candidates = centerColumns(coordinates);
        RealMatrix residuals = centerColumns(features);
        var selected = new ArrayList<Integer>();
        while (selected.size() < maxCount) {
            int index = selected.size() < knownIndexes.size()
                    ? knownIndexes.get(selected.size())
                    : findBestCandidate(candidates, residuals, noiseVariances, selected);
            if (index < 0) {
                break;
            }
            selected.add(index);
            RealVector direction = candidates.getColumnVector(index).unitVector();
            residuals = residuals.subtract(direction.outerProduct(residuals.preMultiply(direction)));
            candidates = candidates.subtract(direction.outerProduct(candidates.preMultiply(direction)));
        }
        RealMatrix design =
                MatrixUtils.createRealMatrix(runCount, 1 + selected.size()).scalarAdd(1);
        for (int column = 0; column < selected.size(); column++) {
            design.setColumn(1 + column, coordinates.getColumn(selected.get(column)));
        }
        RealMatrix coefficients = new QRDecomposition(design).getSolver().solve(features);
        RealMatrix slopes =
                MatrixUtils.createRealMatrix(features.getColumnDimension(), coordinates.getColumnDimension());
        for (int column = 0; column < selected.size(); column++) {
            slopes.setColumn(selected.get(column), coefficients.getRow(1 + column));
        }
        return new SeriesRegression(
                selected,
                coefficients.getRowVector(0),
                slopes,
                estimateCovariance(residuals, noiseVariances, selected.size()));
    }

    /** Returns {@code errorCovariance⁻¹ × slopes}. */
    RealMatrix computeWeights() {
        return new QRDecomposition(errorCovariance).getSolver().solve(slopes);
    }

    /** Returns -1 if no parameter explains a significant part of the leading principal components of {@code residuals}. */
    private static int findBestCandidate(
            RealMatrix candidates, RealMatrix residuals, double[] noiseVariances, List<Integer> selected) {
        RealMatrix covariance = estimateCovariance(residuals, noiseVariances, selected.size());
        RealMatrix inverseScales = computeInverseScales(covariance);
        RealMatrix correlation = inverseScales.multiply(covariance).multiply(inverseScales);
        // The decomposition sorts the eigenvalues, descending, only for an exactly symmetric matrix.
        var decomposition =
                new EigenDecomposition(correlation.add(correlation.transpose()).scalarMultiply(0.5));
        double[] scores = new double[candidates.getColumnDimension()];
        for (int component = 0; component < Math.min(COMPONENT_COUNT, noiseVariances.length); component++) {
            RealVector products = candidates.preMultiply(
                    residuals.operate(inverseScales.operate(decomposition.getEigenvector(component))));
            for (int index = 0; index < scores.length; index++) {
                scores[index] += products.getEntry(index)
                        * products.getEntry(index)
                        / decomposition.getRealEigenvalue(component)
                        / (StatUtils.sumSq(candidates.getColumn(index)) + MIN_VARIANCE);
            }
        }
        return IntStream.range(0, scores.length)
                .filter(index -> scores[index] >= MIN_SELECTION_SCORE && !selected.contains(index))
                .reduce((best, index) -> scores[index] > scores[best] ? index : best)
                .orElse(-1);
    }

    /** Shrinks the correlations towards 0 with the intensity of Schäfer and Strimmer (2005), target D. */
    private static RealMatrix estimateCovariance(RealMatrix residuals, double[] noiseVariances, int slopeCount) {
        int runCount = residuals.getRowDimension();
        RealMatrix covariance =
                residuals.transpose().multiply(residuals).scalarMultiply(1.0 / (runCount - 1 - slopeCount));
        for (int index = 0; index < noiseVariances.length; index++) {
            covariance.addToEntry(index, index, noiseVariances[index] + MIN_VARIANCE);
        }
        double[][] columns =
                residuals.multiply(computeInverseScales(covariance)).transpose().getData();
        double varianceSum = 0;
        double squareSum = Double.MIN_NORMAL;
        double[] products = new double[runCount];
        for (int first = 0; first < columns.length; first++) {
            for (int second = 0; second < first; second++) {
                for (int run = 0; run < runCount; run++) {
                    products[run] = columns[first][run] * columns[second][run];
                }
                double correlation = StatUtils.mean(products);
                varianceSum += StatUtils.variance(products, correlation) / runCount;
                squareSum += correlation * correlation;
            }
        }
        double shrinkage = Math.clamp(varianceSum / squareSum, MIN_SHRINKAGE, 1);
        RealMatrix shrunk = covariance.scalarMultiply(1 - shrinkage);
        for (int index = 0; index < columns.length; index++) {
            shrunk.setEntry(index, index, covariance.getEntry(index, index));
        }
        return shrunk;
    }

    private static RealMatrix computeInverseScales(RealMatrix covariance) {
        return MatrixUtils.createRealDiagonalMatrix(IntStream.range(0, covariance.getRowDimension())
                .mapToDouble(index -> 1 / Math.sqrt(covariance.getEntry(index, index)))
                .toArray());
    }

    private static RealMatrix centerColumns(RealMatrix matrix) {
        return MatrixUtils.createRealMatrix(Arrays.stream(matrix.transpose().getData())
                        .map(column -> MatrixUtils.createRealVector(column)
                                .mapSubtract(StatUtils.mean(column))
                                .toArray())
                        .toArray(double[][]::new))
                .transpose();
    }
}
