package io.tickgraph.protocol.worker.exchange;

import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.worker.heap.Outbox;
import io.tickgraph.protocol.worker.heap.SpillableBytes;
import io.tickgraph.storage.ByteRanges;
import io.tickgraph.storage.Varints;
import java.nio.ByteBuffer;
import java.util.Objects;

/**
 * Packs the batches between two workers into one message, and unpacks them. Large ones are not copied.
 *
 * <p>Layout, in varints: for each source its shard and the number of its batches; for each of those the difference from the
 * previous destination, the size, and that many bytes.
 */
final class BatchFrames {
    private BatchFrames() {}

    /** Takes batches, each of which is a range of a received frame or of a local outbox. */
    interface Receiver {
        void addBatch(int source, int destination, SpillableBytes buffer, int offset, int sizeBytes);
    }

    /** Requires that no source is spilled. Unless {@code copiesBatches}, the frame refers to the arrays of the outboxes. */
    static PeerMessage.Batches encode(
            PeerMessage.RunGeneration run,
            long frameNumber,
            int tick,
            BatchSelection selection,
            boolean copiesBatches) {
        var data = new ByteRanges.Builder(Math.toIntExact(selection.getSizeBytes() + selection.getSizeBytes() / 4));
        for (BatchSelection.Part part : selection.getParts()) {
            Outbox outbox = part.source().outbox();
            byte[] bytes = Objects.requireNonNull(outbox.data().findArray());
            data.addVarint(part.source().shard());
            data.addVarint(part.indexes().length);
            int previousDestination = 0;
            for (int index : part.indexes()) {
                data.addVarint(outbox.destinations()[index] - previousDestination);
                data.addSizedRange(bytes, outbox.offsets()[index], outbox.getBatchBytes(index));
                previousDestination = outbox.destinations()[index];
            }
        }
        return new PeerMessage.Batches(run, frameNumber, tick, copiesBatches ? data.buildCopy() : data.build());
    }

    static void decode(byte[] data, Receiver receiver) {
        var buffer = new SpillableBytes(data);
        ByteBuffer frame = ByteBuffer.wrap(data);
        while (frame.hasRemaining()) {
            int source = Varints.readInt(frame);
            int destination = 0;
            for (int remaining = Varints.readInt(frame); remaining > 0; remaining--) {
                destination += Varints.readInt(frame);
                int sizeBytes = Varints.readInt(frame);
                receiver.addBatch(source, destination, buffer, frame.position(), sizeBytes);
                frame.position(frame.position() + sizeBytes);
            }
        }
    }

    /** Has the effect of encoding a frame and decoding it. */
    static void transferLocally(BatchSelection selection, Receiver receiver) {
        for (BatchSelection.Part part : selection.getParts()) {
            Outbox outbox = part.source().outbox();
            for (int index : part.indexes()) {
                receiver.addBatch(
                        part.source().shard(),
                        outbox.destinations()[index],
                        outbox.data(),
                        outbox.offsets()[index],
                        outbox.getBatchBytes(index));
            }
        }
    }
}
