package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.slf4j.LoggerFactory;

/**
 * Finds out when a started coordinator has verified the blobs that replace parts of the commit log, and may vote. It waits
 * without a timeout for a blob that another process holds. A blob without a holder must not cost the cluster a voter.
 */
final class BlobCatchUp {
    private static final long POLL_INTERVAL_NANOS = 100 * MILLISECOND_NANOS;
    private static final long MISSING_BLOB_TIMEOUT_NANOS = 30 * SECOND_NANOS;

    private final Environment environment;
    private final RunServices services;
    private final CommitLog<ClusterState, Command> commitLog;
    private final BlobCatalog catalog;
    private final BlobReferences references;
    private final CoordinatorSettings settings;
    private Map<BlobRef, Long> missingSinceNanosByBlob = Map.of();
    private volatile boolean isComplete;

    BlobCatchUp(
            RunServices services,
            CommitLog<ClusterState, Command> commitLog,
            BlobCatalog catalog,
            BlobReferences references,
            CoordinatorSettings settings) {
        this.services = services;
        this.commitLog = commitLog;
        this.catalog = catalog;
        this.references = references;
        this.settings = settings;
        environment = services.environment();
    }

    /** Thread-safe. */
    boolean isComplete() {
        return isComplete;
    }

    void pollBlobs() {
        commitLog.readLinearizable(state -> {
            state.ifPresent(this::checkBlobs);
            if (!isComplete) {
                environment.schedule(POLL_INTERVAL_NANOS, this::pollBlobs);
            }
        });
    }

    private void checkBlobs(ClusterState state) {
        references.retainLogBlobs(state);
        List<BlobRef> blobs = references.pollPendingBlobs(state);
        long nowNanos = environment.getNanos();
        Map<BlobRef, Long> previous = missingSinceNanosByBlob;
        missingSinceNanosByBlob = hasQuorumOfInventories()
                ? blobs.stream()
                        .distinct()
                        .filter(catalog::isMissing)
                        .collect(Collectors.toMap(Function.identity(), blob -> previous.getOrDefault(blob, nowNanos)))
                : Map.of();
        isComplete = blobs.stream()
                .allMatch(blob ->
                        nowNanos - missingSinceNanosByBlob.getOrDefault(blob, nowNanos) > MISSING_BLOB_TIMEOUT_NANOS);
        if (isComplete && !blobs.isEmpty()) {
            LoggerFactory.getLogger(BlobCatchUp.class)
                    .warn("No live process holds {} history blobs; joining the voters without them", blobs.size());
        }
    }

    /**
     * A coordinator joins only while the others have a quorum. Without that many inventories, a blob may be missing only
     * because this process cannot reach its holders.
     */
    private boolean hasQuorumOfInventories() {
        long inventoryCount = services.directory().getCoordinators().stream()
                .filter(coordinator ->
                        !coordinator.name().equals(settings.identity().name()))
                .filter(coordinator -> catalog.hasInventory(coordinator.name()))
                .count();
        return inventoryCount >= Math.min(settings.voterCount() - 1, settings.voterCount() / 2 + 1);
    }
}
