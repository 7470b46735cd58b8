package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.AttemptProcess.POISSON_LIMIT;

import io.tickgraph.api.event.AttemptBounds;
import io.tickgraph.graph.Column;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.shorts.ShortArrays;
import java.util.Arrays;

/**
 * The bounds of one shard's edges by sender state and {@linkplain EdgeStrengths code}, for a sender's factor of 1. A bound is NaN
 * if the weight may be invalid. A <b>level</b> is a binary logarithm in sixteenths, rounded up. The tables are built for each
 * block of senders, so they need no checksum. One instance serves a thread.
 */
final class BoundTables {
    static final int LEVELS_PER_OCTAVE = 16;

    /** A sender's factor has a level in {@code -MAX_FACTOR_LEVEL..MAX_FACTOR_LEVEL}. */
    static final int MAX_FACTOR_LEVEL = 33 * LEVELS_PER_OCTAVE;

    /** Up to this level, only the leading byte 0 has an attempt. */
    static final int LOW_LEVEL = -14 * LEVELS_PER_OCTAVE;

    /** From this level, a bound may exceed the limit of the process, so any leading byte may have an attempt. */
    static final int HIGH_LEVEL = Math.getExponent(POISSON_LIMIT) * LEVELS_PER_OCTAVE + 1;

    private static final int FRACTION_BITS = 8;

    /** The bits of a double are its logarithm less at most 0.0861. The rest covers their truncation and rounds up. */
    private static final long LEVEL_OFFSET = 24 + (1 << FRACTION_BITS) / LEVELS_PER_OCTAVE - (1023L << FRACTION_BITS);

    /** By state, its slot plus 1, or 0. */
    private int[] slotNumbers = IntArrays.EMPTY_ARRAY;

    private int slotCount;

    // By slot.
    private int[] states = IntArrays.EMPTY_ARRAY;
    private double[] maxBounds = DoubleArrays.EMPTY_ARRAY;

    // By slot and code.
    private double[] bounds = DoubleArrays.EMPTY_ARRAY;
    private short[] levels = ShortArrays.EMPTY_ARRAY;

    /** By the weight's part of a code. */
    private double[] maxWeights = DoubleArrays.EMPTY_ARRAY;

    private double maxWeight;
    private boolean levelsVary;

    /** Returns a level that is at least that of {@code value}, and very high for NaN. */
    static long computeLevel(double value) {
        long bits = Double.doubleToRawLongBits(value) & Long.MAX_VALUE;
        return ((bits >>> (Double.PRECISION - 1 - FRACTION_BITS)) + LEVEL_OFFSET) >> (FRACTION_BITS / 2);
    }

    /** Starts a block of a shard. */
    void resetTables(EdgeStrengths strengths, AttemptBounds model) {
        for (; slotCount > 0; slotCount--) {
            slotNumbers[states[slotCount - 1]] = 0;
        }
        slotNumbers = IntArrays.grow(slotNumbers, model.offsets().length);
        maxWeights = DoubleArrays.grow(maxWeights, 1 << strengths.weightCodeBits(), 0);
        Column weights = strengths.weights();
        int droppedBits = strengths.getWeightBits() - strengths.weightCodeBits();
        double maximum = 0;
        for (int code = 0; code < 1 << strengths.weightCodeBits(); code++) {
            long first = (long) code << droppedBits;
            long last = first + (1L << droppedBits) - 1;
            // The values of a range ascend unless one has its sign bit.
            boolean isOrdered =
                    first == last || weights == null || (weights.unpackValue(first) | weights.unpackValue(last)) >= 0;
            maxWeights[code] = isOrdered ? strengths.unpackWeight(last) : Double.NaN;
            maximum = maxWeights[code] <= maximum ? maximum : Math.max(maximum, maxWeights[code]);
        }
        maxWeight = maximum;
        levelsVary = false;
    }

    /** Returns the slot of {@code state}. Its entries start at the slot shifted by the bits of a code. */
    int findSlot(EdgeStrengths strengths, AttemptBounds model, int state) {
        if (slotNumbers[state] == 0) {
            addState(strengths, model, state);
        }
        return slotNumbers[state] - 1;
    }

