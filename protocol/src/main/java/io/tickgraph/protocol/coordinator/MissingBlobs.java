package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.blob.BlobCatalog;
import io.tickgraph.protocol.run.RunServices;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.storage.BlobRef;
import java.util.HashMap;
import java.util.Map;

/**
 * On the leader, decides which blobs without a live holder count as lost. The commit log records a part of the elapsed time,
 * so that leaders which keep restarting still reach the timeout.
 */
final class MissingBlobs {
    private static final long LOSS_TIMEOUT_NANOS = 45 * SECOND_NANOS;

    /** Of a longer interval between two checks, this process has observed only this much. */
    private static final long MAX_CHECK_INTERVAL_NANOS = 2 * SECOND_NANOS;

    private static final int RECORDING_INTERVAL_SECONDS = 10;

    /** Each leader observes the rest of the timeout itself, since the holders may just not have reported to it yet. */
    private static final int MAX_RECORDED_SECONDS = 30;

    /** Bounds the size of the state. The time of any further blob is only in memory. */
    private static final int MAX_RECORDED_BLOB_COUNT = 65_536;

    private final RunServices services;
    private final BlobCatalog catalog;

    /** Outlasts pauses and terms of other leaders. */
    private Map<BlobRef, Long> missingNanosByBlob = Map.of();

    private long lastCheckNanos;

    MissingBlobs(RunServices services, BlobCatalog catalog) {
        this.services = services;
        this.catalog = catalog;
        lastCheckNanos = services.environment().getNanos();
    }

    boolean isLost(BlobRef blob) {
        return missingNanosByBlob.getOrDefault(blob, 0L) >= LOSS_TIMEOUT_NANOS;
    }

    /** Without any live worker, a missing blob says nothing about its holders. */
    void advanceTime(ClusterState state, long nowNanos) {
        long elapsedNanos = Math.min(nowNanos - lastCheckNanos, MAX_CHECK_INTERVAL_NANOS);
        lastCheckNanos = nowNanos;
        if (services.directory().getWorkers().isEmpty()) {
            return;
        }
        Map<BlobRef, Long> previous = missingNanosByBlob;
        missingNanosByBlob = new HashMap<>();
        var secondsByKey = new HashMap<Integer, Integer>();
        for (BlobRef blob : catalog.listMissingBlobs()) {
            int key = blob.sha256().hashCode();
            long missingNanos = Math.max(
                    previous.getOrDefault(blob, -elapsedNanos) + elapsedNanos,
                    state.missingSecondsByBlob().getOrDefault(key, 0) * SECOND_NANOS);
            missingNanosByBlob.put(blob, missingNanos);
            int seconds = (int) Math.min(MAX_RECORDED_SECONDS, missingNanos / SECOND_NANOS);
            if (seconds >= RECORDING_INTERVAL_SECONDS && secondsByKey.size() < MAX_RECORDED_BLOB_COUNT) {
                secondsByKey.merge(key, seconds - seconds % RECORDING_INTERVAL_SECONDS, Math::max);
            }
        }
        if (!secondsByKey.equals(state.missingSecondsByBlob())) {
            services.commitLog().propose(new Command.SetMissingBlobs(secondsByKey), _ -> {});
        }
    }
}
