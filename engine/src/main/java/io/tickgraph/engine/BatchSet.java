package io.tickgraph.engine;

/**
 * The cross-shard batches that one shard sends or receives in one tick. Immutable by convention.
 *
 * <p>The batch for peer shard {@code s} is {@code data[offsets[s]..offsets[s + 1])}; an empty range means no batch.
 * A shard has no batch for itself. Only the engine interprets the bytes.
 */
public record BatchSet(byte[] data, int[] offsets) {
    public static BatchSet createEmpty(int shardCount) {
        return new BatchSet(new byte[0], new int[shardCount + 1]);
    }

    public int getShardCount() {
        return offsets.length - 1;
    }

    public int getSizeBytes(int peerShard) {
        return offsets[peerShard + 1] - offsets[peerShard];
    }
}
