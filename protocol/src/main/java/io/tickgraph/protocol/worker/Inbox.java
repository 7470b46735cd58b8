package io.tickgraph.protocol.worker;

import io.tickgraph.engine.BatchSet;
import java.util.BitSet;

/** The batches that one shard has received from one tick. The first copy of each batch is kept. */
final class Inbox {
    private final BitSet sources;
    private final byte[][] frames;
    private final int[] offsets;
    private final int[] sizes;

    Inbox(int shardCount) {
        sources = new BitSet(shardCount);
        frames = new byte[shardCount][];
        offsets = new int[shardCount];
        sizes = new int[shardCount];
    }

    void addBatch(int source, byte[] frame, int offset, int sizeBytes) {
        if (sizes[source] == 0) {
            sources.set(source);
            frames[source] = frame;
            offsets[source] = offset;
            sizes[source] = sizeBytes;
        }
    }

    BitSet getMissingSources(BitSet manifest) {
        var missing = (BitSet) manifest.clone();
        missing.andNot(sources);
        return missing;
    }

    /** Concatenates the batches in {@code manifest}, which are all present and never change. May run in a task. */
    BatchSet assemble(BitSet manifest) {
        var starts = new int[sizes.length + 1];
        for (int source = 0; source < sizes.length; source++) {
            starts[source + 1] = Math.addExact(starts[source], manifest.get(source) ? sizes[source] : 0);
        }
        var data = new byte[starts[sizes.length]];
        for (int source = manifest.nextSetBit(0); source >= 0; source = manifest.nextSetBit(source + 1)) {
            System.arraycopy(frames[source], offsets[source], data, starts[source], sizes[source]);
        }
        return new BatchSet(data, starts);
    }
}
