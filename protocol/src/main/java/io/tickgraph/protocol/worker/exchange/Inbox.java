package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.protocol.worker.execution.BatchLimitException;
import io.tickgraph.storage.LogRecord;
import java.util.BitSet;

/** The batches that one shard has received from one tick. The first copy of each batch is kept. */
final class Inbox {
    private final BitSet sources;
    private final byte[][] arrays;
    private final int[] offsets;
    private final int[] sizes;
    private int batchCount;

    Inbox(int shardCount) {
        sources = new BitSet(shardCount);
        arrays = new byte[shardCount][];
        offsets = new int[shardCount];
        sizes = new int[shardCount];
    }

    /** Adds a range of {@code array}, which is a received frame or a local outbox, without copying it. */
    void addBatch(int source, byte[] array, int offset, int sizeBytes) {
        if (sizes[source] == 0) {
            sources.set(source);
            arrays[source] = array;
            offsets[source] = offset;
            sizes[source] = sizeBytes;
            batchCount++;
        }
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
    LogRecord.Inputs assembleInputs(long[] globals, BitSet manifest) {
        var includedSizes = new int[sizes.length];
        long totalBytes = 0;
        for (int source = manifest.nextSetBit(0); source >= 0; source = manifest.nextSetBit(source + 1)) {
            includedSizes[source] = sizes[source];
            totalBytes += sizes[source];
        }
        BatchLimitException.checkSize("receives", totalBytes);
        LogRecord.Inputs inputs = LogRecord.allocateInputs(globals, includedSizes);
        BatchSet target = inputs.getInbox();
        for (int source = 0; source < includedSizes.length; source++) {
            if (includedSizes[source] > 0) {
                System.arraycopy(
                        arrays[source], offsets[source], target.data(), target.offsets()[source], sizes[source]);
            }
        }
        return inputs;
    }
}
