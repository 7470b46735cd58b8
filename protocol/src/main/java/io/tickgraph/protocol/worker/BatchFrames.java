package io.tickgraph.protocol.worker;

import io.tickgraph.engine.BatchSet;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.storage.Varints;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Packs the batches between two workers into one message, and unpacks them into inboxes without copying. */
final class BatchFrames {
    private BatchFrames() {}

    /** The outbox of one shard. */
    record Source(int shard, BatchSet outbox) {}

    /** Returns null if no source has a batch for any of {@code destinations}. */
    static PeerMessage.@Nullable Batches encode(
            PeerMessage.RunGeneration run, int tick, List<Source> sources, int[] destinations) {
        int frameBytes = 0;
        for (Source source : sources) {
            for (int destination : destinations) {
                int sizeBytes = source.outbox().getSizeBytes(destination);
                frameBytes = Math.addExact(frameBytes, Varints.getSizeBytes(sizeBytes) + sizeBytes);
            }
        }
        if (frameBytes == sources.size() * destinations.length) {
            return null;
        }
        ByteBuffer frame = ByteBuffer.allocate(frameBytes);
        var sourceShards = new int[sources.size()];
        for (int index = 0; index < sourceShards.length; index++) {
            sourceShards[index] = sources.get(index).shard();
            BatchSet outbox = sources.get(index).outbox();
            for (int destination : destinations) {
                int sizeBytes = outbox.getSizeBytes(destination);
                Varints.write(frame, sizeBytes);
                frame.put(outbox.data(), outbox.offsets()[destination], sizeBytes);
            }
        }
        return new PeerMessage.Batches(run, tick, sourceShards, destinations, frame.array());
    }

    static void decode(PeerMessage.Batches batches, IntFunction<Inbox> inboxOfShard) {
        Inbox[] inboxes =
                Arrays.stream(batches.destinations()).mapToObj(inboxOfShard).toArray(Inbox[]::new);
        ByteBuffer frame = ByteBuffer.wrap(batches.data());
        for (int source : batches.sources()) {
            for (Inbox inbox : inboxes) {
                int sizeBytes = Varints.read(frame);
                if (sizeBytes > 0) {
                    inbox.addBatch(source, batches.data(), frame.position(), sizeBytes);
                    frame.position(frame.position() + sizeBytes);
                }
            }
        }
    }
}
