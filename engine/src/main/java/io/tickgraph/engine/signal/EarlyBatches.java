package io.tickgraph.engine.signal;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.memory.CheckedState;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The prefix of each source shard's batch that was delivered before its tick. */
final class EarlyBatches implements CheckedState {
    private final @Nullable BatchSet[] batchesBySource;
    private final int[] prefixSizes;

    /** The sum of {@link #prefixSizes}. */
    private long totalBytes;

    EarlyBatches(int shardCount) {
        batchesBySource = new BatchSet[shardCount];
        prefixSizes = new int[shardCount];
    }

    int getPrefixBytes(int sourceShard) {
        return prefixSizes[sourceShard];
    }

    void addPrefix(BatchSet batches, int sourceShard, int sizeBytes) {
        if (sizeBytes > 0) {
            batchesBySource[sourceShard] = batches;
            prefixSizes[sourceShard] += sizeBytes;
            totalBytes += sizeBytes;
        }
    }

    /** Returns whether every prefix is one of {@code inbox}. A corrupt size is a mismatch. */
    boolean arePrefixesOf(BatchSet inbox) {
        long sum = 0;
        for (int source = 0; source < prefixSizes.length; source++) {
            sum += prefixSizes[source];
            if (prefixSizes[source] != 0 && !isPrefixOf(inbox, source)) {
                return false;
            }
        }
        return sum == totalBytes;
    }

    void clear() {
        Arrays.fill(batchesBySource, null);
        Arrays.fill(prefixSizes, 0);
        totalBytes = 0;
    }

    @Override
    public boolean isIntact() {
        return true;
    }

    @Override
    public void flipBit(long bitIndex) {
        prefixSizes[(int) (bitIndex / Integer.SIZE % prefixSizes.length)] ^= 1 << bitIndex;
    }

    private boolean isPrefixOf(BatchSet inbox, int source) {
        BatchSet early = batchesBySource[source];
        int sizeBytes = prefixSizes[source];
        if (early == null
                || sizeBytes < 0
                || sizeBytes > Math.min(early.getSizeBytes(source), inbox.getSizeBytes(source))) {
            return false;
        }
        int earlyStart = early.offsets()[source];
        int start = inbox.offsets()[source];
        return Arrays.equals(early.data(), earlyStart, earlyStart + sizeBytes, inbox.data(), start, start + sizeBytes);
    }
}
