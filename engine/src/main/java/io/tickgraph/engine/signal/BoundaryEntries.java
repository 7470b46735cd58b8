package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.List;

/**
 * The boundary entries of ascending senders, grouped by destination shard with a counting sort. The sort is stable, so
 * the boundary indexes of each destination are ascending, as a batch lists them.
 */
final class BoundaryEntries {
    private final IndexList boundaryIndexes = new IndexList();

    /** The sender of each entry, if requested. */
    private final IndexList vertices = new IndexList();

    /** The exclusive end position of each destination. */
    private final IndexList ends = new IndexList();

    /** For each destination, the sum of the weights of its senders. */
    private final IndexList weightSums = new IndexList();

    private int signalCount;

    /** Replaces the entries with those of {@code senders}, each of which has a weight of -1, 0 or 1. */
    void loadEntries(GraphShard graph, IndexList senders, int[] weights, boolean listsVertices, Workspace workspace) {
        int[] counts = ends.resize(graph.getShardCount());
        int[] sums = weightSums.resize(graph.getShardCount());
        Arrays.fill(counts, 0, ends.getSize(), 0);
        Arrays.fill(sums, 0, ends.getSize(), 0);
        signalCount = 0;
        EdgeBatch batch = workspace.edges;
        workspace.boundaryEntries.resize(0);
        workspace.boundarySenders.resize(0);
        for (int first = 0; first < senders.getSize(); first += batch.rowCount) {
            batch.selectSources(false, senders, first, EdgeBatch.NO_PAYLOADS);
            batch.loadBoundaryEntries(graph);
            for (int row = 0; row < batch.rowCount; row++) {
                signalCount += weights[first + row] * batch.outDegrees[row];
            }
            countEntries(graph, batch, weights, first, counts, sums);
            workspace.boundaryEntries.appendAll(batch.targets, batch.targetCount);
            if (listsVertices) {
                batch.appendSourceOfEachTarget(workspace.boundarySenders);
            }
        }
        sortEntries(graph, workspace.boundaryEntries, workspace.boundarySenders);
    }

    /** Returns the sum of the senders' out-degrees times their weights. */
    int getSignalCount() {
        return signalCount;
    }

    int[] getWeightSums() {
        return weightSums.getValues();
    }

    boolean isEmpty() {
        return boundaryIndexes.getSize() == 0;
    }

    int getStart(int destinationShard) {
        return destinationShard == 0 ? 0 : getEnd(destinationShard - 1);
    }

    int getEnd(int destinationShard) {
        return ends.getValues()[destinationShard];
    }

    int[] getBoundaryIndexes() {
        return boundaryIndexes.getValues();
    }

    int[] getVertices() {
        return vertices.getValues();
    }

    int computeChecksum() {
        int sum = signalCount;
        for (IndexList list : List.of(boundaryIndexes, vertices, ends)) {
            sum += SourceList.sumValues(list.getValues(), 0, list.getSize());
        }
        return sum;
    }

    /** Appends all content to {@code output}. */
    void writeTo(IndexList output) {
        output.append(signalCount);
        for (IndexList list : List.of(boundaryIndexes, vertices, ends, weightSums)) {
            output.append(list.getSize());
            output.appendAll(list.getValues(), list.getSize());
        }
    }

    /** Replaces the content with what {@link #writeTo} has appended at index {@code start}. */
    void readFrom(int[] input, int start) {
        signalCount = input[start];
        int position = start + 1;
        for (IndexList list : List.of(boundaryIndexes, vertices, ends, weightSums)) {
            int size = input[position];
            System.arraycopy(input, position + 1, list.resize(size), 0, size);
            position += size + 1;
        }
    }

    private static void countEntries(
            GraphShard graph, EdgeBatch batch, int[] weights, int firstWeight, int[] counts, int[] sums) {
        int[] entries = batch.targets;
        int[] rows = batch.targetRows;
        for (int position = 0; position < batch.targetCount; position++) {
            int shard = graph.getDestinationShard(entries[position]);
            counts[shard]++;
            sums[shard] += weights[firstWeight + rows[position]];
        }
    }

    /** Sorts {@code entries}, which {@link #ends} has counted. {@code senders} has the vertex of each, or is empty. */
    private void sortEntries(GraphShard graph, IndexList entries, IndexList senders) {
        int[] positions = ends.getValues();
        int start = 0;
        for (int shard = 0; shard < ends.getSize(); shard++) {
            int size = positions[shard];
            positions[shard] = start;
            start += size;
        }
        int[] values = entries.getValues();
        int count = entries.getSize();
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
}
