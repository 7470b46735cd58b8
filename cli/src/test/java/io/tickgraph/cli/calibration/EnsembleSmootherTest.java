package io.tickgraph.cli.calibration;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.scenario.ObservationModel;
import io.tickgraph.scenario.ObservationModel.Likelihood;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.random.MersenneTwister;
import org.apache.commons.math3.random.RandomGenerator;
import org.apache.commons.math3.stat.StatUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class EnsembleSmootherTest {
    private static final int GENERATION_COUNT = 4;

    private final RandomGenerator random = new MersenneTwister(1);

    @Test
    void matchesTheExactPosteriorOfALinearModel() {
        // y = 2 x + N(0, 1) and y = 3 give x ~ N(1.2, 0.2). The second parameter has no effect.
        List<double[]> samples = drawPosterior(
                new double[][] {{3}},
                2,
                2000,
                (x, _) -> List.of(createExactFeatures(2 * x[0] + random.nextGaussian())));

        assertEquals(1.2, StatUtils.mean(selectColumn(samples, 0)), 0.05);
        assertEquals(0.2, StatUtils.variance(selectColumn(samples, 0)), 0.03);
        assertEquals(1, StatUtils.variance(selectColumn(samples, 1)), 0.1);
    }

    @Test
    void countsAnErrorThatAllSeriesShareOnce() {
        // Twenty copies of y = 2 x + N(0, 1). As independent series they would give the variance 1/81.
        List<double[]> samples = drawPosterior(new double[20][1], 1, 1000, (x, seriesCount) -> {
            EnsembleSmoother.Features features = createExactFeatures(2 * x[0] + random.nextGaussian());
            return Stream.generate(() -> features).limit(seriesCount).toList();
        });

        assertEquals(0.24, StatUtils.variance(selectColumn(samples, 0)), 0.05);
    }

    @Test
    void keepsThePriorIfTheModelIsConstant() {
        List<double[]> samples =
                drawPosterior(new double[][] {{5, 5}}, 1, 500, (_, _) -> List.of(createExactFeatures(0, 0)));

        assertEquals(0, StatUtils.mean(selectColumn(samples, 0)), 0.15);
        assertEquals(1, StatUtils.variance(selectColumn(samples, 0)), 0.2);
    }

    /** Three regions grow exponentially, each with its own level and rate, and a random factor. */
    @ParameterizedTest
    @EnumSource(Likelihood.class)
    void coversTrueValuesAtTheNominalRate(Likelihood likelihood) {
        var model = new ObservationModel(likelihood, 0.5, 20, 2, 0.1);
        int coveredCount = 0;
        double rateSdSum = 0;
        for (int trial = 0; trial < 40; trial++) {
            double[] truth =
                    DoubleStream.generate(random::nextGaussian).limit(6).toArray();
            double[][] observed = IntStream.range(0, 3)
                    .mapToObj(region -> SeriesFeatures.computeFeatures(
                            model, SeriesFeatures.drawReportedValues(model, simulateGrowth(truth, region), random)))
                    .toArray(double[][]::new);
            List<double[]> samples = drawPosterior(
                    observed,
                    6,
                    50,
                    (x, seriesCount) -> IntStream.range(0, seriesCount)
                            .mapToObj(
                                    region -> SeriesFeatures.simulateFeatures(model, simulateGrowth(x, region), random))
                            .toList());
            for (int index = 0; index < truth.length; index++) {
                double[] quantiles = Posterior.computeQuantiles(selectColumn(samples, index));
                coveredCount += quantiles[0] <= truth[index] && truth[index] <= quantiles[4] ? 1 : 0;
            }
            rateSdSum += Math.sqrt(StatUtils.variance(selectColumn(samples, 0)));
        }

        assertEquals(0.9, coveredCount / 240.0, 0.06);
        assertTrue(rateSdSum / 40 < 0.45, "mean posterior sd of a rate: " + rateSdSum / 40);
    }

    private double[] simulateGrowth(double[] coordinates, int region) {
        double logLevel = 2 + 0.7 * coordinates[3 + region] + 0.2 * random.nextGaussian();
        return IntStream.range(0, 8)
                .mapToDouble(week -> StrictMath.exp(logLevel + week * (0.5 + 0.2 * coordinates[region])))
                .toArray();
    }

    private List<double[]> drawPosterior(
            double[][] observed,
            int parameterCount,
            int memberCount,
            BiFunction<double[], Integer, List<EnsembleSmoother.Features>> simulate) {
        var smoother = new EnsembleSmoother(observed, parameterCount, random);
        for (int generation = 0; generation < GENERATION_COUNT; generation++) {
            smoother.updatePosterior(Stream.generate(smoother::drawProposal)
                    .limit(memberCount)
                    .map(proposal -> new EnsembleSmoother.Run(proposal, simulate.apply(proposal, observed.length)))
                    .toList());
        }
        return IntStream.range(0, memberCount).mapToObj(smoother::drawSample).toList();
    }

    private static EnsembleSmoother.Features createExactFeatures(double... values) {
        return new EnsembleSmoother.Features(values, new double[values.length], values);
    }

    private static double[] selectColumn(List<double[]> samples, int index) {
        return samples.stream().mapToDouble(sample -> sample[index]).toArray();
    }
}
