package io.tickgraph.engine.signal;

import io.tickgraph.api.RandomStream;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.OutEdgeCursor;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Objects;

/** Random access to the outgoing edges of a vertex, in canonical order. */
final class OutEdgeList extends ShardEdge {
    private final OutEdgeCursor cursor;
    private final IntArrayList edges = new IntArrayList();
    private final IntArrayList parallelIndexes = new IntArrayList();
    private final LongArrayList targetIds = new LongArrayList();
    private int vertex = -1;
    private int edgeIndex;
    private int tick;

    OutEdgeList(GraphShard graph) {
        super(graph);
        cursor = new OutEdgeCursor(graph);
    }

    /** Returns the shard's edge number of outgoing edge {@code index} of {@code source}. */
    int findEdge(int source, int index) {
        if (source != vertex) {
            loadEdges(source);
        }
        return edges.getInt(Objects.checkIndex(index, edges.size()));
    }

    void selectEdge(int source, int index, int currentTick) {
        findEdge(source, index);
        edgeIndex = index;
        tick = currentTick;
    }

    @Override
    int getEdge() {
        return edges.getInt(edgeIndex);
    }

    @Override
    public long getSourceId() {
        return graph.getVertexId(vertex);
    }

    @Override
    public long getTargetId() {
        return targetIds.getLong(edgeIndex);
    }

    @Override
    public long drawLong(RandomStream stream) {
        return stream.drawForEdge(getSourceId(), getTargetId(), parallelIndexes.getInt(edgeIndex), tick);
    }

    private void loadEdges(int source) {
        vertex = source;
        edges.clear();
        parallelIndexes.clear();
        targetIds.clear();
        long previousTargetId = -1;
        for (cursor.resetToVertex(source); cursor.advanceEdge(); ) {
            long targetId = cursor.getTargetId();
            parallelIndexes.add(targetId == previousTargetId ? parallelIndexes.topInt() + 1 : 0);
            edges.add(cursor.getEdge());
            targetIds.add(targetId);
            previousTargetId = targetId;
        }
    }
}
