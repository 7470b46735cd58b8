package io.tickgraph.graph;

/** Iterates over all outgoing edges of a vertex in canonical order, which does not depend on sharding. Reusable. */
public final class OutEdgeCursor {
    private final GraphShard shard;
    private int vertex;
    private long rowOffset;
    private int localStart;
    private int nextLocalEdge;
    private int localEnd;
    private int nextCutEdge;
    private int cutEnd;
    private int edge;

    public OutEdgeCursor(GraphShard shard) {
        this.shard = shard;
    }

    /** Positions the cursor before the first edge of {@code vertex}. */
    public void resetToVertex(int vertex) {
        this.vertex = vertex;
        rowOffset = shard.getRowOffset(vertex);
        localStart = shard.getLocalEdgeStart(vertex);
        nextLocalEdge = localStart;
        localEnd = shard.getLocalEdgeStart(vertex + 1);
        nextCutEdge = shard.getOutgoingEdgeStart(vertex);
        cutEnd = shard.getOutgoingEdgeStart(vertex + 1);
    }

    /** Advances to the next edge; returns false if there is none. */
    public boolean advanceEdge() {
        boolean hasCutEdge = nextCutEdge < cutEnd;
        if (nextLocalEdge < localEnd
                && (!hasCutEdge || getLocalTargetId(nextLocalEdge) < shard.getOutgoingTargetId(nextCutEdge))) {
            edge = nextLocalEdge++;
            return true;
        }
        if (hasCutEdge) {
            edge = nextCutEdge++;
        }
        return hasCutEdge;
    }

    /** Returns the current edge's index into the edge attribute columns. */
    public int getEdge() {
        return edge;
    }

    public boolean isLocal() {
        return edge < localEnd;
    }

    public long getTargetId() {
        return isLocal() ? getLocalTargetId(edge) : shard.getOutgoingTargetId(edge);
    }

    public int getTargetShard() {
        return isLocal() ? shard.getShardIndex() : shard.getDestinationShard(getBoundaryEntry());
    }

    /** Returns the target vertex of the current edge, which must be local. */
    public int getLocalTarget() {
        return shard.getLocalTarget(rowOffset, edge - localStart);
    }

    /** Returns the boundary entry of the current edge, which must be a cut edge. */
    public int getBoundaryEntry() {
        return shard.getBoundaryEntry(shard.getBoundaryOffset(vertex), shard.getOutgoingEntryIndex(edge));
    }

    private long getLocalTargetId(int localEdge) {
        return shard.getVertexId(shard.getLocalTarget(rowOffset, localEdge - localStart));
    }
}
