package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.Checksums;
import io.tickgraph.graph.GraphShard;

/** The number of repeating broadcasts toward each destination shard. */
final class RepeatCounts implements CheckedState {
    private final int[] counts;
    private final CheckedLong total;
    private long checksum;

    RepeatCounts(GraphShard graph, CheckedParts parts) {
        counts = new int[graph.getShardCount()];
        total = parts.addPart(new CheckedLong());
    }

    boolean hasRepeats() {
        return total.get() > 0;
    }

    boolean hasRepeats(int destinationShard) {
        return counts[destinationShard] != 0;
    }

    /** Adds one of {@code changes} per destination shard. */
    void addCounts(int[] changes) {
        int change = 0;
        for (int shard = 0; shard < counts.length; shard++) {
            checksum += Checksums.weighInt(shard, counts[shard] + changes[shard])
                    - Checksums.weighInt(shard, counts[shard]);
            counts[shard] += changes[shard];
            change += changes[shard];
        }
        total.add(change);
    }

    @Override
    public boolean isIntact() {
        return Checksums.weighInts(0, counts, 0, counts.length) == checksum;
    }

    @Override
    public void flipBit(long bitIndex) {
        counts[(int) (bitIndex / Integer.SIZE % counts.length)] ^= 1 << (int) (bitIndex % Integer.SIZE);
    }
}
