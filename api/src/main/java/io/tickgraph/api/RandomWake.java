package io.tickgraph.api;

import org.jspecify.annotations.Nullable;

/**
 * Makes signals wake a vertex only by chance, which saves the updates in which a random trial would fail anyway.
 *
 * <p>Each delivered signal has a wake probability, rounded up to a multiple of 1/{@link #UNIT_COUNT}. The signals of
 * the type wake a vertex only if {@code vertex.drawDouble(stream)} in the tick of delivery is less than the sum of
 * these. Otherwise they remain visible if something else wakes it. A model that decides its trial by the same draw, and
 * declares upper bounds here, gets the same results as without them.
 *
 * @param probability the wake probability of a signal, unless {@link EdgeSignal#setWakeProbability} replaces it
 * @param scale multiplies a sum that is below 1; null for none
 * @param dropsUnlessWoken whether a vertex that the signals do not wake sees none, even if something else wakes it
 */
public record RandomWake(
        RandomStream stream, double probability, @Nullable WakeScale scale, boolean dropsUnlessWoken) {
    public static final int UNIT_BITS = 15;
    public static final int UNIT_COUNT = 1 << UNIT_BITS;

    public RandomWake(RandomStream stream, double probability) {
        this(stream, probability, null);
    }

    public RandomWake(RandomStream stream, double probability, @Nullable WakeScale scale) {
        this(stream, probability, scale, false);
    }

    /**
     * Returns the smallest sum of units that wakes {@code recipient}, given that it would without the scale. A scale
     * that fails or is NaN is ignored, since engines evaluate it for different vertices.
     */
    public int computeMinUnits(VertexState recipient, int tick) {
        if (scale == null) {
            return 0;
        }
        double draw = RandomStream.toUnitInterval(stream.draw(recipient.getId(), tick, 0));
        try {
            double factor = Math.max(0, scale.computeScale(recipient, tick));
            return Math.min(UNIT_COUNT, (int) Math.ceil(draw * UNIT_COUNT / factor));
        } catch (RuntimeException _) {
            return 0;
        }
    }

    /** Returns {@code probability} in units, rounded up and limited to {@link #UNIT_COUNT}. */
    public static int convertToUnits(double probability) {
        if (!(probability >= 0)) {
            throw new IllegalArgumentException("A wake probability must not be negative or NaN, found " + probability);
        }
        return probability >= 1 ? UNIT_COUNT : (int) Math.ceil(probability * UNIT_COUNT);
    }
}
