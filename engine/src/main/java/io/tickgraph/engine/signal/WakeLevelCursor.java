package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomStream;
import io.tickgraph.graph.GraphShard;

/** The argument of a model's wake function. */
final class WakeLevelCursor extends ShardEdge {
    private final EdgeBatch batch;
    private int row;
    private int position;
    private int edge;

    WakeLevelCursor(GraphShard graph, EdgeBatch batch) {
        super(graph);
        this.batch = batch;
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
        readAttributes |= OTHER_PROPERTY;
        return batch.getSourceId(graph, row);
    }

    @Override
    public long getTargetId() {
        readAttributes |= OTHER_PROPERTY;
        return graph.getVertexId(batch.targets[position]);
    }

    @Override
    public long drawLong(RandomStream stream) {
        throw new IllegalStateException("A wake function must not call drawLong or drawDouble");
    }
}
