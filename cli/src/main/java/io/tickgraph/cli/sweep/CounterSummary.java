package io.tickgraph.cli.sweep;

import java.util.List;
import java.util.Optional;

/**
 * The distribution of one counter of one variant over its runs.
 *
 * @param curve the quantiles at each plotted tick; empty unless the counter is in the report
 * @param differenceCurve the same for the paired differences from the baseline; empty for the baseline
 */
record CounterSummary(List<OutcomeSummary> outcomes, List<double[]> curve, List<double[]> differenceCurve) {
    /**
     * The statistics of the {@code runCount} runs that have the outcome; NaN if there is none.
     *
     * @param difference the mean of this variant's outcome minus the baseline's with the same seed, where both have it
     * @param differenceQuantiles the quantiles of those differences; NaN for the baseline
     */
    record OutcomeSummary(
            Outcome outcome,
            int runCount,
            double mean,
            double[] quantiles,
            Optional<Statistics.MeanEstimate> difference,
            double[] differenceQuantiles) {}
}
