package io.tickgraph.engine.signal;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The attribute access that all edge cursors share. */
abstract class ShardEdge implements Edge {
    final GraphShard graph;

    /** The columns that the model has read, by attribute index. */
    private @Nullable Column[] usedColumns = new Column[0];

    ShardEdge(GraphShard graph) {
        this.graph = graph;
    }

    /** Returns the current edge's index into the edge attribute columns. */
    abstract int getEdge();

    @Override
    public final long getLong(EdgeAttribute attribute) {
        return AttributeValues.convertToLong(
                attribute, getColumn(attribute.index()).getLong(getEdge()));
    }

    @Override
    public final double getDouble(EdgeAttribute attribute) {
        return AttributeValues.convertToDouble(
                attribute, getColumn(attribute.index()).getLong(getEdge()));
    }

    /** Prefetches the attributes of the edges of {@code batch} that the model has read before. */
    final void prefetchAttributes(EdgeBatch batch) {
        for (Column column : usedColumns) {
            if (column != null) {
                batch.touchEdgeValues(column);
            }
        }
    }

    private Column getColumn(int attributeIndex) {
        Column column = attributeIndex < usedColumns.length ? usedColumns[attributeIndex] : null;
        return column != null ? column : addColumn(attributeIndex);
    }

    private Column addColumn(int attributeIndex) {
        Column column = graph.getEdgeAttribute(attributeIndex);
        usedColumns = Arrays.copyOf(usedColumns, Math.max(usedColumns.length, attributeIndex + 1));
        usedColumns[attributeIndex] = column;
        return column;
    }
}
