package io.tickgraph.protocol.blob;

import io.tickgraph.protocol.Message;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.storage.BlobRef;
import java.util.List;

/** The messages of the blob subsystem. A coordinator passes each to both its {@link BlobNode} and {@link BlobCatalog}. */
public sealed interface BlobMessage extends Message {
    /**
     * One process's copy of a blob.
     *
     * @param version changes whenever the holder stores or confirms the copy; unique within the holder's incarnation
     * @param confirmed whether the holder may have reported the copy as durable, as opposed to only caching it
     * @param required whether the holder itself uses the copy
     * @param claim covers all for which the holder has stored or confirmed the copy
     */
    record Copy(BlobRef blob, long version, boolean confirmed, boolean required, BlobClaim claim) {}

    /**
     * Node to catalog: all changes in {@code (baseSequence, sequence]}. With {@code baseSequence} 0, all copies.
     *
     * @param unreadableCopies the files that the holder keeps but cannot read; their blobs also count as {@code removed}
     */
    record Inventory(
            NodeIdentity holder,
            long baseSequence,
            long sequence,
            List<Copy> copies,
            List<BlobRef> removed,
            List<Copy> unreadableCopies,
            long freeBytes)
            implements BlobMessage {}

    /** Catalog to node: the inventory of {@code incarnation} is known through {@code sequence}. */
    record InventoryAck(long incarnation, long sequence) implements BlobMessage {}

    /** Catalog to node: send the whole inventory, and all later changes. */
    record InventoryRequest() implements BlobMessage {}

    /** Node to catalog: requests the {@link Sources} of each blob. */
    record Locate(List<BlobRef> blobs) implements BlobMessage {}

    /** Catalog to node: the addresses of holders, in the order in which to try them. */
    record Sources(BlobRef blob, List<String> addresses) implements BlobMessage {}

    /**
     * Catalog to node: fetch the blob if necessary and confirm a durable copy. Repeated until confirmed.
     *
     * @param isPaced whether the copy counts toward the checkpoint budget
     */
    record Retain(long jobId, BlobRef blob, List<String> sourceAddresses, boolean isPaced, BlobClaim claim)
            implements BlobMessage {
        /** For a sender that ignores the answer. */
        public static final long NO_JOB_ID = -1;
    }

    /**
     * Node to catalog: answers {@link Retain}.
     *
     * @param progressBytes grows while the holder fetches or verifies any blob, since this one may be queued behind it
     */
    record RetainStatus(long jobId, BlobRef blob, NodeIdentity holder, RetainState state, long progressBytes)
            implements BlobMessage {}

    /** Catalog to catalog: have the holders that the receiver reaches confirm {@code blobs} again. */
    record RenewClaim(List<BlobRef> blobs, BlobClaim claim) implements BlobMessage {}

    /** The outcome of a {@link Retain} so far. */
    enum RetainState {
        PENDING,
        DISK_FAILED,
        DURABLE
    }

    /** Catalog to node: delete each copy that still has the given version and is not required. */
    record Delete(long incarnation, long stateSequence, List<Copy> copies) implements BlobMessage {}

    /** Node to node: requests one {@link Chunk}. */
    record ChunkRequest(BlobRef blob, long offset, long requestNanos) implements BlobMessage {}

    /** Node to node: the next {@link #SIZE_BYTES} of a blob, or its remainder. Echoes {@code requestNanos}. */
    record Chunk(BlobRef blob, long offset, long requestNanos, byte[] content) implements BlobMessage {
        static final int SIZE_BYTES = 256 << 10;

        static int getSizeBytes(BlobRef blob, long offset) {
            return (int) Math.min(SIZE_BYTES, blob.sizeBytes() - offset);
        }

        @Override
        public Priority getPriority() {
            return Priority.BULK;
        }
    }

    /** Node to node: asks a source that has timed out for a {@link ProbeReply}. */
    record Probe() implements BlobMessage {}

    /** Node to node: follows every chunk that was requested before the {@link Probe}. */
    record ProbeReply() implements BlobMessage {
        @Override
        public Priority getPriority() {
            return Priority.BULK;
        }
    }

    /** Node to node: the source serves too many readers if {@code busy}; otherwise it cannot read the blob. */
    record ChunkRefusal(BlobRef blob, boolean busy) implements BlobMessage {}

    /** Node to node: content read from the receiver, possibly among other sources, had the wrong hash. */
    record HashMismatch(BlobRef blob) implements BlobMessage {}
}
