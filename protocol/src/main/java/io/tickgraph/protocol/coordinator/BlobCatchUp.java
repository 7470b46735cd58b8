package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.CommitLog;
import io.tickgraph.protocol.Environment;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.storage.BlobRef;
import java.util.List;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Finds out when a started coordinator has verified the blobs that replace parts of the commit log, and may vote. */
final class BlobCatchUp {
    private static final long POLL_INTERVAL_NANOS = 100 * MILLISECOND_NANOS;

    /** A lost blob or a full disk must not cost the cluster a voter. */
    private static final long PROGRESS_TIMEOUT_NANOS = 30 * SECOND_NANOS;

    private final Environment environment;
    private final CommitLog<ClusterState, Command> commitLog;
    private final BlobReferences references;
    private List<BlobRef> pendingBlobs = List.of();
    private long progressNanos;
    private volatile boolean isComplete;

    BlobCatchUp(Environment environment, CommitLog<ClusterState, Command> commitLog, BlobReferences references) {
        this.environment = environment;
        this.commitLog = commitLog;
        this.references = references;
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
        if (pendingBlobs.isEmpty() || !Set.copyOf(blobs).containsAll(pendingBlobs)) {
            progressNanos = environment.getNanos();
        }
        pendingBlobs = blobs;
        isComplete = blobs.isEmpty() || environment.getNanos() - progressNanos > PROGRESS_TIMEOUT_NANOS;
        if (isComplete && !blobs.isEmpty()) {
            LoggerFactory.getLogger(BlobCatchUp.class)
                    .warn("Cannot fetch {} history blobs; joining the voters without them", blobs.size());
        }
    }
}
