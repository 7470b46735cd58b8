package io.tickgraph.protocol.coordinator;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides how long a failed recomputation of a snapshot or of outputs stays. Until it is deleted, clients see its failure and
 * no other attempt starts. The leader repeats a repair by itself, so the time doubles with each failure of one.
 */
final class FailedRecomputations {
    private static final long MIN_RETENTION_NANOS = 60 * SECOND_NANOS;
    private static final long MAX_RETENTION_NANOS = 24 * 3600 * SECOND_NANOS;

    private final Map<Long, Long> expiryNanosByRun = new HashMap<>();
    private final Map<Long, Long> retentionNanosByTarget = new HashMap<>();

    /** Records the new failures of {@code state}, and returns the ids of those to delete. */
    Set<Long> pollExpiredRunIds(ClusterState state, Predicate<RunRecord> needsRepair, long nowNanos) {
        expiryNanosByRun.keySet().removeIf(runId -> state.findRun(runId).isEmpty());
        retentionNanosByTarget
                .keySet()
                .removeIf(runId -> state.findRun(runId).filter(needsRepair).isEmpty());
        var expiredIds = new HashSet<Long>();
        for (RunRecord run : state.runs()) {
            Submission submission = run.submission();
            if (run.lifecycle().hasFailure()
                    && (submission.hasGoal(Submission.Goal.SNAPSHOT) || submission.hasGoal(Submission.Goal.OUTPUTS))) {
                long expiryNanos =
                        expiryNanosByRun.computeIfAbsent(run.id(), _ -> nowNanos + extendRetention(submission));
                if (nowNanos - expiryNanos > 0) {
                    expiredIds.add(run.id());
                }
            }
        }
        return expiredIds;
    }

    /** Returns the retention of a new failure. The entry of a target that needs no repair is removed by the next poll. */
    private long extendRetention(Submission submission) {
        return retentionNanosByTarget.merge(
                submission.recomputation().orElseThrow().targetRunId(),
                MIN_RETENTION_NANOS,
                (previousNanos, _) -> Math.min(MAX_RETENTION_NANOS, 2 * previousNanos));
    }
}
