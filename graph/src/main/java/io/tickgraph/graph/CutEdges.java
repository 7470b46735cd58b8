package io.tickgraph.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Edges between a vertex of the shard that is being written and a remote vertex, in the order they were added. */
record CutEdges(IntArrayList vertices, IntArrayList remoteShards, LongArrayList remoteIds, EdgeValues values) {
    CutEdges(GraphSchema schema) {
        this(new IntArrayList(), new IntArrayList(), new LongArrayList(), new EdgeValues(schema));
    }

    void addRow(int vertex, int remoteShard, long remoteId, long[] attributeValues) {
        values.addRow(attributeValues);
        vertices.add(vertex);
        remoteShards.add(remoteShard);
        remoteIds.add(remoteId);
    }

    int getRowCount() {
        return vertices.size();
    }

    /** Orders rows by remote id, local vertex and attribute values, which is canonical at both ends of an edge. */
    int compareRows(int left, int right) {
        int order = Long.compare(remoteIds.getLong(left), remoteIds.getLong(right));
        if (order == 0) {
            order = Integer.compare(vertices.getInt(left), vertices.getInt(right));
        }
        return order == 0 ? values.compareRows(left, right) : order;
    }
}
