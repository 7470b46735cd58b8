package io.tickgraph.engine.signal;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.graph.GraphShard;

/** The attribute access that all edge cursors share. */
abstract class ShardEdge implements Edge {
    final GraphShard graph;

    ShardEdge(GraphShard graph) {
        this.graph = graph;
    }

    /** Returns the current edge's index into the edge attribute columns. */
    abstract int getEdge();

    @Override
    public final long getLong(EdgeAttribute attribute) {
        return AttributeValues.convertToLong(
                attribute, graph.getEdgeAttribute(attribute.index()).getLong(getEdge()));
    }

    @Override
    public final double getDouble(EdgeAttribute attribute) {
        return AttributeValues.convertToDouble(
                attribute, graph.getEdgeAttribute(attribute.index()).getLong(getEdge()));
    }
}
