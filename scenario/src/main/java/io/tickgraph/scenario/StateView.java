package io.tickgraph.scenario;

/** The state fields of a set of vertices, which are indexed in ascending order of id. */
public interface StateView {
    int getVertexCount();

    long getVertexId(int index);

    /** Returns the raw bits of a field, zero-extended. */
    long getFieldBits(int index, int fieldIndex);
}
