package io.tickgraph.engine.output;

import io.tickgraph.api.VertexState;

/** The ascending vertices to which the elements of a column of output belong. The arrays must not be modified. */
public interface OutputRows {
    int getRowCount();

    int[] getVertices();

    long[] getIds();

    /** Returns a cursor that is valid until the next call. */
    VertexState getState(int row);
}
