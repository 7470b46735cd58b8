package io.tickgraph.protocol.blob;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.RunEpoch;
import io.tickgraph.protocol.state.ClusterState;

/**
 * Says who may still add a reference to a blob that was stored or confirmed for it: one epoch of a run, {@link #NONE} or
 * {@link #UNKNOWN}. A claim stays open after its reference is added and removed, so it cannot protect a copy indefinitely:
 * a run renews it for as long as it intends to add the reference.
 */
public record BlobClaim(long runId, int epoch) {
    /** Several of these fit in the shortest retention period of {@link BlobCollector}. */
    public static final long RENEWAL_INTERVAL_NANOS = 10 * SECOND_NANOS;

    /** For a copy that was cached, or made to repair an existing reference. */
    public static final BlobClaim NONE = new BlobClaim(0, 0);

    /** For a client, for several runs, or from before the holder's restart. Only a timeout ends it. */
    public static final BlobClaim UNKNOWN = new BlobClaim(-1, 0);

    public static BlobClaim createFor(RunEpoch run) {
        return new BlobClaim(run.runId(), run.epoch());
    }

    /** Returns whether no command after {@code state} can add a reference under this claim. */
    public boolean hasEnded(ClusterState state) {
        return runId == NONE.runId
                || (runId > 0
                        && runId < state.nextRunId()
                        && state.findRun(runId)
                                .map(run -> run.lifecycle().isRetired()
                                        || run.ownership().epoch() > epoch)
                                .orElse(true));
    }

    /** Returns a claim that ends no earlier than this one and {@code other}. */
    BlobClaim mergeWith(BlobClaim other) {
        if (equals(NONE) || other.equals(NONE)) {
            return equals(NONE) ? other : this;
        }
        return runId == other.runId ? new BlobClaim(runId, Math.max(epoch, other.epoch)) : UNKNOWN;
    }
}