    /** Is infinite if a weight may be invalid. */
    double getMaxBound(int slot) {
        return maxBounds[slot];
    }

    /** They are exact if the shard {@linkplain EdgeStrengths#hasExactCodes has exact codes}. */
    double[] getBounds() {
        return bounds;
    }

    /** Returns false if the level of a bound depends only on the state. */
    boolean levelsVary() {
        return levelsVary;
    }

    /** Returns the levels of the bounds, limited to those that some factor takes beyond {@link #LOW_LEVEL} or {@link #HIGH_LEVEL}. */
    short[] getLevels() {
        return levels;
    }

    private void addState(EdgeStrengths strengths, AttemptBounds model, int state) {
        int start = slotCount << strengths.getCodeBits();
        int end = (slotCount + 1) << strengths.getCodeBits();
        states = IntArrays.grow(states, slotCount + 1);
        maxBounds = DoubleArrays.grow(maxBounds, slotCount + 1);
        bounds = DoubleArrays.grow(bounds, end);
        levels = ShortArrays.grow(levels, end);
        int droppedBits = strengths.getLayerBits() - strengths.layerCodeBits();
        int lastLayer = model.layerCount() - 1;
        double maxBound = 0;
        for (int code = 0; code < 1 << strengths.layerCodeBits(); code++) {
            long first = strengths.unpackLayer((long) code << droppedBits);
            long last = strengths.unpackLayer(((code + 1L) << droppedBits) - 1);
            int firstIndex = model.findCoefficients(state, first == last || (first | last) >= 0 ? first : 0);
            int lastIndex = model.findCoefficients(state, first == last || (first | last) >= 0 ? last : lastLayer);
            double slope = 0;
            double summand = 0;
            for (int index = firstIndex; index <= lastIndex; index += 2) {
                slope = Math.max(slope, model.coefficients()[index]);
                summand = Math.max(summand, model.coefficients()[index + 1]);
            }
            fillBounds(
                    slope,
                    summand,
                    maxWeights,
                    1 << strengths.weightCodeBits(),
                    bounds,
                    start + (code << strengths.weightCodeBits()));
            maxBound = Math.max(maxBound, AttemptBounds.computeBound(slope, summand, maxWeight));
        }
        boolean isGrouped = strengths.hasExactCodes() && maxBound < Double.POSITIVE_INFINITY;
        fillLevels(
                start,
                end,
                isGrouped ? Math.clamp(strengths.getCodeBits() - (long) Byte.SIZE, 0, strengths.weightCodeBits()) : 0);
        maxBounds[slotCount] = Double.isNaN(maxBound) ? Double.POSITIVE_INFINITY : maxBound;
        states[slotCount] = state;
        slotNumbers[state] = ++slotCount;
    }

    private static void fillBounds(
            double slope, double summand, double[] weights, int count, double[] output, int start) {
        for (int index = 0; index < count; index++) {
            output[start + index] = AttemptBounds.computeBound(slope, summand, weights[index]);
        }
    }

    /** A group of {@code 1 << groupBits} ascending weights shares the level of the last, unless they are an octave apart. */
    private void fillLevels(int start, int end, int groupBits) {
        for (int first = start; first < end; first += 1 << groupBits) {
            int last = first + (1 << groupBits) - 1;
            if (first < last && bounds[last] <= 2 * bounds[first]) {
                Arrays.fill(levels, first, last + 1, limitLevel(bounds[last]));
            } else {
                for (int index = first; index <= last; index++) {
                    levels[index] = limitLevel(bounds[index]);
                }
            }
            levelsVary |= levels[first] != levels[start] || levels[last] != levels[start];
        }
    }

    private static short limitLevel(double bound) {
        return (short) Math.clamp(computeLevel(bound), LOW_LEVEL - MAX_FACTOR_LEVEL, HIGH_LEVEL + MAX_FACTOR_LEVEL);
    }
}
