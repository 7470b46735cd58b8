package io.tickgraph.engine.signal;

import io.tickgraph.api.Hashing;
import io.tickgraph.api.SignalType;
import io.tickgraph.engine.memory.ByteWriter;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.BoundaryRows;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.List;

/**
 * The boundary entries of ascending senders, grouped by destination shard with a counting sort. The sort is stable, so
 * the boundary indexes of each destination are ascending, as a batch lists them. Only the elements of
 * {@link ShardTopology#getDestinationShards} are defined in the arrays by shard.
 */
final class BoundaryEntries {
    private final IndexList boundaryIndexes = new IndexList();

    /** For each entry, the key in its sender's tag. Empty if no keys were requested. */
    private final IndexList keys = new IndexList();

    /** The exclusive end position of each destination. */
    private final IndexList ends = new IndexList();

    /** For each destination, the number of its entries, plus the sum of their senders' weights in the high half. */
    private long[] totals = LongArrays.EMPTY_ARRAY;

    private int signalCount;

    /** Replaces the entries with those of {@code senders}, each of which has a tag of {@link BoundaryRows#createTag}. */
    void loadEntries(ShardTopology topology, IndexList senders, int[] tags, boolean listsKeys, BoundaryRows rows) {
        GraphShard graph = topology.getGraph();
        signalCount = rows.loadEntries(graph, senders.getValues(), tags, senders.getSize());
        countEntries(topology, rows);
        int[] positions = ends.resize(graph.getShardCount());
        int start = 0;
        for (int shard : topology.getDestinationShards()) {
            positions[shard] = start;
            start += (int) totals[shard];
        }
        boundaryIndexes.resize(rows.entryCount);
        keys.resize(listsKeys ? rows.entryCount : 0);
        if (listsKeys) {
            sortEntriesAndKeys(graph, rows);
        } else {
            sortEntries(graph, rows);
        }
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
        return getEnd(destinationShard) - (int) totals[destinationShard];
    }

    int getEnd(int destinationShard) {
        return ends.getValues()[destinationShard];
    }

    int[] getBoundaryIndexes() {
        return boundaryIndexes.getValues();
    }

    int[] getKeys() {
        return keys.getValues();
    }

    long computeChecksum() {
        long sum = signalCount + Checksums.weighWords(totals);
        for (IndexList list : List.of(boundaryIndexes, keys, ends)) {
            sum = Hashing.mix64(sum) + SourceList.sumValues(list.getValues(), 0, list.getSize());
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

    private void countEntries(ShardTopology topology, BoundaryRows rows) {
        GraphShard graph = topology.getGraph();
        if (totals.length != graph.getShardCount()) {
            totals = new long[graph.getShardCount()];
        }
        long[] sums = totals;
        for (int shard : topology.getDestinationShards()) {
            sums[shard] = 0;
        }
        int[] entries = rows.entries;
        int[] tags = rows.entryTags;
        for (int index = 0, count = rows.entryCount; index < count; index++) {
            sums[graph.getDestinationShard(entries[index])] +=
                    ((long) BoundaryRows.getWeight(tags[index]) << Integer.SIZE) + 1;
        }
    }

    // Both sorts advance the start of each destination in `ends` to its end.
    private void sortEntries(GraphShard graph, BoundaryRows rows) {
        int[] positions = ends.getValues();
        int[] entries = rows.entries;
        int[] sortedIndexes = boundaryIndexes.getValues();
        int shardBits = graph.getShardBits();
        int shardMask = (1 << shardBits) - 1;
        for (int index = 0, count = rows.entryCount; index < count; index++) {
            int entry = entries[index];
            sortedIndexes[positions[entry & shardMask]++] = entry >>> shardBits;
        }
    }

    private void sortEntriesAndKeys(GraphShard graph, BoundaryRows rows) {
        int[] positions = ends.getValues();
        int[] entries = rows.entries;
        int[] tags = rows.entryTags;
        int[] sortedIndexes = boundaryIndexes.getValues();
        int[] sortedKeys = keys.getValues();
        int shardBits = graph.getShardBits();
        int shardMask = (1 << shardBits) - 1;
        for (int index = 0, count = rows.entryCount; index < count; index++) {
            int entry = entries[index];
            int position = positions[entry & shardMask]++;
            sortedIndexes[position] = entry >>> shardBits;
            sortedKeys[position] = BoundaryRows.getKey(tags[index]);
        }
    }
}
