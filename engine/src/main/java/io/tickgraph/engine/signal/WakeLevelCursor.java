package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomStream;
import io.tickgraph.graph.GraphShard;

/** The argument of a model's wake function. */
final class WakeLevelCursor extends ShardEdge {
    private final EdgeBatch batch;
    private int row;
    private int position;
    private boolean hasReadId;

    WakeLevelCursor(GraphShard graph, EdgeBatch batch) {
        super(graph);
        this.batch = batch;
    }

    void moveTo(int rowIndex, int targetPosition, int edgeIndex) {
        row = rowIndex;
        position = targetPosition;
        edge = edgeIndex;
    }

    /** Returns whether the function has read anything in which the edges of a row differ. */
    boolean hasReadEdge() {
        return hasReadId || readAttributes != 0;
    }

    @Override
    public long getSourceId() {
        return batch.getSourceId(graph, row);
    }

    @Override
    public long getTargetId() {
        hasReadId = true;
        return graph.getVertexId(batch.targets[position]);
    }

    @Override
    public long drawLong(RandomStream stream) {
        throw new IllegalStateException("A wake function must not call drawLong or drawDouble");
    }
}
