package io.tickgraph.engine.signal;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.graph.GraphShard;

/** The attribute access that all edge cursors share. */
abstract class ShardEdge implements Edge {
    final GraphShard graph;

    /** A bit for each attribute that the model has read, at its index modulo 64. */
    long readAttributes;

    ShardEdge(GraphShard graph) {
        this.graph = graph;
    }

    /** Returns the current edge's index into the edge attribute columns. */
    abstract int getEdge();

    @Override
    public final long getLong(EdgeAttribute attribute) {
        return AttributeValues.convertToLong(attribute, getRawValue(attribute));
    }

    @Override
    public final double getDouble(EdgeAttribute attribute) {
        return AttributeValues.convertToDouble(attribute, getRawValue(attribute));
    }

    private long getRawValue(EdgeAttribute attribute) {
        readAttributes |= 1L << attribute.index();
        return graph.getEdgeAttribute(attribute.index()).getLong(getEdge());
    }
}
