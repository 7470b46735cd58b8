package io.tickgraph.engine.local;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.Checksums;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** The outboxes of one tick, with an index of their batches by destination. Immutable. */
final class SentBatches {
    private static final int BATCH_INDEX_BITS = 16;

    private final List<Outbox> outboxes;

    /** The range of each destination in {@link #entries}. */
    private final int[] starts;

    /** For each batch, the index of its outbox above its index in that outbox. */
    private final int[] entries;

    record Outbox(int sourceShard, BatchSet batches, long checksum) {
        Outbox(int sourceShard, BatchSet batches) {
            this(sourceShard, batches, computeChecksum(batches));
        }

        void verifyChecksum() {
            if (checksum != computeChecksum(batches)) {
                throw new CorruptStateException(sourceShard, "outbox");
            }
        }

        private static long computeChecksum(BatchSet batches) {
            var crc = new CRC32C();
            crc.update(batches.data());
            long hash = Checksums.extendHash(crc.getValue(), Checksums.weighInts(batches.peers()));
            return Checksums.extendHash(hash, Checksums.weighInts(batches.offsets()));
        }
    }

    /** {@code outboxes} ascend by their source shard. */
    SentBatches(List<Outbox> outboxes, int shardCount) {
        this.outboxes = outboxes;
        starts = new int[shardCount + 1];
        for (Outbox outbox : outboxes) {
            for (int destination : outbox.batches.peers()) {
                starts[destination + 1]++;
            }
        }
        for (int shard = 0; shard < shardCount; shard++) {
            starts[shard + 1] += starts[shard];
        }
        entries = new int[starts[shardCount]];
        int[] positions = starts.clone();
        for (int outboxIndex = 0; outboxIndex < outboxes.size(); outboxIndex++) {
            int[] destinations = outboxes.get(outboxIndex).batches.peers();
            for (int index = 0; index < destinations.length; index++) {
                entries[positions[destinations[index]]++] = (outboxIndex << BATCH_INDEX_BITS) | index;
            }
        }
    }

    static SentBatches readOutboxes(DataInput input, int shardCount) throws IOException {
        var outboxes = new ArrayList<Outbox>();
        for (int count = input.readInt(); count > 0; count--) {
            outboxes.add(new Outbox(
                    input.readInt(),
                    new BatchSet(
                            ArrayStreams.readBytes(input),
                            ArrayStreams.readInts(input),
                            ArrayStreams.readInts(input))));
        }
        return new SentBatches(outboxes, shardCount);
    }

    void writeOutboxes(DataOutput output) throws IOException {
        output.writeInt(outboxes.size());
        for (Outbox outbox : outboxes) {
            output.writeInt(outbox.sourceShard);
            ArrayStreams.writeBytes(output, outbox.batches.data());
            ArrayStreams.writeInts(output, outbox.batches.peers());
            ArrayStreams.writeInts(output, outbox.batches.offsets());
        }
    }

    List<Outbox> getOutboxes() {
        return outboxes;
    }

    long sumBatchBytes() {
        return outboxes.stream()
                .mapToLong(outbox -> outbox.batches.data().length)
                .sum();
    }

    boolean hasBatchFor(int shard) {
        return starts[shard] < starts[shard + 1];
    }

    BatchSet gatherInbox(int shard) {
        int count = starts[shard + 1] - starts[shard];
        var sources = new int[count];
        var offsets = new int[count + 1];
        var sourceOffsets = new int[count];
        var sourceData = new byte[count][];
        int loadedBytes = 0;
        for (int index = 0; index < count; index++) {
            int entry = entries[starts[shard] + index];
            Outbox outbox = outboxes.get(entry >>> BATCH_INDEX_BITS);
            int batchIndex = entry & ((1 << BATCH_INDEX_BITS) - 1);
            sources[index] = outbox.sourceShard;
            sourceData[index] = outbox.batches.data();
            sourceOffsets[index] = outbox.batches.offsets()[batchIndex];
            offsets[index + 1] = Math.addExact(offsets[index], outbox.batches.getBatchBytes(batchIndex));
            loadedBytes += sourceData[index][sourceOffsets[index]];
        }
        var data = new byte[offsets[count]];
        if (count > 0) {
            // Retains the loads above, which overlap their cache misses, unlike the copies. The first copy overwrites
            // it.
            data[0] = (byte) loadedBytes;
        }
        for (int index = 0; index < count; index++) {
            System.arraycopy(
                    sourceData[index], sourceOffsets[index], data, offsets[index], offsets[index + 1] - offsets[index]);
        }
        return new BatchSet(data, sources, offsets);
    }
}
