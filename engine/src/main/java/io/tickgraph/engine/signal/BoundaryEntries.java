package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * The boundary entries of ascending senders, grouped by destination shard with a counting sort. The sort is stable, so
 * the boundary indexes of each destination are ascending, as a batch lists them.
 */
final class BoundaryEntries {
    private final IndexList boundaryIndexes = new IndexList();

    /** For each entry, a number that locates its sender's payload. Empty if there are no payloads. */
    private final IndexList tags = new IndexList();

    /** The exclusive end position of each destination. */
    private final IndexList ends = new IndexList();

    /** For each destination, the number of its entries, plus the sum of their senders' weights in the high half. */
    private long[] totals = LongArrays.EMPTY_ARRAY;

    private int signalCount;

    /**
     * Replaces the entries with those of {@code senders}.
     *
     * @param weights -1, 0 or 1 for each sender
     * @param senderTags the tag of each sender, or an empty list
     */
    void loadEntries(GraphShard graph, IndexList senders, int[] weights, IndexList senderTags, Workspace workspace) {
        totals = LongArrays.grow(totals, graph.getShardCount(), 0);
        Arrays.fill(totals, 0, graph.getShardCount(), 0);
        signalCount = 0;
        EdgeBatch batch = workspace.edges;
        workspace.boundaryEntries.resize(0);
        workspace.boundarySenders.resize(0);
        for (int first = 0; first < senders.getSize(); first += batch.rowCount) {
            batch.selectSources(false, senders, first, EdgeBatch.NO_PAYLOADS);
            batch.loadBoundaryEntries(graph);
            signalCount += sumProducts(weights, first, batch.outDegrees, batch.rowCount);
            countEntries(graph, batch, weights, first);
            workspace.boundaryEntries.appendAll(batch.targets, batch.targetCount);
            if (senderTags.getSize() > 0) {
                appendTags(batch, senderTags.getValues(), first, workspace.boundarySenders);
            }
        }
        sortEntries(graph, workspace.boundaryEntries, workspace.boundarySenders);
    }

    /** Returns the sum of the senders' out-degrees times their weights. */
    int getSignalCount() {
        return signalCount;
    }

    /** Returns the sum of the weights of the senders with an entry for {@code destinationShard}. */
    int getWeightSum(int destinationShard) {
        return (int) (totals[destinationShard] >> Integer.SIZE);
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

    int[] getTags() {
        return tags.getValues();
    }

    int computeChecksum() {
        int sum = signalCount;
        for (IndexList list : List.of(boundaryIndexes, tags, ends)) {
            sum += SourceList.sumValues(list.getValues(), 0, list.getSize());
        }
        return sum;
    }

    /** Writes a section up to its payloads and returns true, unless {@code destinationShard} has no entry. */
    boolean writeSenders(SignalType type, int role, GraphShard graph, int destinationShard, ByteWriter output) {
        int start = getStart(destinationShard);
        int end = getEnd(destinationShard);
        if (start < end) {
            writeSenders(
                    type, role, graph.getBoundaryListSize(destinationShard), getBoundaryIndexes(), start, end, output);
        }
        return start < end;
    }

    /** Writes a section up to its payloads, for {@code indexes[start..end)} of a boundary list of {@code listSize}. */
    static void writeSenders(
            SignalType type, int role, int listSize, int[] indexes, int start, int end, ByteWriter output) {
        int senderCount = end - start;
        int wordCount = IndexSet.countWords(listSize);
        if (senderCount == listSize) {
            SectionKind.writeHeader(output, type, SectionKind.computeCode(role, SectionKind.ALL), senderCount);
        } else if (senderCount > wordCount * Long.BYTES) {
            SectionKind.writeHeader(output, type, SectionKind.computeCode(role, SectionKind.BITMAP), senderCount);
            int position = start;
            for (int word = 0; word < wordCount; word++) {
                long bits = 0;
                while (position < end && indexes[position] >>> IndexSet.WORD_SHIFT == word) {
                    bits |= 1L << indexes[position++];
                }
                output.writeFixed(bits, Long.BYTES);
            }
        } else {
            SectionKind.writeHeader(output, type, SectionKind.computeCode(role, SectionKind.GAPS), senderCount);
            output.writeGaps(indexes, start, end);
        }
    }

    private static int sumProducts(int[] weights, int firstWeight, int[] degrees, int count) {
        int sum = 0;
        for (int row = 0; row < count; row++) {
            sum += weights[firstWeight + row] * degrees[row];
        }
        return sum;
    }

    private void countEntries(GraphShard graph, EdgeBatch batch, int[] weights, int firstWeight) {
        int[] entries = batch.targets;
        int[] rows = batch.targetRows;
        long[] sums = totals;
        for (int position = 0, count = batch.targetCount; position < count; position++) {
            sums[graph.getDestinationShard(entries[position])] +=
                    ((long) weights[firstWeight + rows[position]] << Integer.SIZE) + 1;
        }
    }

    private static void appendTags(EdgeBatch batch, int[] senderTags, int firstSender, IndexList output) {
        int first = output.getSize();
        int[] values = output.resize(first + batch.targetCount);
        int[] rows = batch.targetRows;
        for (int position = 0, count = batch.targetCount; position < count; position++) {
            values[first + position] = senderTags[firstSender + rows[position]];
        }
    }

    /** Sorts {@code entries}, which {@link #totals} has counted. {@code entryTags} has the tag of each, or is empty. */
    private void sortEntries(GraphShard graph, IndexList entries, IndexList entryTags) {
        int[] positions = ends.resize(graph.getShardCount());
        int start = 0;
        for (int shard = 0; shard < ends.getSize(); shard++) {
            positions[shard] = start;
            start += (int) totals[shard];
        }
        int[] values = entries.getValues();
        int count = entries.getSize();
        int[] sortedIndexes = boundaryIndexes.resize(count);
        int[] sortedTags = tags.resize(entryTags.getSize());
        int[] tagValues = entryTags.getValues();
        boolean hasTags = entryTags.getSize() > 0;
        for (int index = 0; index < count; index++) {
            int entry = values[index];
            int position = positions[graph.getDestinationShard(entry)]++;
            sortedIndexes[position] = graph.getBoundaryIndex(entry);
            if (hasTags) {
                sortedTags[position] = tagValues[index];
            }
        }
    }
}
