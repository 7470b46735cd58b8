package io.tickgraph.graph;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.util.Arrays;

/** The sender's side of a shard's cut edges: boundary entries, and each edge's address at its receiver. */
final class OutgoingIndex {
    private final CutEdges edges;
    private final CountingSort order;
    private final int[] entryStarts;
    private final IntArrayList entries = new IntArrayList();
    private final int[] boundaryListSizes;
    private final int[] entryIndexes;
    private final int[] groupOffsets;

    OutgoingIndex(CutEdges edges, int vertexCount, int shardCount) {
        this.edges = edges;
        order = CountingSort.sortRows(edges.vertices(), vertexCount, edges::compareRows);
        entryStarts = new int[vertexCount + 1];
        boundaryListSizes = new int[shardCount];
        entryIndexes = new int[edges.getRowCount()];
        groupOffsets = new int[edges.getRowCount()];
        int shardBits = ShardFormat.getShardBits(shardCount);
        int[] edgeCountByShard = new int[shardCount];
        int[] entryIndexByShard = new int[shardCount];
        for (int vertex = 0; vertex < vertexCount; vertex++) {
            indexVertex(vertex, shardBits, edgeCountByShard, entryIndexByShard);
        }
        for (int size : boundaryListSizes) {
            InputChecks.checkRange(
                    "Too many shards for this partitioning: the number of vertices with edges from one shard into another",
                    size,
                    0,
                    1L << (Integer.SIZE - shardBits));
        }
    }

    /** Both arrays are scratch space; {@code edgeCountByShard} is all zero before and after the call. */
    private void indexVertex(int vertex, int shardBits, int[] edgeCountByShard, int[] entryIndexByShard) {
        int firstEntry = entries.size();
        for (int edge = getEdgeStart(vertex); edge < getEdgeStart(vertex + 1); edge++) {
            int destination = edges.remoteShards().getInt(getRow(edge));
            groupOffsets[edge] = edgeCountByShard[destination]++;
            if (groupOffsets[edge] == 0) {
                entries.add(destination);
            }
        }
        Arrays.sort(entries.elements(), firstEntry, entries.size());
        for (int entry = firstEntry; entry < entries.size(); entry++) {
            int destination = entries.getInt(entry);
            edgeCountByShard[destination] = 0;
            entryIndexByShard[destination] = entry - firstEntry;
            entries.set(entry, (boundaryListSizes[destination]++ << shardBits) | destination);
        }
        for (int edge = getEdgeStart(vertex); edge < getEdgeStart(vertex + 1); edge++) {
            entryIndexes[edge] = entryIndexByShard[edges.remoteShards().getInt(getRow(edge))];
        }
        entryStarts[vertex + 1] = entries.size();
    }

    int getEdgeStart(int vertex) {
        return order.starts()[vertex];
    }

    int getRow(int edge) {
        return order.rows()[edge];
    }

    int getEntryStart(int vertex) {
        return entryStarts[vertex];
    }

    int getEntry(int index) {
        return entries.getInt(index);
    }

    void writeSections(SectionOutput output) throws IOException {
        output.writeIntSection(boundaryListSizes);
        output.writeColumn(edges.getRowCount(), edge -> edges.remoteIds().getLong(getRow(edge)));
        output.writeColumn(edges.getRowCount(), edge -> entryIndexes[edge]);
        output.writeColumn(edges.getRowCount(), edge -> groupOffsets[edge]);
    }
}
