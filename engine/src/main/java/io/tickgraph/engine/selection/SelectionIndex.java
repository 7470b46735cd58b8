package io.tickgraph.engine.selection;

import io.tickgraph.engine.SetupTerm;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.state.ColumnCache;

/** The classes of a shard's vertices in one selection. */
interface SelectionIndex {
    CheckedState getClasses();

    CheckedState getSizes();

    void allocateMemory();

    /** Stores the class of each vertex of the current batch of {@code batch}. */
    void storeClasses(ColumnCache batch, int[] newClasses);

    /** Appends the term of a setup round. */
    void appendTerm(long[] globals, SetupTerm term);

    /** Appends the vertices that the complete {@code globals} select, in any order. */
    void appendSelectedVertices(long[] globals, IndexList vertices);
}
