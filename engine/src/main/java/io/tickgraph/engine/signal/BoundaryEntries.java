package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/**
 * The boundary entries of ascending senders, grouped by destination shard with a counting sort. The sort is stable, so
 * the boundary indexes of each destination are ascending, as a batch lists them.
 */
final class BoundaryEntries {
    private final IndexList boundaryIndexes = new IndexList();
    private final IndexList vertices = new IndexList();

    /** The entry count of each destination until {@link #sortEntries}, then its exclusive end position. */
    private int[] ends = new int[0];

    void resetEntries(int shardCount) {
        if (ends.length != shardCount) {
            ends = new int[shardCount];
        }
        Arrays.fill(ends, 0);
        boundaryIndexes.resize(0);
    }

    /** Fills an empty list with {@code entries}. {@code senders} has the vertex of each entry, or is empty. */
    void sortEntries(GraphShard graph, IndexList entries, IndexList senders) {
        int[] values = entries.getValues();
        int[] positions = ends;
        int count = entries.getSize();
        for (int index = 0; index < count; index++) {
            positions[graph.getDestinationShard(values[index])]++;
        }
        int start = 0;
        for (int shard = 0; shard < positions.length; shard++) {
            int size = positions[shard];
            positions[shard] = start;
            start += size;
        }
        int[] sortedIndexes = boundaryIndexes.resize(count);
        int[] sortedVertices = vertices.resize(senders.getSize());
        int[] senderValues = senders.getValues();
        boolean hasSenders = senders.getSize() > 0;
        for (int index = 0; index < count; index++) {
            int entry = values[index];
            int position = positions[graph.getDestinationShard(entry)]++;
            sortedIndexes[position] = graph.getBoundaryIndex(entry);
            if (hasSenders) {
                sortedVertices[position] = senderValues[index];
            }
        }
    }

    boolean isEmpty() {
        return boundaryIndexes.getSize() == 0;
    }

    int getStart(int destinationShard) {
        return destinationShard == 0 ? 0 : ends[destinationShard - 1];
    }

    int getEnd(int destinationShard) {
        return ends[destinationShard];
    }

    int[] getBoundaryIndexes() {
        return boundaryIndexes.getValues();
    }

    int[] getVertices() {
        return vertices.getValues();
    }
}
