package io.tickgraph.cli.calibration;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.math3.stat.StatUtils;
import org.apache.commons.math3.stat.descriptive.rank.Percentile;

/**
 * The result of a calibration.
 *
 * @param members the posterior samples
 * @param previousMembers those of the generation before
 */
record Posterior(
        List<Prior> priors, List<Member> members, List<Member> previousMembers, List<FittedSeries> fittedSeries) {
    private static final double MIN_COVERAGE = 0.7;

    /** In posterior standard deviations. Two converged generations of 50 members differ by about 0.4. */
    private static final double MAX_SHIFT = 2;

    /** The parameters and the seed of one run. */
    record Member(double[] coordinates, long seed) {
        /** Returns the member's row of {@code posterior.csv} by column. */
        Map<String, String> formatValues(List<Prior> priors) {
            var values = new LinkedHashMap<>(Map.of("seed", Long.toString(seed)));
            for (int index = 0; index < priors.size(); index++) {
                values.put(priors.get(index).key(), priors.get(index).formatValue(coordinates[index]));
            }
            return values;
        }
    }

    /** {@code quantiles} has, for each observation, the {@link #computeQuantiles} of the members' reported values. */
    record FittedSeries(ObservedData data, ObservedData.Series series, List<double[]> quantiles) {
        long countCoveredValues() {
            return IntStream.range(0, quantiles.size())
                    .filter(index -> quantiles.get(index)[0] <= series.values()[index]
                            && series.values()[index] <= quantiles.get(index)[4])
                    .count();
        }
    }

    /**
     * Returns the 5%, 25%, 50%, 75% and 95% quantiles, by the one estimator whose intervals contain a further draw with the
     * nominal probability at any sample size.
     */
    static double[] computeQuantiles(double[] sample) {
        Percentile estimator = new Percentile().withEstimationType(Percentile.EstimationType.R_6);
        estimator.setData(sample);
        return IntStream.of(5, 25, 50, 75, 95).mapToDouble(estimator::evaluate).toArray();
    }

    double[] listValues(int priorIndex) {
        return Arrays.stream(listCoordinates(members, priorIndex))
                .map(priors.get(priorIndex)::computeValue)
                .toArray();
    }

    /** Returns the share of the observed values that are within the 5–95% range of the members. */
    double computeCoverage() {
        return (double) fittedSeries.stream()
                        .mapToLong(FittedSeries::countCoveredValues)
                        .sum()
                / fittedSeries.stream()
                        .mapToInt(fitted -> fitted.quantiles.size())
                        .sum();
    }

    String describeFit() {
        return String.format(
                Locale.ROOT,
                "%.0f%% of the observed values are within the 5-95%% range of the posterior's runs.",
                100 * computeCoverage());
    }

    List<String> listWarnings() {
        var warnings = new ArrayList<String>();
        if (computeCoverage() < MIN_COVERAGE) {
            warnings.add("The model does not reproduce the data, so the intervals are too narrow. Add generations, fit"
                    + " other keys, or allow a larger error in the likelihood.");
        }
        var movingKeys = new ArrayList<String>();
        var extremeKeys = new ArrayList<String>();
        for (int index = 0; index < priors.size(); index++) {
            double[] coordinates = listCoordinates(members, index);
            double mean = StatUtils.mean(coordinates);
            if (Math.abs(mean - StatUtils.mean(listCoordinates(previousMembers, index)))
                    > MAX_SHIFT * Math.sqrt(StatUtils.variance(coordinates))) {
                movingKeys.add(priors.get(index).key());
            }
            if (Math.abs(mean) > Prior.MAX_COORDINATE - 1) {
                extremeKeys.add(priors.get(index).key());
            }
        }
        if (!movingKeys.isEmpty()) {
            warnings.add("The last generation still moved " + String.join(", ", movingKeys) + ". Add generations.");
        }
        if (!extremeKeys.isEmpty()) {
            warnings.add("The posterior of " + String.join(", ", extremeKeys)
                    + " is at the edge of its prior. Widen the prior.");
        }
        return warnings;
    }

    private static double[] listCoordinates(List<Member> generation, int priorIndex) {
        return generation.stream()
                .mapToDouble(member -> member.coordinates[priorIndex])
                .toArray();
    }
}
