package io.tickgraph.engine;

import io.tickgraph.engine.memory.IndexList;
import java.util.Arrays;

/**
 * The cross-shard batches that one shard sends or receives in one tick. Immutable by convention.
 *
 * <p>The batch at {@code index} is {@code data[offsets[index]..offsets[index + 1])}, and is never empty. A shard has no batch
 * for itself. Only the engine interprets the bytes.
 *
 * @param peers the other shard of each batch, ascending
 */
public record BatchSet(byte[] data, int[] peers, int[] offsets) {
    public static final BatchSet EMPTY = new BatchSet(new byte[0], new int[0], new int[1]);

    /** Collects the boundaries of batches that are written one after the other from offset 0. Reusable. */
    public static final class Builder {
        private final IndexList peers = new IndexList();
        private final IndexList offsets = new IndexList();

        public Builder() {
            clear();
        }

        public void clear() {
            peers.resize(0);
            offsets.resize(1)[0] = 0;
        }

        /** Ends the batch for {@code peer}, which must exceed the previous one. An empty batch is omitted. */
        public void endBatch(int peer, int endOffset) {
            if (endOffset > offsets.getValues()[peers.getSize()]) {
                peers.append(peer);
                offsets.append(endOffset);
            }
        }

        /** Returns the batches in {@code data}, and clears this builder. */
        public BatchSet build(byte[] data) {
            int count = peers.getSize();
            BatchSet batches = count == 0
                    ? EMPTY
                    : new BatchSet(
                            data,
                            Arrays.copyOf(peers.getValues(), count),
                            Arrays.copyOf(offsets.getValues(), count + 1));
            clear();
            return batches;
        }
    }

    /** Converts the layout in which the batch for shard {@code s}, if any, is {@code data[offsets[s]..offsets[s + 1])}. */
    public static BatchSet createFromDenseOffsets(byte[] data, int[] offsets) {
        var builder = new Builder();
        for (int peer = 0; peer + 1 < offsets.length; peer++) {
            builder.endBatch(peer, offsets[peer + 1]);
        }
        return builder.build(data);
    }

    /** Returns the offsets for {@link #createFromDenseOffsets}, up to the last peer. */
    public int[] computeDenseOffsets() {
        var dense = new int[peers.length == 0 ? 1 : peers[peers.length - 1] + 2];
        for (int index = 0; index < peers.length; index++) {
            Arrays.fill(
                    dense,
                    peers[index] + 1,
                    index + 1 < peers.length ? peers[index + 1] + 1 : dense.length,
                    offsets[index + 1]);
        }
        return dense;
    }

    public int getBatchCount() {
        return peers.length;
    }

    public int getBatchBytes(int index) {
        return offsets[index + 1] - offsets[index];
    }
}
