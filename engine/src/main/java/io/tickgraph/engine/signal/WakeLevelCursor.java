package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomStream;
import io.tickgraph.graph.GraphShard;

/** The argument of a model's wake function while {@link WakeLevelCache} loads rows. */
final class WakeLevelCursor extends ShardEdge {
    private EdgeBatch batch = new EdgeBatch();
    private int row;
    private int position;
    private int edge;

    WakeLevelCursor(GraphShard graph) {
        super(graph);
    }

    void setBatch(EdgeBatch edges) {
        batch = edges;
        prefetchAttributes(edges);
    }

    void moveTo(int rowIndex, int targetPosition, int edgeIndex) {
        row = rowIndex;
        position = targetPosition;
        edge = edgeIndex;
    }

    @Override
    int getEdge() {
        return edge;
    }

    @Override
    public long getSourceId() {
        return batch.getSourceId(graph, row);
    }

    @Override
    public long getTargetId() {
        return graph.getVertexId(batch.targets[position]);
    }

    @Override
    public long drawLong(RandomStream stream) {
        throw new IllegalStateException("A wake function must not call drawLong or drawDouble");
    }
}
