package io.tickgraph.protocol.state;

import io.tickgraph.storage.StoredTag;
import java.util.List;
import java.util.Optional;

/**
 * The request that created a run.
 *
 * @param requestId chosen by the client, so that a retry starts no second run
 * @param replicaCount 3, or fewer while the cluster has fewer machines; see {@link WorkerRegistry}
 * @param recomputation present in an internal run, which clients do not see
 */
public record Submission(
        String requestId,
        long epochMillis,
        RunSpec spec,
        int replicaCount,
        Optional<Recomputation> recomputation,
        RunLabels labels,
        Admission admission) {
    public static final int FULL_REPLICA_COUNT = 3;

    /** The copies that a commit needs, unless the cluster has one machine. */
    public static final int COMMIT_COPY_COUNT = 2;

    public Submission(
            String requestId, long epochMillis, RunSpec spec, int replicaCount, Optional<Recomputation> recomputation) {
        this(requestId, epochMillis, spec, replicaCount, recomputation, RunLabels.NONE, Admission.NONE);
    }

    /**
     * The purpose of a run that repeats committed ticks of run {@code targetRunId}.
     *
     * @param firstOutputTick for {@code OUTPUTS}, the first tick whose rows are regenerated; for {@code HISTORY}, the
     *     first tick of the blob
     * @param isRetry whether an earlier attempt failed
     * @param missingSnapshotTicks the target's snapshots that count as absent, because a blob had no live holder
     * @param precedesRepair for {@code SNAPSHOT}, whether a recomputation of outputs or history needs it at a fork's tick
     */
    public record Recomputation(
            long targetRunId,
            Goal goal,
            int firstOutputTick,
            boolean isRetry,
            List<Integer> missingSnapshotTicks,
            boolean precedesRepair) {
        public Recomputation(long targetRunId, Goal goal, int firstOutputTick) {
            this(targetRunId, goal, firstOutputTick, false, List.of(), false);
        }

        Recomputation createRetry() {
            return new Recomputation(targetRunId, goal, firstOutputTick, true, missingSnapshotTicks, precedesRepair);
        }

        boolean servesRepair() {
            return goal == Goal.OUTPUTS || goal == Goal.HISTORY || precedesRepair;
        }
    }

    /** What a recomputation produces. */
    public enum Goal {
        /** A snapshot for an export or a fork. */
        @StoredTag(0x8024f248)
        SNAPSHOT,
        /** A snapshot from which a shard without replicas is restored. */
        @StoredTag(0xe3f7d70a)
        RECOVERY,
        /** Output parts that replace lost ones. */
        @StoredTag(0x5b0df828)
        OUTPUTS,

        /** The tick summaries of a lost history blob. */
        @StoredTag(1)
        HISTORY
    }

    /** Returns the number of machines on which a tick must be durable before it is committed. */
    public int getRequiredCopyCount() {
        return Math.min(COMMIT_COPY_COUNT, replicaCount);
    }

    public boolean hasGoal(Goal goal) {
        return recomputation.isPresent() && recomputation.get().goal() == goal;
    }

    /** Returns whether this is the second attempt of a recomputation. A failed first attempt is about to be replaced. */
    public boolean isRetry() {
        return recomputation.isPresent() && recomputation.get().isRetry();
    }

    Submission withReplicaCount(int value) {
        return new Submission(requestId, epochMillis, spec, value, recomputation, labels, admission);
    }

    Submission withLabels(RunLabels value) {
        return new Submission(requestId, epochMillis, spec, replicaCount, recomputation, value, admission);
    }

    Submission withAdmission(Admission value) {
        return new Submission(requestId, epochMillis, spec, replicaCount, recomputation, labels, value);
    }

    Submission withSpec(RunSpec value) {
        return new Submission(requestId, epochMillis, value, replicaCount, recomputation, labels, admission);
    }
}
