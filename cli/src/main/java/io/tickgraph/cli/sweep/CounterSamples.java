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
    private final int[] plottedTicks;
    private final double[][] valuesByPoint;
    private final double[] totals;
    private final double[] finalValues;
    private final double[] peaks;
    private final double[] peakTicks;
    private final boolean[] isAlwaysZero;

    CounterSamples(boolean isGauge, int replicateCount, int[] plottedTicks) {
        this.isGauge = isGauge;
        this.plottedTicks = plottedTicks;
        valuesByPoint = new double[plottedTicks.length][replicateCount];
        totals = new double[replicateCount];
        finalValues = new double[replicateCount];
        peaks = new double[replicateCount];
        peakTicks = new double[replicateCount];
        isAlwaysZero = new boolean[replicateCount];
        Arrays.fill(isAlwaysZero, true);
    }

    /** The ticks of a replicate must arrive in ascending order from 0. */
    void addValue(int replicate, int tick, double value) {
        totals[replicate] += value;
        finalValues[replicate] = value;
        isAlwaysZero[replicate] &= value == 0;
        if (tick == 0 || value > peaks[replicate]) {
            peaks[replicate] = value;
            peakTicks[replicate] = tick;
        }
        int point = Arrays.binarySearch(plottedTicks, tick);
        if (point >= 0) {
            valuesByPoint[point][replicate] = value;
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
        return new CounterSummary.OutcomeSummary(
                outcome,
                definedValues.length,
                Arrays.stream(definedValues).average().orElse(Double.NaN),
                Statistics.computeQuantiles(definedValues),
                Optional.ofNullable(baseline)
                        .map(other -> Statistics.estimateMean(
                                removeUndefined(MathArrays.ebeSubtract(sample, other.getSample(outcome))))));
    }

    private static double[] removeUndefined(double[] sample) {
        return Arrays.stream(sample).filter(value -> !Double.isNaN(value)).toArray();
    }

    /** Returns NaN for a replicate that does not have the outcome. */
    private double[] getSample(Outcome outcome) {
        return switch (outcome) {
            case TOTAL -> totals;
            case FINAL -> finalValues;
            case PEAK -> peaks;
            case PEAK_TICK ->
                IntStream.range(0, peakTicks.length)
                        .mapToDouble(replicate -> isAlwaysZero[replicate] ? Double.NaN : peakTicks[replicate])
                        .toArray();
        };
    }
}
