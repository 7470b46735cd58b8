package io.tickgraph.api;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * How many vertices a {@link Selection} takes from each class. {@code count} is spread evenly over each period of
 * {@code periodTicks}, counted from tick 0.
 *
 * @param weights one positive number per class, to sample in proportion to them; empty to exhaust the classes in order
 * @param countsByTick each value replaces the count per period from its tick on; empty for a constant quota
 */
public record Quota(
        long count, int periodTicks, int classCount, List<Double> weights, NavigableMap<Integer, Long> countsByTick) {
    public static final int MAX_CLASS_COUNT = 64;
    public static final long MAX_COUNT = 1L << 32;

    public Quota {
        weights = List.copyOf(weights);
        countsByTick = Collections.unmodifiableNavigableMap(new TreeMap<>(Map.copyOf(countsByTick)));
        countsByTick.forEach((tick, value) -> {
            if (tick < 0 || value < 0 || value > MAX_COUNT) {
                throw new InvalidInputException("A quota requires countsByTick with ticks >= 0 and counts in 0.."
                        + MAX_COUNT + ", found " + value + " at tick " + tick);
            }
        });
        if (count < 0 || count > MAX_COUNT || periodTicks < 1 || classCount < 1 || classCount > MAX_CLASS_COUNT) {
            throw new InvalidInputException(
                    "A quota requires count in 0.." + MAX_COUNT + ", periodTicks >= 1 and classCount in 1.."
                            + MAX_CLASS_COUNT + ", found " + count + ", " + periodTicks + " and " + classCount);
        }
        if (!weights.isEmpty()
                && (weights.size() != classCount
                        || !weights.stream().allMatch(weight -> weight > 0 && weight < 1e100))) {
            throw new InvalidInputException(
                    "A quota requires " + classCount + " positive weights below 1e100, found " + weights);
        }
    }

    /** Creates a constant quota. */
    public Quota(long count, int periodTicks, int classCount, List<Double> weights) {
        this(count, periodTicks, classCount, weights, Collections.emptyNavigableMap());
    }

    public static Quota ofPriorities(long count, int periodTicks, int classCount) {
        return new Quota(count, periodTicks, classCount, List.of());
    }

    public static Quota ofWeights(long count, int periodTicks, List<Double> weights) {
        return new Quota(count, periodTicks, weights.size(), weights);
    }

    public long computeTickCount(int tick) {
        long phase = tick % periodTicks;
        Map.Entry<Integer, Long> change = countsByTick.floorEntry(tick);
        long periodCount = change == null ? count : change.getValue();
        return periodCount * (phase + 1) / periodTicks - periodCount * phase / periodTicks;
    }

    /**
     * Returns the number to select from each class. With weights, its mean over a uniform {@code offset} in [0, 1) is
     * proportional to weight times size, except that a class gives at most its size.
     */
    long[] allocateCounts(int tick, long[] classSizes, double offset) {
        long[] counts = new long[classCount];
        long remaining = computeTickCount(tick);
        List<Integer> order = IntStream.range(0, weights.size())
                .boxed()
                .sorted(Comparator.comparing(weights::get, Comparator.reverseOrder()))
                .toList();
        double[] tailMasses = new double[order.size() + 1];
        for (int position = order.size() - 1; position >= 0; position--) {
            tailMasses[position] = tailMasses[position + 1]
                    + weights.get(order.get(position)) * (double) classSizes[order.get(position)];
        }
        double unallocated = (double) remaining;
        double carry = offset;
        for (int position = 0; tailMasses[position] > 0; position++) {
            int index = order.get(position);
            double expected =
                    (double) classSizes[index] * Math.min(1, unallocated * weights.get(index) / tailMasses[position]);
            unallocated -= expected;
            counts[index] = Math.clamp((long) (carry + expected), 0, Math.min(remaining, classSizes[index]));
            carry += expected - (double) counts[index];
            remaining -= counts[index];
        }
        // With weights, only a rounding error can remain.
        for (int index = 0; index < classCount; index++) {
            long addition = Math.min(remaining, classSizes[index] - counts[index]);
            counts[index] += addition;
            remaining -= addition;
        }
        return counts;
    }
}
