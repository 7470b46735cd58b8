package io.tickgraph.engine.kernel;

import static io.tickgraph.engine.kernel.Windows.MAX_ROW_COUNT;

/** The columns of a block of tabulated changes, ascending by vertex. All but {@link #oldStates} have the new values. */
final class ChangeBlock {
    final int[] vertices = new int[MAX_ROW_COUNT];
    final long[] ids = new long[MAX_ROW_COUNT];
    final long[] oldStates = new long[MAX_ROW_COUNT];
    final long[] states = new long[MAX_ROW_COUNT];
    final long[] episodes = new long[MAX_ROW_COUNT];
    final long[] exitTicks = new long[MAX_ROW_COUNT];
}
