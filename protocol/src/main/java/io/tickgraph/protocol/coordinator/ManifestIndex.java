package io.tickgraph.protocol.coordinator;

import io.tickgraph.protocol.state.SnapshotFiles;
import io.tickgraph.protocol.state.SnapshotManifest;
import io.tickgraph.storage.BlobRef;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The blob lists of the snapshot manifests that this coordinator has read. Frontiers are not kept. */
final class ManifestIndex {
    private static final int MAX_CONCURRENT_READ_COUNT = 2;

    private final LogBlobs blobs;
    private final Map<BlobRef, List<BlobRef>> shardsByManifest = new HashMap<>();
    private final SequencedSet<BlobRef> queuedManifests = new LinkedHashSet<>();
    private final Set<BlobRef> loadingManifests = new HashSet<>();

    ManifestIndex(LogBlobs blobs) {
        this.blobs = blobs;
    }

    boolean containsManifest(BlobRef manifest) {
        return shardsByManifest.containsKey(manifest);
    }

    void addManifest(BlobRef manifest, List<BlobRef> shards) {
        shardsByManifest.put(manifest, shards);
    }

    void retainManifests(Set<BlobRef> manifests) {
        shardsByManifest.keySet().retainAll(manifests);
    }

    /** Starts reading those of {@code manifests} that are not indexed, and of which this coordinator has a copy. */
    void loadManifests(Stream<BlobRef> manifests) {
        manifests
                .filter(blob -> !containsManifest(blob) && !loadingManifests.contains(blob) && blobs.containsBlob(blob))
                .forEach(queuedManifests::add);
        startReads();
    }

    private void startReads() {
        while (loadingManifests.size() < MAX_CONCURRENT_READ_COUNT && !queuedManifests.isEmpty()) {
            BlobRef manifest = queuedManifests.removeFirst();
            loadingManifests.add(manifest);
            blobs.readBlob(manifest, content -> SnapshotManifest.decode(content).shards(), result -> {
                loadingManifests.remove(manifest);
                result.ifPresent(shards -> addManifest(manifest, shards));
                startReads();
            });
        }
    }

    /** Returns no blob while a required manifest is not indexed. */
    List<BlobRef> listShards(SnapshotFiles snapshot) {
        return snapshot.findRequiredManifest()
                .map(manifest -> shardsByManifest.getOrDefault(manifest, List.of()))
                .orElse(snapshot.residentShards());
    }

    /** Tests a required manifest, and the shards as far as they are known. */
    boolean hasMissingBlob(SnapshotFiles snapshot, Predicate<BlobRef> isMissing) {
        return snapshot.findRequiredManifest().filter(isMissing).isPresent()
                || listShards(snapshot).stream().anyMatch(isMissing);
    }
}
