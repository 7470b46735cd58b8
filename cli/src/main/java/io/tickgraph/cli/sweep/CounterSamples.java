package io.tickgraph.cli.sweep;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.math3.util.MathArrays;
import org.jspecify.annotations.Nullable;

/** Accumulates one counter of one variant. Its size does not grow with the number of ticks. */
final class CounterSamples {
    private final boolean isGauge;
    private final int replicateCount;
    private final int[] plottedTicks;
    private final double[][] valuesByPoint;
    private final double[] totals;
    private final double[] finalValues;
    private final double[] peaks;
    private final double[] peakTicks;
    private final boolean[] isAlwaysZero;

    /** Each {@code replicateCount} consecutive runs have the same parameter sample. */
    CounterSamples(boolean isGauge, int runCount, int replicateCount, int[] plottedTicks) {
        this.replicateCount = replicateCount;
        this.isGauge = isGauge;
        this.plottedTicks = plottedTicks;
        valuesByPoint = new double[plottedTicks.length][runCount];
        totals = new double[runCount];
        finalValues = new double[runCount];
        peaks = new double[runCount];
        peakTicks = new double[runCount];
        isAlwaysZero = new boolean[runCount];
        Arrays.fill(isAlwaysZero, true);
        Arrays.fill(peaks, Double.NEGATIVE_INFINITY);
    }

    /** The ticks of a run must arrive in ascending order. */
    void addValue(int run, int tick, double value) {
        totals[run] += value;
        finalValues[run] = value;
        isAlwaysZero[run] &= value == 0;
        if (value > peaks[run]) {
            peaks[run] = value;
            peakTicks[run] = tick;
        }
        int point = Arrays.binarySearch(plottedTicks, tick);
        if (point >= 0) {
            valuesByPoint[point][run] = value;
        }
    }

    CounterSummary computeSummary(@Nullable CounterSamples baseline) {
        List<CounterSummary.OutcomeSummary> outcomes = Stream.of(
                        isGauge ? Outcome.FINAL : Outcome.TOTAL, Outcome.PEAK, Outcome.PEAK_TICK)
                .map(outcome -> summarizeOutcome(outcome, baseline))
                .toList();
        return new CounterSummary(
                outcomes,
                Arrays.stream(valuesByPoint).map(Statistics::computeQuantiles).toList(),
                baseline == null ? List.of() : computeDifferenceCurve(baseline));
    }

    private List<double[]> computeDifferenceCurve(CounterSamples baseline) {
        return IntStream.range(0, Math.min(plottedTicks.length, baseline.plottedTicks.length))
                .mapToObj(point -> MathArrays.ebeSubtract(valuesByPoint[point], baseline.valuesByPoint[point]))
                .map(Statistics::computeQuantiles)
                .toList();
    }

    private CounterSummary.OutcomeSummary summarizeOutcome(Outcome outcome, @Nullable CounterSamples baseline) {
        double[] sample = getSample(outcome);
        double[] definedValues = removeUndefined(sample);
        double[] differences =
                baseline == null ? new double[0] : MathArrays.ebeSubtract(sample, baseline.getSample(outcome));
        return new CounterSummary.OutcomeSummary(
                outcome,
                definedValues.length,
                computeMean(definedValues),
                Statistics.computeQuantiles(definedValues),
                Optional.ofNullable(baseline).map(_ -> Statistics.estimateMean(selectIndependentValues(differences))),
                Statistics.computeQuantiles(removeUndefined(differences)));
    }

    /** The replicates of one of several samples are correlated, so they count as their mean. */
    private double[] selectIndependentValues(double[] values) {
        int blockLength = values.length > replicateCount ? replicateCount : 1;
        return removeUndefined(IntStream.range(0, values.length / blockLength)
                .mapToDouble(block -> computeMean(
                        removeUndefined(Arrays.copyOfRange(values, block * blockLength, (block + 1) * blockLength))))
                .toArray());
    }

    private static double computeMean(double[] values) {
        return Arrays.stream(values).average().orElse(Double.NaN);
    }

    private static double[] removeUndefined(double[] sample) {
        return Arrays.stream(sample).filter(value -> !Double.isNaN(value)).toArray();
    }

    /** Returns NaN for a run that does not have the outcome. */
    private double[] getSample(Outcome outcome) {
        return switch (outcome) {
            case TOTAL -> totals;
            case FINAL -> finalValues;
            case PEAK -> peaks;
            case PEAK_TICK ->
                IntStream.range(0, peakTicks.length)
                        .mapToDouble(run -> isAlwaysZero[run] ? Double.NaN : peakTicks[run])
                        .toArray();
        };
    }
}
