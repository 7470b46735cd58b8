package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.ThrottledLogger;
import io.tickgraph.protocol.blob.BlobClaim;
import io.tickgraph.protocol.blob.BlobMessage;
import io.tickgraph.protocol.blob.BlobNode;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.storage.BlobFiles;
import io.tickgraph.storage.BlobRef;
import java.io.IOException;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * Reads and writes the blobs that replace parts of the commit log. Every coordinator keeps a copy of them, as it does of
 * the log.
 */
final class LogBlobs {
    private static final int MAX_REQUIRED_COPY_COUNT = 3;
    private static final long POLL_INTERVAL_NANOS = 50 * MILLISECOND_NANOS;

    /** After this time a quorum suffices, so that one slow or full disk does not let the commit log grow. */
    private static final long ALL_COPIES_TIMEOUT_NANOS = 2 * SECOND_NANOS;

    /** Far below the time after which an unreferenced blob is collected. */
    private static final long REPLICATION_TIMEOUT_NANOS = 30 * SECOND_NANOS;

    /** The disk space that these blobs leave to the commit log. */
    static final long DISK_RESERVE_BYTES = 256L << 20;

    private final RunServices services;
    private final Environment environment;
    private final BlobNode blobs;
    private final ThrottledLogger logger;
    private final int requiredCopyCount;

    LogBlobs(RunServices services, BlobNode blobs, int voterCount) {
        this.services = services;
        this.blobs = blobs;
        environment = services.environment();
        logger = new ThrottledLogger(LoggerFactory.getLogger(LogBlobs.class), environment::getNanos);
        requiredCopyCount = Math.min(MAX_REQUIRED_COPY_COUNT, voterCount / 2 + 1);
    }

    boolean containsBlob(BlobRef blob) {
        return blobs.containsBlob(blob);
    }

    boolean hasReachableCopy(BlobRef blob) {
        return !services.blobs().getHolderNames(blob).isEmpty();
    }

    /** Decodes the local copy of {@code blob} outside the event loop. {@code callback} gets no value after a failure. */
    <T> void readBlob(BlobRef blob, Function<byte[], T> decoder, Consumer<Optional<T>> callback) {
        Consumer<Throwable> onFailure = failure -> {
            logger.logWarning("Cannot read the commit log's blob sha256={}: {}", blob.sha256(), failure.toString());
            callback.accept(Optional.empty());
        };
        blobs.invalidateVerification(blob);
        blobs.mapBlob(
                blob,
                mapping -> environment.submit(
                        Environment.Lane.DISK,
                        () -> {
                            try (mapping) {
                                byte[] content = mapping.getSegment().toArray(ValueLayout.JAVA_BYTE);
                                if (!BlobFiles.computeReference(content).equals(blob)) {
                                    throw new IOException("The file has changed since its hash was verified");
                                }
                                return Optional.of(decoder.apply(content));
                            }
                        },
                        callback,
                        onFailure),
                onFailure);
    }

    /**
     * Stores what {@code encoder} returns outside the event loop, if the disk has more than {@code reserveBytes} free.
     * {@code callback} gets the blob once it is durable on a quorum of the coordinators, or no value after a failure.
     */
    void writeBlob(Supplier<byte[]> encoder, long reserveBytes, Consumer<Optional<BlobRef>> callback) {
        blobs.storeBlob(
                output -> {
                    if (blobs.readFreeBytes() < reserveBytes) {
                        throw new IOException("The free disk space is below reserveBytes=" + reserveBytes);
                    }
                    output.write(encoder.get());
                },
                blob -> replicateBlob(blob, environment.getNanos(), callback),
                failure -> {
                    logger.logWarning("Cannot move data out of the commit log: {}", failure.toString());
                    callback.accept(Optional.empty());
                });
    }

    private void replicateBlob(BlobRef blob, long startNanos, Consumer<Optional<BlobRef>> callback) {
        List<String> holderNames = services.blobs().getHolderNames(blob);
        var sourceAddresses = new ArrayList<String>();
        var targetAddresses = new ArrayList<String>();
        for (NodeIdentity coordinator : services.directory().getCoordinators()) {
            (holderNames.contains(coordinator.name()) ? sourceAddresses : targetAddresses).add(coordinator.address());
        }
        long elapsedNanos = environment.getNanos() - startNanos;
        boolean hasQuorum =
                sourceAddresses.size() >= requiredCopyCount && sourceAddresses.size() > targetAddresses.size();
        if (elapsedNanos > REPLICATION_TIMEOUT_NANOS) {
            callback.accept(Optional.empty());
        } else if (hasQuorum && (targetAddresses.isEmpty() || elapsedNanos > ALL_COPIES_TIMEOUT_NANOS)) {
            callback.accept(Optional.of(blob));
        } else {
            // No replication job waits for these copies; the next poll finds them in the inventories.
            var request = new BlobMessage.Retain(
                    BlobMessage.Retain.NO_JOB_ID, blob, sourceAddresses, false, BlobClaim.UNKNOWN);
            if (!sourceAddresses.isEmpty()) {
                targetAddresses.forEach(address -> environment.send(address, request));
            }
            environment.schedule(POLL_INTERVAL_NANOS, () -> replicateBlob(blob, startNanos, callback));
        }
    }
}
