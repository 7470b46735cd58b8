package io.tickgraph.api.event;

import io.tickgraph.api.EdgeAttribute;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Upper bounds on the hazard of an edge in any tick, which select the thresholds that are sent as attempts.
 *
 * @param layer the attribute whose values the hazards distinguish, if any
 * @param weight null if every edge has the weight 1
 * @param timeAttributes those that can lower the hazard of an edge in some ticks
 * @param offsets by state, the start of its entries in {@code coefficients}
 * @param coefficients for each of {@code layerCount} layers, the bound per unit of weight and then a summand
 * @param hasSenderFactors false if {@link EventProgram#readBoundFactors} always returns 1
 */
public record AttemptBounds(
        @Nullable EdgeAttribute layer,
        int layerCount,
        @Nullable EdgeAttribute weight,
        List<EdgeAttribute> timeAttributes,
        int[] offsets,
        double[] coefficients,
        boolean hasSenderFactors) {
    /** Returns the bound for a sender's factor of 1. */
    public double computeBound(int state, long layerValue, double weightValue) {
        int index = findCoefficients(state, layerValue);
        return computeBound(coefficients[index], coefficients[index + 1], weightValue);
    }

    public static double computeBound(double slope, double summand, double weightValue) {
        return slope * weightValue + summand;
    }

    /** Returns the index of a layer's two coefficients. The last layer stands for every {@code layerValue} that is out of range. */
    public int findCoefficients(int state, long layerValue) {
        // The masks turn a negative value into the largest one.
        long layerIndex = Math.min((layerValue | (layerValue >> (Long.SIZE - 1))) & Long.MAX_VALUE, layerCount - 1);
        return offsets[state] + 2 * (int) layerIndex;
    }
}
