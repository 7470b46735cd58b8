package io.tickgraph.protocol.blob;

import io.tickgraph.protocol.transfer.TransferPriority;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The blobs on this process's disk. Called on the event loop, where the callbacks also run. */
public interface LocalBlobs {
    boolean containsBlob(BlobRef blob);

    /** Returns whether this process has verified the hash of its copy of {@code blob}; if not, starts to verify it. */
    boolean pollVerification(BlobRef blob);

    /**
     * Replaces the set of blobs that {@code owner} needs here. They are fetched from other processes, with retries,
     * and are not deleted while required. {@code onStored} runs each time one of them arrives.
     */
    void requireBlobs(String owner, Set<BlobRef> blobs, Runnable onStored);

    /** Returns why the running fetch of {@code blob}, if any, makes no progress; otherwise an empty string. */
    String getFetchError(BlobRef blob);

    /** Charges the running fetch of {@code blob}, if any, to the checkpoint budget. */
    void paceFetch(BlobRef blob, Supplier<TransferPriority> priority);

    /** Lets the running fetch of {@code blob}, if any, read from the holders among {@code addresses} while those answer. */
    void preferSources(BlobRef blob, List<String> addresses);

    /**
     * Maps a blob whose hash this process has verified. A corrupt or unreadable copy is deleted, and fetched again if
     * it is required; {@code onFailure} then runs. The caller closes the mapping.
     */
    void mapBlob(BlobRef blob, Consumer<MappedFile> onSuccess, Consumer<Throwable> onFailure);

    /** Makes the next {@link #mapBlob} of {@code blob} verify its hash again. */
    void invalidateVerification(BlobRef blob);

    /** Stores durably what {@code content} writes. {@code content} runs outside the event loop. */
    void storeBlob(Content content, BlobClaim claim, Consumer<BlobRef> onSuccess, Consumer<Throwable> onFailure);

    /** The same, for a blob that belongs to no run. */
    default void storeBlob(Content content, Consumer<BlobRef> onSuccess, Consumer<Throwable> onFailure) {
        storeBlob(content, BlobClaim.UNKNOWN, onSuccess, onFailure);
    }

    /** Produces the bytes of a new blob. */
    @FunctionalInterface
    interface Content {
        void writeTo(OutputStream output) throws IOException;
    }
}
