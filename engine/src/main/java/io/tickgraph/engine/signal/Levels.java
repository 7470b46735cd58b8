package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomWake;

/**
 * The <b>level</b> of a signal is an upper bound of its wake probability, in few bits. For a {@link
 * io.tickgraph.api.ScaledWakeFunction} it is computed from a <b>base</b>, which has a summand above a fraction, and a factor.
 */
final class Levels {
    /** The level of probability 1. */
    static final int MAX_LEVEL = 256;

    static final int UNITS_PER_LEVEL = RandomWake.UNIT_COUNT / MAX_LEVEL;

    private static final int FRACTION_BITS = 12;
    private static final int MAX_FRACTION = (1 << FRACTION_BITS) - 1;

    /** The base that has the highest level with any factor. */
    static final int MAX_BASE = MAX_LEVEL << FRACTION_BITS;

    /** The factor that gives the highest level with any base. Its product with a fraction fits 32 unsigned bits. */
    static final int MAX_FACTOR = MAX_LEVEL << FRACTION_BITS;

    private Levels() {}

    /** Returns a level of at least 1. An invalid probability gets the highest, so that its signal is evaluated. */
    static int convertToLevel(double probability) {
        return probability >= 0 && probability < 1 ? (int) (probability * MAX_LEVEL) + 1 : MAX_LEVEL;
    }

    static int convertToBase(double probability) {
        double fraction = probability * (1 << FRACTION_BITS);
        return fraction >= 0 && fraction < MAX_FRACTION ? (1 << FRACTION_BITS) + (int) fraction + 1 : MAX_BASE;
    }

    static int convertToFactor(double factor) {
        return factor >= 0 && factor < 1 << FRACTION_BITS ? (int) (factor * MAX_LEVEL) + 1 : MAX_FACTOR;
    }

    /** Returns a level of at least 1, or 0 if {@code base} is 0. */
    static int scaleBase(int base, int factor) {
        return Math.min(MAX_LEVEL, (base >>> FRACTION_BITS) + (((base & MAX_FRACTION) * factor) >>> FRACTION_BITS));
    }
}
