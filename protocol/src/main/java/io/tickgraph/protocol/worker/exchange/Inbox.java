package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.protocol.worker.execution.BatchLimitException;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.storage.LogRecord;
import io.tickgraph.storage.ShardSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.Consumer;

/** The batches that one shard has received from one tick. The first copy of each batch is kept. */
final class Inbox {
    private static final int INTS_PER_BATCH = 3;

    private final BitSet sources = new BitSet();

    /** The source, the offset and the size of each batch, in the order of arrival. Elements are only appended. */
    private int[] ranges;

    private SpillableBytes[] buffers;
    private int batchCount;

    /** The last manifest whose batches were all present. */
    private ShardSet satisfiedManifest = ShardSet.EMPTY;

    Inbox(int expectedBatchCount) {
        buffers = new SpillableBytes[expectedBatchCount + 1];
        ranges = new int[buffers.length * INTS_PER_BATCH];
    }

    /** Adds a range of {@code buffer}, which is a received frame or a local outbox, without copying it. */
    void addBatch(int source, SpillableBytes buffer, int offset, int sizeBytes) {
        if (sources.get(source)) {
            return;
        }
        if (batchCount == buffers.length) {
            buffers = Arrays.copyOf(buffers, 2 * batchCount);
            ranges = Arrays.copyOf(ranges, buffers.length * INTS_PER_BATCH);
        }
        sources.set(source);
        buffers[batchCount] = buffer;
        ranges[batchCount * INTS_PER_BATCH] = source;
        ranges[batchCount * INTS_PER_BATCH + 1] = offset;
        ranges[batchCount * INTS_PER_BATCH + 2] = sizeBytes;
        batchCount++;
    }

    void visitBuffers(Consumer<SpillableBytes> visitor) {
        Arrays.stream(buffers, 0, batchCount).forEach(visitor);
    }

    boolean hasUnreadableBatch() {
        return Arrays.stream(buffers, 0, batchCount).anyMatch(SpillableBytes::isUnreadable);
    }

    boolean containsAll(ShardSet manifest) {
        if (batchCount < manifest.getSize()) {
            return false;
        }
        if (!manifest.equals(satisfiedManifest)) {
            for (int source : manifest.toArray()) {
                if (!sources.get(source)) {
                    return false;
                }
            }
            satisfiedManifest = manifest;
        }
        return true;
    }

    BitSet getMissingSources(ShardSet manifest) {
        var missing = new BitSet();
        Arrays.stream(manifest.toArray()).filter(source -> !sources.get(source)).forEach(missing::set);
        return missing;
    }

    /** Returns the batches that are present now, which a task may read while others arrive. */
    Content getContent() {
        return new Content(ranges, buffers, batchCount);
    }

    /** The first {@code batchCount} batches of an inbox. */
    record Content(int[] ranges, SpillableBytes[] buffers, int batchCount) {
        /** By source shard, the index of its batch. Only the elements of the inbox that the thread assembles are defined. */
        private static final ThreadLocal<int[]> BATCH_INDEXES =
                ThreadLocal.withInitial(() -> new int[GraphManifest.MAX_SHARD_COUNT]);

        /** Copies the batches in {@code manifest}, which must all be present, into a record. */
        LogRecord.Inputs assembleInputs(long[] globals, long[] setupLog, ShardSet manifest, SignalHeap heap) {
            int[] batchIndexes = BATCH_INDEXES.get();
            for (int index = 0; index < batchCount; index++) {
                batchIndexes[ranges[index * INTS_PER_BATCH]] = index;
            }
            int[] sources = manifest.toArray();
            var sizes = new int[sources.length];
            long totalBytes = 0;
            for (int position = 0; position < sources.length; position++) {
                sizes[position] = ranges[batchIndexes[sources[position]] * INTS_PER_BATCH + 2];
                totalBytes += sizes[position];
            }
            BatchLimitException.checkSize("receives", totalBytes);
            heap.checkShardBytes(totalBytes);
            LogRecord.Inputs inputs = LogRecord.allocateInputs(globals, sources, sizes, setupLog);
            BatchSet target = inputs.getInbox();
            for (int position = 0; position < sources.length; position++) {
                int index = batchIndexes[sources[position]];
                buffers[index].copyRange(
                        ranges[index * INTS_PER_BATCH + 1], target.data(), target.offsets()[position], sizes[position]);
            }
            return inputs;
        }
    }
}
