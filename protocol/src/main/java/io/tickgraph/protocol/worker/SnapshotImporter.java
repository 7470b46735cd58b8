package io.tickgraph.protocol.worker;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.TaskScope;
import io.tickgraph.protocol.blob.LocalBlobs;
import io.tickgraph.protocol.message.Order;
import io.tickgraph.protocol.message.PeerMessage;
import io.tickgraph.protocol.transfer.TransferScheduler;
import io.tickgraph.protocol.worker.common.CoordinatorView;
import io.tickgraph.protocol.worker.common.LocalPlacement;
import io.tickgraph.protocol.worker.execution.CheckpointOutput;
import io.tickgraph.protocol.worker.replica.Replica;
import io.tickgraph.protocol.worker.replica.ReplicaStore;
import io.tickgraph.protocol.worker.replica.TemporaryFile;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.DiskStreams;
import io.tickgraph.storage.LogPosition;
import io.tickgraph.storage.MappedFile;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Starts replicas from snapshots. The first checkpoint of such a replica is a hard link to the snapshot's blob, so all forks on
 * a worker share one copy, and none depends on the blob's deletion. See journal/snapshot-links.md.
 */
final class SnapshotImporter {
    /** An import verifies the blob's hash, and may have to copy it, so large ones run one at a time. */
    private static final long MAX_CONCURRENT_IMPORT_BYTES = 4L << 20;

    /** The fetches of the offered blobs may take this multiple of their share of the checkpoint budget. */
    private static final int FETCH_TIMEOUT_FACTOR = 4;

    private final TaskScope scope;
    private final CoordinatorView coordinator;
    private final LocalBlobs blobs;
    private final ReplicaStore store;
    private final TransferScheduler transfers;
    private final Runnable onProgress;
    private final long backoffNanos;
    private final BitSet importingShards = new BitSet();
    private long importingBytes;

    /** The snapshots to which the sources of this worker's followers have linked their checkpoints. */
    private final Map<Integer, PeerMessage.CheckpointOffer> offersByShard = new TreeMap<>();

    private long lastProgressNanos;

    /** Set once an offered blob has not arrived. Followers then download their source's file, which needs no other process. */
    private boolean refusesOffers;

    SnapshotImporter(
            TaskScope scope,
            CoordinatorView coordinator,
            LocalBlobs blobs,
            ReplicaStore store,
            TransferScheduler transfers,
            Runnable onProgress) {
        this.scope = scope;
        this.coordinator = coordinator;
        this.blobs = blobs;
        this.store = store;
        this.transfers = transfers;
        this.onProgress = onProgress;
        backoffNanos = scope.getSettings().worker().failureBackoffNanos();
    }

    /** Returns false if the offered checkpoint must be downloaded instead, as is one for a repair that can be throttled. */
    boolean acceptOffer(String address, PeerMessage.CheckpointOffer offer) {
        int shard = offer.shard();
        if (!address.equals(coordinator.getPlacement().findRemoteSource(shard))) {
            return false;
        }
        boolean isKnown = offer.equals(offersByShard.get(shard));
        if (refusesOffers
                || offer.snapshot().isEmpty()
                || !isUseful(offer)
                || (!isKnown
                        && coordinator.canDeferRepair(shard)
                        && !blobs.containsBlob(offer.snapshot().get()))) {
            offersByShard.remove(shard);
            return false;
        }
        if (!isKnown) {
            lastProgressNanos = scope.getNanos();
            offersByShard.put(shard, offer);
            onProgress.run();
        }
        return true;
    }

    /** Starts to import the snapshot that the placement names for the source of {@code shard}, and returns it while it is needed. */
    Optional<BlobRef> advanceSource(int shard) {
        Order.ShardPlacement placement = coordinator.getPlacement().getShard(shard);
        Optional<BlobRef> snapshot = placement.snapshot().filter(_ -> isBehind(shard, placement.committed()));
        snapshot.ifPresent(blob -> importSnapshot(shard, blob, placement.committed()));
        return snapshot;
    }

    /** Starts to import the offered snapshots, and returns those that are still needed. */
    List<BlobRef> advanceFollowers() {
        offersByShard.values().removeIf(offer -> !isUseful(offer));
        List<BlobRef> snapshots = offersByShard.values().stream()
                .flatMap(offer -> offer.snapshot().stream())
                .toList();
        long timeoutNanos = backoffNanos
                + FETCH_TIMEOUT_FACTOR
                        * transfers.computeDurationNanos(
                                snapshots.stream().mapToLong(BlobRef::sizeBytes).sum());
        if (!snapshots.isEmpty() && scope.getNanos() - lastProgressNanos > timeoutNanos) {
            refusesOffers = true;
            offersByShard.clear();
            return List.of();
        }
        offersByShard.forEach(
                (shard, offer) -> importSnapshot(shard, offer.snapshot().orElseThrow(), offer.position()));
        return snapshots;
    }

    private boolean isUseful(PeerMessage.CheckpointOffer offer) {
        LocalPlacement placement = coordinator.getPlacement();
        return placement.isMember(offer.shard())
                && !placement.isSource(offer.shard())
                && isBehind(offer.shard(), offer.position());
    }

    private boolean isBehind(int shard, LogPosition position) {
        return store.getReplica(shard).getLastPosition().tick() < position.tick();
    }

    private void importSnapshot(int shard, BlobRef blob, LogPosition position) {
        Replica replica = store.getReplica(shard);
        if (importingShards.get(shard)
                || importingBytes >= MAX_CONCURRENT_IMPORT_BYTES
                || !replica.hasStableCheckpoint(replica.getCheckpoint())
                || !blobs.containsBlob(blob)) {
            return;
        }
        importingShards.set(shard);
        importingBytes += blob.sizeBytes();
        TemporaryFile file = store.getDirectory().createTemporaryFile();
        Consumer<Throwable> onFailure = failure -> {
            importingBytes -= blob.sizeBytes();
            store.getDirectory().recordWriteError(failure);
            file.discardFile();
            scope.schedule(backoffNanos, () -> importingShards.clear(shard));
        };
        // The file may have been damaged since it was stored.
        blobs.invalidateVerification(blob);
        scope.<MappedFile>startOperation(
                (success, failure) -> blobs.mapBlob(blob, success, failure),
                mapping -> scope.submit(
                        // The long copies of many forks must not take all threads from the short disk tasks.
                        blob.sizeBytes() < MAX_CONCURRENT_IMPORT_BYTES
                                ? Environment.Lane.DISK
                                : Environment.Lane.BACKGROUND,
                        () -> {
                            try (mapping) {
                                return file.linkSnapshot(
                                        blob,
                                        () -> DiskStreams.openInput(mapping)
                                                .transferTo(new CheckpointOutput(scope, transfers, file)));
                            }
                        },
                        layout -> {
                            importingShards.clear(shard);
                            importingBytes -= blob.sizeBytes();
                            lastProgressNanos = scope.getNanos();
                            store.installCheckpoint(shard, file, position, layout);
                            onProgress.run();
                        },
                        onFailure),
                onFailure);
    }
}
