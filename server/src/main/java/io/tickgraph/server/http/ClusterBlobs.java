package io.tickgraph.server.http;

import io.javalin.http.FailedDependencyResponse;
import io.javalin.http.ServiceUnavailableResponse;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.coordinator.ClusterService;
import io.tickgraph.server.blob.BlobGateway;
import io.tickgraph.storage.BlobRef;
import io.tickgraph.storage.MappedFile;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/** Locates, reads and replicates blobs for request threads. A blob without a live holder causes status 424. */
final class ClusterBlobs {
    /** Allows for the inventory of another coordinator, which may just have received the blob. */
    private static final Duration INVENTORY_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration INVENTORY_POLL_INTERVAL = Duration.ofMillis(10);
    private static final Duration MIN_FETCH_TIMEOUT = Duration.ofSeconds(15);
    private static final long MIN_FETCH_BYTES_PER_SECOND = 2 << 20;

    /** A last resort: replication reports failure by itself when it stops making progress. */
    private static final Duration REPLICATION_TIMEOUT = Duration.ofHours(6);

    private final ClusterGateway cluster;
    private final BlobCatalog catalog;
    private final BlobGateway gateway;

    ClusterBlobs(Executor eventLoop, ClusterService service, ClusterGateway cluster) {
        this.cluster = cluster;
        catalog = service.getBlobCatalog();
        gateway = new BlobGateway(eventLoop, service.getBlobNode(), catalog);
    }

    BlobGateway getGateway() {
        return gateway;
    }

    /** Returns the elements of {@code blobs} that no live process is known to hold. */
    List<BlobRef> findMissing(List<BlobRef> blobs) {
        return cluster.queryService(_ -> blobs.stream()
                .filter(blob -> catalog.getHolderNames(blob).isEmpty())
                .toList());
    }

    MappedFile openBlob(BlobRef blob) throws IOException {
        requireHolders(List.of(blob));
        return gateway.openBlob(blob, MIN_FETCH_TIMEOUT.plusSeconds(blob.sizeBytes() / MIN_FETCH_BYTES_PER_SECOND));
    }

    byte[] readBlob(BlobRef blob) {
        try (MappedFile file = openBlob(blob)) {
            return file.getSegment().toArray(ValueLayout.JAVA_BYTE);
        } catch (IOException exception) {
            throw new ServiceUnavailableResponse(String.valueOf(exception.getMessage()));
        }
    }

    /** Returns once each of {@code blobs} is durable on three machines, or on all if there are fewer. */
    void replicateBlobs(List<BlobRef> blobs) {
        requireHolders(blobs);
        if (!cluster.<Boolean>awaitCallback(REPLICATION_TIMEOUT, callback -> catalog.replicateBlobs(blobs, callback))
                .orElse(false)) {
            throw new ServiceUnavailableResponse("Cannot store " + blobs.size()
                    + " files on the workers. Check that workers are running and have free disk space.");
        }
    }

    private void requireHolders(List<BlobRef> blobs) {
        long deadlineNanos = System.nanoTime() + INVENTORY_TIMEOUT.toNanos();
        for (List<BlobRef> missing = findMissing(blobs); !missing.isEmpty(); missing = findMissing(missing)) {
            if (System.nanoTime() - deadlineNanos > 0) {
                cluster.readState(); // An isolated coordinator sees no holders, and must answer 503 instead.
                throw new FailedDependencyResponse("No live process holds " + missing.size() + " of " + blobs.size()
                        + " blobs, among them sha256=" + missing.getFirst().sha256());
            }
            LockSupport.parkNanos(INVENTORY_POLL_INTERVAL.toNanos());
        }
    }
}
