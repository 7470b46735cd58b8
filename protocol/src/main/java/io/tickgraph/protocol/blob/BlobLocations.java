package io.tickgraph.protocol.blob;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.function.Consumer;

/** A coordinator's soft state about which live processes hold which blobs. Called on the event loop. */
public interface BlobLocations {
    /** Returns the names of the live workers and coordinators that hold {@code blob}, sorted. */
    List<String> getHolderNames(BlobRef blob);

    /** Returns whether no live process holds {@code blob}. A holder may return at any time. */
    default boolean isMissing(BlobRef blob) {
        return getHolderNames(blob).isEmpty();
    }

    /**
     * Copies each blob until workers on three machines (or on every live machine, if there are fewer) have confirmed a
     * durable copy. {@code callback} gets false if a blob has no live holder or copying stops making progress.
     */
    default void replicateBlobs(List<BlobRef> blobs, Consumer<Boolean> callback) {
        replicateBlobs(blobs, false, BlobClaim.UNKNOWN, callback);
    }

    /**
     * With {@code isSnapshot}, each copy is written within its worker's checkpoint budget, and the sets of machines are
     * independent of those that hold the shards' replicas.
     */
    void replicateBlobs(List<BlobRef> blobs, boolean isSnapshot, BlobClaim claim, Consumer<Boolean> callback);

    /** Ends the {@link #replicateBlobs} calls of {@code claim} without their callbacks. */
    void cancelReplication(BlobClaim claim);

    /** Asks the live workers that hold {@code blobs} to confirm them again, which restarts their retention periods. */
    void renewClaim(List<BlobRef> blobs, BlobClaim claim);
}
