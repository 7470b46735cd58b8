package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/** The number of repeating broadcasts toward each destination shard. Their total is also their checksum. */
final class RepeatCounts implements CheckedState {
    private final GraphShard graph;
    private final int[] counts;
    private final CheckedLong total;

    RepeatCounts(GraphShard graph, CheckedParts parts) {
        this.graph = graph;
        counts = new int[graph.getShardCount()];
        total = parts.addPart(new CheckedLong());
    }

    boolean hasRepeats() {
        return total.get() > 0;
    }

    boolean hasRepeats(int destinationShard) {
        return counts[destinationShard] != 0;
    }

    /** Adds the weight of each row of {@code batch}, which has boundary entries, to the row's destinations. */
    void addEntries(EdgeBatch batch, int[] weights, int firstWeight) {
        int[] entries = batch.targets;
        int[] rows = batch.targetRows;
        int change = 0;
        for (int position = 0; position < batch.targetCount; position++) {
            int weight = weights[firstWeight + rows[position]];
            counts[graph.getDestinationShard(entries[position])] += weight;
            change += weight;
        }
        total.add(change);
    }

    @Override
    public boolean isIntact() {
        return Arrays.stream(counts).sum() == total.get();
    }

    @Override
    public void flipBit(long bitIndex) {
        counts[(int) (bitIndex / Integer.SIZE % counts.length)] ^= 1 << (int) (bitIndex % Integer.SIZE);
    }
}
