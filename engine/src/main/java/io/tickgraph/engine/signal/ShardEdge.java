package io.tickgraph.engine.signal;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;

/** The attribute access that all edge cursors share. */
abstract class ShardEdge implements Edge {
    /** The bit of {@link #readAttributes} that stands for any attribute from index 63, or for an id. */
    static final long OTHER_PROPERTY = 1L << (Long.SIZE - 1);

    final GraphShard graph;

    /** A bit for each attribute that the model has read. */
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

    long getRawValue(EdgeAttribute attribute) {
        Column column = graph.getEdgeAttribute(attribute.index());
        readAttributes |= 1L << Math.min(attribute.index(), Long.SIZE - 1);
        return column.getLong(getEdge());
    }
}
