package io.tickgraph.models.epidemic;

import java.util.Arrays;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;

/**
 * A distribution over tick counts in 1..{@link #MAX_TICKS}, sampled by inverting its distribution function.
 *
 * <p>A sample is a non-decreasing function of one random value, so scenarios with different parameters give a person
 * the same quantile. Samples up to {@link #MAX_TABLE_SIZE} ticks cost a table lookup; longer ones a binary search.
 */
final class DwellDistribution {
    static final int MAX_TICKS = Integer.MAX_VALUE;

    private static final int MAX_TABLE_SIZE = 4096;
    private static final int QUANTILE_BITS = 53;
    private static final int GUIDE_BITS = 9;
    private static final long QUANTILE_COUNT = 1L << QUANTILE_BITS;

    private final IntToDoubleFunction survival;
    private final int minTicks;
    /** Element i is the number of quantiles that give at most {@code minTicks + i}; the last is a sentinel. */
    private final long[] thresholds;
    /** The first index of {@link #thresholds} to examine, by the high bits of the quantile. */
    private final short[] guide = new short[1 << GUIDE_BITS];

    /** Creates the distribution with P(dwell > d) = {@code survival(d)} for d >= 1. */
    private DwellDistribution(IntToDoubleFunction survival) {
        this.survival = survival;
        minTicks = searchTicks(0, 1);
        int capacity = Math.min(MAX_TABLE_SIZE, MAX_TICKS - minTicks);
        long[] table = new long[capacity + 1];
        int size = 0;
        for (long threshold = 0; size < capacity && threshold < QUANTILE_COUNT; size++) {
            threshold = Math.max(threshold, computeThreshold(minTicks + size));
            table[size] = threshold;
        }
        table[size] = QUANTILE_COUNT;
        thresholds = Arrays.copyOf(table, size + 1);
        int index = 0;
        for (int bucket = 0; bucket < guide.length; bucket++) {
            index = findIndex((long) bucket << (QUANTILE_BITS - GUIDE_BITS), index);
            guide[bucket] = (short) index;
        }
    }

    /** Every integer in {@code min..max} is equally likely; 0 counts as 1. */
    static DwellDistribution createUniform(int min, int max) {
        return new DwellDistribution(ticks -> (max - ticks) / (max - min + 1.0));
    }

    /** The dwell ends with probability {@code 1 / mean} in each tick. */
    static DwellDistribution createGeometric(double mean) {
        double logContinuation = StrictMath.log1p(-1 / mean);
        return new DwellDistribution(ticks -> StrictMath.exp(ticks * logContinuation));
    }

    /** {@code values[i]} has a probability proportional to {@code weights[i]}; 0 counts as 1. */
    static DwellDistribution createDiscrete(int[] values, double[] weights) {
        var tailWeights = new TreeMap<Integer, Double>();
        for (int index = 0; index < values.length; index++) {
            tailWeights.merge(values[index], weights[index], Double::sum);
        }
        double sum = 0;
        for (var entry : tailWeights.descendingMap().entrySet()) {
            sum += entry.getValue();
            entry.setValue(sum);
        }
        double totalWeight = sum;
        return new DwellDistribution(ticks -> {
            var tail = tailWeights.higherEntry(ticks);
            return tail == null ? 0 : tail.getValue() / totalWeight;
        });
    }

    static DwellDistribution createGamma(double shape, double scale) {
        return createRounded(ContinuousDistribution.createGamma(shape, scale));
    }

    static DwellDistribution createNormal(double mean, double standardDeviation) {
        return createRounded(x -> SpecialFunctions.computeNormalSurvival((x - mean) / standardDeviation));
    }

    /** Rounds a continuous variable to the nearest integer, and values below 1 to 1. */
    static DwellDistribution createRounded(ContinuousDistribution distribution) {
        return new DwellDistribution(ticks -> distribution.computeSurvival(ticks + 0.5));
    }

    int sampleTicks(long randomBits) {
        long quantile = randomBits >>> (Long.SIZE - QUANTILE_BITS);
        int index = findIndex(randomBits);
        return index < thresholds.length - 1 ? minTicks + index : searchTicks(quantile, minTicks + index);
    }

    /** Returns the sample of all random values from {@code lowestBits} to {@code highestBits}, or -1 if they may differ. */
    int findCommonTicks(long lowestBits, long highestBits) {
        int index = findIndex(lowestBits);
        return index < thresholds.length - 1 && index == findIndex(highestBits) ? minTicks + index : -1;
    }

    private int findIndex(long randomBits) {
        return findIndex(
                randomBits >>> (Long.SIZE - QUANTILE_BITS), guide[(int) (randomBits >>> (Long.SIZE - GUIDE_BITS))]);
    }

    private int findIndex(long quantile, int startIndex) {
        int index = startIndex;
        while (quantile >= thresholds[index]) {
            index++;
        }
        return index;
    }

    private int searchTicks(long quantile, int lowerBound) {
        int low = lowerBound;
        int high = MAX_TICKS;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (quantile < computeThreshold(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    private long computeThreshold(int ticks) {
        return QUANTILE_COUNT
                - Math.round(Math.clamp(survival.applyAsDouble(ticks), 0.0, 1.0) * (double) QUANTILE_COUNT);
    }
}
