package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.worker.heap.Outbox;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.storage.ByteRanges;
import io.tickgraph.storage.Varints;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;

/** Packs the batches between two workers into one message, and unpacks them into inboxes. Large ones are not copied. */
final class BatchFrames {
    private BatchFrames() {}

    /** The outbox of one shard. */
    record Source(int shard, Outbox outbox) {}

    static int countBatchBytes(List<Source> sources, int[] destinations) {
        int sizeBytes = 0;
        for (Source source : sources) {
            for (int destination : destinations) {
                sizeBytes = Math.addExact(sizeBytes, source.outbox().getSizeBytes(destination));
            }
        }
        return sizeBytes;
    }

    /** Requires that no source is spilled. Unless {@code copiesBatches}, the frame refers to the arrays of the outboxes. */
    static PeerMessage.Batches encode(
            PeerMessage.RunGeneration run,
            long frameNumber,
            int tick,
            List<Source> sources,
            int[] destinations,
            boolean copiesBatches) {
        var sourceShards = new int[sources.size()];
        var outboxes = new BatchSet[sources.size()];
        for (int index = 0; index < outboxes.length; index++) {
            sourceShards[index] = sources.get(index).shard();
            Outbox outbox = sources.get(index).outbox();
            outboxes[index] = new BatchSet(Objects.requireNonNull(outbox.data().findArray()), outbox.offsets());
        }
        var data = new ByteRanges.Builder(
                countBatchBytes(sources, destinations) + 2 * outboxes.length * destinations.length);
        for (int destination : destinations) {
            for (BatchSet outbox : outboxes) {
                data.addSizedRange(outbox.data(), outbox.offsets()[destination], outbox.getSizeBytes(destination));
            }
        }
        return new PeerMessage.Batches(
                run, frameNumber, tick, sourceShards, destinations, copiesBatches ? data.buildCopy() : data.build());
    }

    /** Calls {@code inboxOfShard} once for each destination that has a batch. Returns the size of the frame. */
    static int decode(PeerMessage.Batches batches, IntFunction<Inbox> inboxOfShard) {
        byte[] data = batches.data().toArray();
        var buffer = new SpillableBytes(data);
        ByteBuffer frame = ByteBuffer.wrap(data);
        for (int destination : batches.destinations()) {
            Inbox inbox = null;
            for (int source : batches.sources()) {
                int sizeBytes = Varints.readInt(frame);
                if (sizeBytes > 0) {
                    inbox = inbox == null ? inboxOfShard.apply(destination) : inbox;
                    inbox.addBatch(source, buffer, frame.position(), sizeBytes);
                    frame.position(frame.position() + sizeBytes);
                }
            }
        }
        return data.length;
    }

    /** Has the effect of encoding a frame and decoding it. */
    static void transferLocally(List<Source> sources, int[] destinations, IntFunction<Inbox> inboxOfShard) {
        for (int destination : destinations) {
            Inbox inbox = null;
            for (Source source : sources) {
                Outbox outbox = source.outbox();
                int sizeBytes = outbox.getSizeBytes(destination);
                if (sizeBytes > 0) {
                    inbox = inbox == null ? inboxOfShard.apply(destination) : inbox;
                    inbox.addBatch(source.shard(), outbox.data(), outbox.offsets()[destination], sizeBytes);
                }
            }
        }
    }
}
