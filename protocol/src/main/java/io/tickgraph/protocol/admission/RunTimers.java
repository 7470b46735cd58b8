package io.tickgraph.protocol.admission;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Submission;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The soft state of admission: how long each run has been stalled, and when one was last suspended for another's stall. */
public final class RunTimers {
    /** The time in which a stalled run takes the freed resources, and the heartbeats show that. */
    private static final long RESUME_DELAY_NANOS = 10 * SECOND_NANOS;

    /** The time that a client has to download a snapshot that was recomputed for it. */
    private static final long DOWNLOAD_NANOS = 600 * SECOND_NANOS;

    /** A blob that loses its reference before the collector has seen that reference is kept for an hour. */
    private static final long REFERENCE_SCAN_NANOS = 5 * SECOND_NANOS;

    /** The time in which the blobs of dropped snapshots are usually deleted, and the heartbeats show that. */
    private static final long EVICTION_DELAY_NANOS = 10 * SECOND_NANOS;

    final StallHistory history = new StallHistory();

    private final Map<Long, Long> suspensionNanosByRun = new HashMap<>();
    private final Map<Long, Long> snapshotDeadlinesByRun = new HashMap<>();
    private Map<Long, Long> stallStartNanosByRun = Map.of();
    private Map<Long, Long> evacuationStartNanosByRun = Map.of();
    private OptionalLong evictionNanos = OptionalLong.empty();
    private Map<Long, Integer> committedTicksByRun = Map.of();
    private OptionalLong lastCommitNanos = OptionalLong.empty();
    private long nowNanos;

    public void advanceTime(ClusterState state, long newNanos) {
        nowNanos = newNanos;
        stallStartNanosByRun = state.runs().stream()
                .filter(run -> run.lifecycle().stall().isPresent())
                .collect(Collectors.toMap(RunRecord::id, run -> stallStartNanosByRun.getOrDefault(run.id(), nowNanos)));
        evacuationStartNanosByRun = state.getLiveRuns().stream()
                .filter(run -> run.lifecycle().isActive() && run.activity().awaitsMemory())
                .collect(Collectors.toMap(
                        RunRecord::id, run -> evacuationStartNanosByRun.getOrDefault(run.id(), nowNanos)));
        suspensionNanosByRun.values().removeIf(nanos -> nowNanos - nanos > RESUME_DELAY_NANOS);
        history.removeObsoleteEntries(state);
        history.expireTimeouts(state, nowNanos, recordCommits(state));
        boolean isClusterStalled = lastCommitNanos.isEmpty()
                || nowNanos - lastCommitNanos.getAsLong() > Preemption.STALL_TIMEOUT_NANOS / 2;
        for (RunRecord run : state.runs()) {
            if (isStalledFor(run, Preemption.STALL_TIMEOUT_NANOS)) {
                history.recordTimeout(state, run, nowNanos, isClusterStalled);
            }
            if (run.lifecycle().isLive()) {
                snapshotDeadlinesByRun.merge(run.id(), nowNanos + REFERENCE_SCAN_NANOS, Math::max);
            }
            run.submission()
                    .recomputation()
                    .filter(purpose -> purpose.goal() != Submission.Goal.RECOVERY)
                    .ifPresent(purpose -> snapshotDeadlinesByRun.put(purpose.targetRunId(), nowNanos + DOWNLOAD_NANOS));
        }
        snapshotDeadlinesByRun.values().removeIf(deadlineNanos -> nowNanos - deadlineNanos > 0);
    }

    /** Restores the priority of the runs that were pre-empted while they lacked a graph file or jar, which now exists. */
    public void retryRunsWithInputs(ClusterState state, Predicate<RunRecord> hasInputs) {
        history.retryRunsWithInputs(state, hasInputs);
    }

    /** Returns whether a run has committed a tick since the previous call. */
    private boolean recordCommits(ClusterState state) {
        Map<Long, Integer> previous = committedTicksByRun;
        committedTicksByRun =
                state.getLiveRuns().stream().collect(Collectors.toMap(RunRecord::id, RunRecord::getCommittedTick));
        boolean hasNewCommit = committedTicksByRun.entrySet().stream()
                .anyMatch(entry -> entry.getValue() > previous.getOrDefault(entry.getKey(), Integer.MAX_VALUE));
        lastCommitNanos = hasNewCommit ? OptionalLong.of(nowNanos) : lastCommitNanos;
        return hasNewCommit;
    }

    void recordEviction() {
        evictionNanos = OptionalLong.of(nowNanos);
    }

    boolean isEvictionPending() {
        return evictionNanos.isPresent() && nowNanos - evictionNanos.getAsLong() < EVICTION_DELAY_NANOS;
    }

    boolean retainsSnapshots(RunRecord run) {
        return snapshotDeadlinesByRun.containsKey(run.id());
    }

    boolean isStalledFor(RunRecord run, long durationNanos) {
        Long startNanos = stallStartNanosByRun.get(run.id());
        return startNanos != null && run.lifecycle().stall().isPresent() && nowNanos - startNanos >= durationNanos;
    }

    /** Returns whether a primary has needed further memory to leave its worker, and has not left it in {@code durationNanos}. */
    boolean hasBlockedEvacuation(long durationNanos) {
        return evacuationStartNanosByRun.values().stream().anyMatch(nanos -> nowNanos - nanos >= durationNanos);
    }

    void delayResumption(RunRecord run) {
        suspensionNanosByRun.put(run.id(), nowNanos);
    }

    /** Also extends the delay of the earlier victims that still wait, because {@code beneficiary} may need the resources of all. */
    void recordSuspension(RunRecord beneficiary, RunRecord victim) {
        history.recordVictim(beneficiary, victim)
                .forEach(id -> suspensionNanosByRun.computeIfPresent(id, (_, _) -> nowNanos));
        delayResumption(victim);
    }

    boolean isResumptionDelayed(RunRecord run) {
        return suspensionNanosByRun.containsKey(run.id());
    }

    boolean hasSuspensionWithin(long durationNanos) {
        return suspensionNanosByRun.values().stream().anyMatch(nanos -> nowNanos - nanos < durationNanos);
    }
}
