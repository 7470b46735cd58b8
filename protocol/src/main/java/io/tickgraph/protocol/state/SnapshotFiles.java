package io.tickgraph.protocol.state;

import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Optional;

/** The references of one snapshot. {@code residentShards} is empty if only {@code manifest} lists them. */
public record SnapshotFiles(Optional<BlobRef> manifest, List<BlobRef> residentShards) {
    /** Returns the manifest if the snapshot cannot be used without it. */
    public Optional<BlobRef> findRequiredManifest() {
        return manifest.filter(_ -> residentShards.isEmpty());
    }
}
