package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.protocol.worker.execution.BatchLimitException;
import io.tickgraph.protocol.worker.heap.SignalHeap;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.storage.LogRecord;
import java.util.BitSet;
import java.util.function.Consumer;

/** The batches that one shard has received from one tick. The first copy of each batch is kept. */
final class Inbox {
    private final BitSet sources;
    private final SpillableBytes[] buffers;
    private final int[] offsets;
    private final int[] sizes;
    private int batchCount;

    Inbox(int shardCount) {
        sources = new BitSet(shardCount);
        buffers = new SpillableBytes[shardCount];
        offsets = new int[shardCount];
        sizes = new int[shardCount];
    }

    /** Adds a range of {@code buffer}, which is a received frame or a local outbox, without copying it. */
    void addBatch(int source, SpillableBytes buffer, int offset, int sizeBytes) {
        if (sizes[source] == 0) {
            sources.set(source);
            buffers[source] = buffer;
            offsets[source] = offset;
            sizes[source] = sizeBytes;
            batchCount++;
        }
    }

    void visitBuffers(Consumer<SpillableBytes> visitor) {
        sources.stream().forEach(source -> visitor.accept(buffers[source]));
    }

    boolean hasUnreadableBatch() {
        return sources.stream().anyMatch(source -> buffers[source].isUnreadable());
    }

    boolean containsAll(BitSet manifest) {
        return batchCount >= manifest.cardinality()
                && getMissingSources(manifest).isEmpty();
    }

    BitSet getMissingSources(BitSet manifest) {
        var missing = (BitSet) manifest.clone();
        missing.andNot(sources);
        return missing;
    }

    /** Copies the batches in {@code manifest}, which are all present and never change, into a record. May run in a task. */
    LogRecord.Inputs assembleInputs(long[] globals, long[] setupLog, BitSet manifest, SignalHeap heap) {
        var includedSizes = new int[sizes.length];
        long totalBytes = 0;
        for (int source = manifest.nextSetBit(0); source >= 0; source = manifest.nextSetBit(source + 1)) {
            includedSizes[source] = sizes[source];
            totalBytes += sizes[source];
        }
        BatchLimitException.checkSize("receives", totalBytes);
        heap.checkShardBytes(totalBytes);
        LogRecord.Inputs inputs = LogRecord.allocateInputs(globals, includedSizes, setupLog);
        BatchSet target = inputs.getInbox();
        for (int source = 0; source < includedSizes.length; source++) {
            if (includedSizes[source] > 0) {
                buffers[source].copyRange(offsets[source], target.data(), target.offsets()[source], sizes[source]);
            }
        }
        return inputs;
    }
}
