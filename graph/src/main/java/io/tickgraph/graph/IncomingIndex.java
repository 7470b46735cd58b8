package io.tickgraph.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;

/** The receiver's side of a shard's cut edges, grouped by source shard and source id. */
final class IncomingIndex {
    private final CutEdges edges;
    private final CountingSort order;
    private final int[] groupStarts;
    private final IntArrayList groupEdgeStarts = new IntArrayList();

    IncomingIndex(CutEdges edges, int shardCount) {
        this.edges = edges;
        order = CountingSort.sortRows(edges.remoteShards(), shardCount, edges::compareRows);
        groupStarts = new int[shardCount + 1];
        for (int sourceShard = 0; sourceShard < shardCount; sourceShard++) {
            int start = order.starts()[sourceShard];
            for (int edge = start; edge < order.starts()[sourceShard + 1]; edge++) {
                if (edge == start || getSourceId(edge) != getSourceId(edge - 1)) {
                    groupEdgeStarts.add(edge);
                }
            }
            groupStarts[sourceShard + 1] = groupEdgeStarts.size();
        }
        groupEdgeStarts.add(edges.getRowCount());
    }

    int getGroupCount() {
        return groupEdgeStarts.size() - 1;
    }

    int getRow(int edge) {
        return order.rows()[edge];
    }

    void writeSections(SectionOutput output) throws IOException {
        output.writeIntSection(groupStarts);
        output.writeIntSection(groupEdgeStarts.toIntArray());
        for (int row : order.rows()) {
            output.writeBytes(edges.vertices().getInt(row), GraphShard.TARGET_BYTES);
        }
        output.endSection();
        output.writeColumn(getGroupCount(), group -> getSourceId(groupEdgeStarts.getInt(group)));
    }

    private long getSourceId(int edge) {
        return edges.remoteIds().getLong(getRow(edge));
    }
}
