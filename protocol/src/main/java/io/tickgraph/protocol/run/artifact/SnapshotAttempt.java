package io.tickgraph.protocol.run.artifact;

import io.tickgraph.protocol.blob.BlobClaim;
import io.tickgraph.protocol.blob.BlobLocations;
import io.tickgraph.protocol.message.Job;
import io.tickgraph.protocol.message.Report;
import io.tickgraph.protocol.run.tick.Jobs;
import io.tickgraph.protocol.state.Artifacts;
import io.tickgraph.protocol.state.Frontier;
import io.tickgraph.storage.BlobRef;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Has every shard captured at one frontier, written to a blob and replicated. */
final class SnapshotAttempt {
    final long startNanos;

    /** Empty if the scenario requests the snapshot. */
    final Optional<SnapshotSchedule.Plan> plan;

    private final Frontier frontier;
    private final Jobs jobs;
    private final BlobLocations locations;
    private final BitSet uncapturedShards = new BitSet();

    /** The shards without a blob whose primary cannot capture them any more. A former primary may still store them. */
    private final BitSet missedShards = new BitSet();

    private final long jobId;
    private final SortedMap<Integer, BlobRef> blobsByShard = new TreeMap<>();
    private Phase phase = Phase.WRITING;
    private boolean wasInterrupted;

    /** An attempt passes through the first two, and ends in one of the others. */
    enum Phase {
        WRITING,
        REPLICATING,
        REPLICATED,
        UNDER_REPLICATED
    }

    /** Sends the requests. */
    SnapshotAttempt(
            Jobs jobs,
            BlobLocations locations,
            Frontier frontier,
            Optional<SnapshotSchedule.Plan> plan,
            long startNanos) {
        this.jobs = jobs;
        this.locations = locations;
        this.frontier = frontier;
        this.plan = plan;
        this.startNanos = startNanos;
        uncapturedShards.set(0, frontier.shards().size());
        jobId = jobs.startJob(new Job.StoreSnapshot(), frontier, this::recordResult, _ -> replicateBlobs());
    }

    int getTick() {
        return frontier.tick();
    }

    Phase getPhase() {
        return phase;
    }

    boolean hasEnded() {
        return phase == Phase.REPLICATED || phase == Phase.UNDER_REPLICATED;
    }

    /** Returns whether the next tick would overwrite the state of a shard that the snapshot needs. */
    boolean awaitsCapture() {
        return !uncapturedShards.isEmpty();
    }

    boolean hasMissedShard() {
        return !missedShards.isEmpty();
    }

    /** Returns whether a shard was missed at any time. The duration then includes a failure of its former primary. */
    boolean wasInterrupted() {
        return wasInterrupted;
    }

    /** Returns the blobs that have been stored so far, in the order of their shards. */
    List<BlobRef> listBlobs() {
        return List.copyOf(blobsByShard.values());
    }

    void cancelJob() {
        jobs.cancelJob(jobId);
    }

    /** Requires {@link #hasEnded}. An under-replicated snapshot must not replace a backup. */
    Artifacts.Snapshot createSnapshot() {
        return plan.map(due -> new Artifacts.Snapshot(
                        frontier, listBlobs(), due.isBackup() && phase == Phase.REPLICATED, due.executionNanos()))
                .orElseGet(() -> new Artifacts.Snapshot(frontier, listBlobs()));
    }

    /** Returns whether {@code result} has its shard's blob. The position proves that the blob has the frontier's state. */
    private boolean recordResult(Report.JobResult result) {
        int shard = result.shards().getFirst();
        boolean isCaptured =
                Arrays.equals(result.values(), Job.StoreSnapshot.encodePosition(frontier.getPosition(shard)));
        boolean isStored = isCaptured && !result.blobs().isEmpty();
        uncapturedShards.clear(shard);
        missedShards.set(shard, !isCaptured);
        wasInterrupted |= !isCaptured;
        if (isStored) {
            blobsByShard.put(shard, result.blobs().getFirst().blob());
        }
        return isStored;
    }

    private void replicateBlobs() {
        phase = Phase.REPLICATING;
        locations.replicateBlobs(
                listBlobs(),
                /* isSnapshot= */ true,
                BlobClaim.createFor(jobs.getEpoch()),
                isReplicated -> phase = isReplicated ? Phase.REPLICATED : Phase.UNDER_REPLICATED);
    }
}
