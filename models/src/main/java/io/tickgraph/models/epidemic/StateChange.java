package io.tickgraph.models.epidemic;

/** Packs a new state and its cause into a {@code long}. A plain state index is a change without an infector. */
final class StateChange {
    static final int NONE = -1;

    /** The signal index of a change that no signal caused. */
    static final int NO_SIGNAL = -1;
    /** The signal index of an infection by signals that were only counted. */
    static final int UNKNOWN_SIGNAL = -2;

    private static final int VARIANT_SHIFT = 16;

    private StateChange() {}

    static long encodeInfection(int state, int signalIndex) {
        return ((signalIndex + 1L) << Integer.SIZE) | state;
    }

    static int getState(long change) {
        return (int) change & ((1 << VARIANT_SHIFT) - 1);
    }

    /** Returns {@code state} as the start of an infection with the variant at index {@code variant}. */
    static int encodeVariant(int state, int variant) {
        return ((variant + 1) << VARIANT_SHIFT) | state;
    }

    /** Returns the index of the variant plus one; 0 if the change has none. */
    static int getVariantNumber(long change) {
        return (int) change >>> VARIANT_SHIFT;
    }

    static int getSignalIndex(long change) {
        return (int) (change >> Integer.SIZE) - 1;
    }
}
