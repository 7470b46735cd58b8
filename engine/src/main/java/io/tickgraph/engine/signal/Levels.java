package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomWake;

/** The <b>level</b> of a signal is an upper bound of its wake probability, in few bits. */
final class Levels {
    /** The level of probability 1. */
    static final int MAX_LEVEL = 256;

    static final int UNITS_PER_LEVEL = RandomWake.UNIT_COUNT / MAX_LEVEL;

    private Levels() {}

    /** Returns a level of at least 1. An invalid probability gets the highest, so that its signal is evaluated. */
    static int convertToLevel(double probability) {
        return probability >= 0 && probability < 1 ? (int) (probability * MAX_LEVEL) + 1 : MAX_LEVEL;
    }
}
