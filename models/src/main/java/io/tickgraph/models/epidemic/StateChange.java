package io.tickgraph.models.epidemic;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.VertexBlock;

/** Packs a new state and its cause into a {@code long}. A plain state index is a change without an infector. */
final class StateChange {
    static final int NONE = -1;

    private static final int VARIANT_SHIFT = 16;

    private static final long INFECTION_BIT = 1L << Integer.SIZE;

    private StateChange() {}

    /** Returns {@code change} as one that a signal caused. */
    static long encodeInfection(int change) {
        return INFECTION_BIT | change;
    }

    static int getState(long change) {
        return (int) change & ((1 << VARIANT_SHIFT) - 1);
    }

    /** Returns {@code state} as the start of an infection with the variant at index {@code variant}. */
    static int encodeVariant(int state, int variant) {
        return ((variant + 1) << VARIANT_SHIFT) | state;
    }

    /** Returns the index of the variant plus one; 0 if the change has none. */
    static long getVariantNumber(long change) {
        return (change & (INFECTION_BIT - 1)) >>> VARIANT_SHIFT;
    }

    static VertexBlock selectChanged(VertexBlock block, long[] changes) {
        return Columns.selectUnequal(block, changes, NONE);
    }

    static VertexBlock selectUnchanged(VertexBlock block, long[] changes) {
        return block.selectRows(Columns.flagEqual(block, changes, NONE));
    }

    /** Returns the flag of the new state for the rows that have a change, and 0 for the others. */
    static long[] flagEntries(VertexBlock block, long[] changes, long[] states, long[] flagsByState) {
        long[] conditions = Columns.lookUp(block, flagsByState, states);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            conditions[row] &= ~Columns.maskEqual(changes[row], NONE);
        }
        return conditions;
    }

    /** No element of {@code changes} is {@link #NONE}. */
    static long[] getStates(VertexBlock block, long[] changes) {
        long[] states = Columns.allocate(block);
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            states[row] = changes[row] & ((1 << VARIANT_SHIFT) - 1);
        }
        return states;
    }

    /** Sets the elements of {@code infectorIds} to -1 for the {@code changes} that no signal caused, except a seed's mark. */
    static void clearInfectors(VertexBlock block, long[] changes, long[] infectorIds) {
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            infectorIds[row] |= ((changes[row] >>> Integer.SIZE) - 1)
                    & ~Columns.maskEqual(infectorIds[row], CaseDefinition.SEED_INFECTOR_ID);
        }
    }
}
