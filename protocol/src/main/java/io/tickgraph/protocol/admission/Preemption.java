package io.tickgraph.protocol.admission;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.ClusterStateMachine;
import io.tickgraph.protocol.state.Command;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunEvent;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.RunState;
import io.tickgraph.protocol.state.Submission;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Finds the active runs whose suspension lets a waiting run start.
 *
 * @param firstRunId the run that no other in the queue precedes, except those that cannot start for another cause than a
 *     shortage; or 0
 */
record Preemption(ClusterCapacity capacity, RunTimers timers, long epochMillis, long firstRunId) {
    /** A run keeps its reservation through a shorter stall, such as a restart of its workers. */
    static final long STALL_TIMEOUT_NANOS = 60 * SECOND_NANOS;

    /** The same, if the remaining workers cannot hold the run. */
    private static final long OVERSIZED_STALL_TIMEOUT_NANOS = 10 * SECOND_NANOS;

    /** A run that has executed for longer does not lose its replicas to a waiting run. */
    private static final long MAX_DISCARDED_EXECUTION_NANOS = 600 * SECOND_NANOS;

    private static final ClusterStateMachine STATE_MACHINE = new ClusterStateMachine();

    Preemption(ClusterCapacity capacity, RunTimers timers, long epochMillis) {
        this(capacity, timers, epochMillis, 0);
    }

    Preemption withFirstRun(RunRecord run) {
        return new Preemption(capacity, timers, epochMillis, run.id());
    }

    /** Says which resource {@code run} would still lack after every suspension that it may cause. */
    Optional<String> describeRemainingShortage(ClusterState state, RunRecord run) {
        return describeShortageAfter(
                state,
                run,
                mapDeepestSuspensions(state, run, listCandidates(state, run)).values());
    }

    /** Returns a minimal list of suspensions after which {@code run} fits, or an empty list if there is none. */
    List<Command> findSuspensions(ClusterState state, RunRecord run) {
        List<Command> suspensions = findSuspensionsForReservation(state, run);
        return suspensions.isEmpty() ? findSuspensionsForIdleCluster(state, run) : suspensions;
    }

    /**
     * An idle cluster starts a run whatever its reservation. This returns the suspensions that make the cluster idle, if no
     * active run is executing, or if {@code run} can start in no other way.
     */
    private List<Command> findSuspensionsForIdleCluster(ClusterState state, RunRecord run) {
        List<RunRecord> activeRuns = state.getLiveRuns().stream()
                .filter(other -> other.lifecycle().isActive())
                .toList();
        if (timers.history.hasTimedOut(run)
                || !activeRuns.stream().allMatch(other -> mayPreempt(state, run, other))
                || !capacity.canStoreNow(run)) {
            return List.of();
        }
        List<Command> suspensions = activeRuns.stream()
                .map(other -> createSuspension(other, Lifecycle.Suspension.EXECUTORS, formatReason(state, run, other)))
                .toList();
        List<Command> discards = state.getLiveRuns().stream()
                .filter(other -> other.id() != run.id())
                .map(other -> createSuspension(other, Lifecycle.Suspension.REPLICAS, ""))
                .toList();
        return activeRuns.stream().noneMatch(other -> other.lifecycle().getState() == RunState.RUNNING)
                        || !fitsAfter(state, run, discards)
                ? suspensions
                : List.of();
    }

    private static String formatReason(ClusterState state, RunRecord run, RunRecord victim) {
        return isRecomputationOf(run, victim)
                ? "Pre-empted for an export, repair or recovery of this run"
                : "Pre-empted for run " + state.getUserRun(run).id();
    }

    /** Returns the runs that {@code run} may pre-empt, the least valuable first. */
    private List<RunRecord> listCandidates(ClusterState state, RunRecord run) {
        return state.getLiveRuns().stream()
                .filter(other -> mayPreempt(state, run, other))
                .sorted(Comparator.<RunRecord, Boolean>comparing(
                                other -> other.lifecycle().getState() == RunState.RUNNING)
                        .thenComparingInt(
                                other -> state.getLabels(other).priority().getRank())
                        .thenComparingLong(other -> -other.id()))
                .toList();
    }

    private Map<Long, Command> mapDeepestSuspensions(ClusterState state, RunRecord run, List<RunRecord> candidates) {
        var suspensions = new TreeMap<Long, Command>();
        for (RunRecord other : candidates) {
            Lifecycle.Suspension level = mayDiscardReplicas(state, run, other)
                    ? Lifecycle.Suspension.REPLICAS
                    : Lifecycle.Suspension.EXECUTORS;
            setSuspension(suspensions, other, level, formatReason(state, run, other));
        }
        return suspensions;
    }

    private List<Command> findSuspensionsForReservation(ClusterState state, RunRecord run) {
        List<RunRecord> candidates = listCandidates(state, run);
        Map<Long, Command> suspensions = mapDeepestSuspensions(state, run, candidates);
        if (suspensions.isEmpty() || !fitsAfter(state, run, suspensions.values())) {
            return List.of();
        }
        // Each victim, the most valuable first, gets the mildest suspension with which the run still fits.
        for (Lifecycle.Suspension level : List.of(Lifecycle.Suspension.EXECUTORS, Lifecycle.Suspension.NONE)) {
            for (RunRecord other : candidates.reversed()) {
                var milder = new TreeMap<>(suspensions);
                setSuspension(milder, other, level, formatReason(state, run, other));
                suspensions = fitsAfter(state, run, milder.values()) ? milder : suspensions;
            }
        }
        return List.copyOf(suspensions.values());
    }

    /**
     * Returns whether {@code run} waits only for runs that are storing their final state, or that overtook it and have
     * become too costly to discard. Further backfilling could replace those without end.
     */
    boolean awaitsUnpreemptibleRuns(ClusterState state, RunRecord run) {
        List<Command> deletions = state.getLiveRuns().stream()
                .filter(other -> other.lifecycle().stall().isEmpty()
                        && state.getUserRun(other).id() != state.getUserRun(run).id())
                .filter(other -> other.lifecycle().phase().isTerminal()
                        ? other.lifecycle().isActive()
                        : (wasOvertaken(state, run, other) || wasBackfilledAfterFirstRun(run, other))
                                && !isCheapToRecompute(other))
                .<Command>map(other -> new Command.DeleteRun(other.id()))
                .toList();
        ClusterState laterState = STATE_MACHINE.apply(state, new Command.Batch(deletions));
        return !deletions.isEmpty() && fitsAfter(laterState, run, findSuspensionsForReservation(laterState, run));
    }

    Command createSuspension(RunRecord run, Lifecycle.Suspension level, String reason) {
        int tick = run.getCommittedTick();
        RunEvent.Type type = level == Lifecycle.Suspension.NONE ? RunEvent.Type.RESUME : RunEvent.Type.PREEMPTION;
        String detail = reason + (level == Lifecycle.Suspension.REPLICAS ? "; the state will be recomputed" : "");
        return new Command.SetSuspension(
                run.id(), run.ownership().epoch(), level, new RunEvent(epochMillis, type, -1, tick, tick, "", detail));
    }

    /** The committed state of any other run is never deleted to free disk space. */
    static boolean isCheapToRecompute(RunRecord run) {
        return run.activity().timings().sumExecutionNanos() < MAX_DISCARDED_EXECUTION_NANOS
                && (run.getCommittedTick() < 0 || run.isInternal() || run.isReproducible());
    }

    /** Returns whether {@code run} has a higher priority than {@code other}, or the same one and was overtaken by it. */
    static boolean hasPrecedence(ClusterState state, RunRecord run, RunRecord other) {
        int rankDifference = comparePriorities(state, run, other);
        return rankDifference > 0 || (rankDifference == 0 && wasOvertaken(state, run, other));
    }

    static int comparePriorities(ClusterState state, RunRecord run, RunRecord other) {
        return state.getLabels(run).priority().getRank()
                - state.getLabels(other).priority().getRank();
    }

    /**
     * A backfilled run records only the first run that it overtook. Once that has left the queue, the older runs that
     * wait stand for the others. Until then they may be behind both, by their owner's share.
     */
    private static boolean wasOvertaken(ClusterState state, RunRecord run, RunRecord other) {
        long overtakenRunId = other.submission().admission().overtakenRunId();
        return overtakenRunId == run.id()
                || (overtakenRunId != 0
                        && run.id() < other.id()
                        && QueueOrder.isWaiting(run)
                        && state.findRun(overtakenRunId)
                                .filter(QueueOrder::isWaiting)
                                .isEmpty());
    }

    /** The run that {@code other} has recorded may stay queued without being first, as when the workers cannot hold it. */
    private boolean wasBackfilledAfterFirstRun(RunRecord run, RunRecord other) {
        return run.id() == firstRunId
                && run.id() < other.id()
                && other.submission().admission().overtakenRunId() != 0
                && !other.isInternal();
    }

    /** A run whose stall has timed out would only stall again with the resources of {@code other}. */
    private boolean mayUsePrecedence(ClusterState state, RunRecord run, RunRecord other) {
        return (hasPrecedence(state, run, other)
                        || (wasBackfilledAfterFirstRun(run, other) && comparePriorities(state, run, other) == 0))
                && !timers.history.hasTimedOut(run);
    }

    /** Returns whether {@code run} is an export, a repair or a recovery of {@code other}. */
    static boolean isRecomputationOf(RunRecord run, RunRecord other) {
        return run.submission()
                .recomputation()
                .filter(purpose -> purpose.targetRunId() == other.id())
                .isPresent();
    }

    /** An export or a repair that cannot fit beside its target would otherwise wait for the end of that run. */
    private boolean isExcludedByTarget(ClusterState state, RunRecord run, RunRecord other) {
        return isRecomputationOf(run, other)
                && other.lifecycle().stall().isEmpty() // Its recovery comes first.
                && !timers.history.hasTimedOut(run)
                && new Reservations(capacity, state, List.of(other))
                        .describeShortage(run)
                        .isPresent();
    }

    private void setSuspension(
            Map<Long, Command> suspensions, RunRecord run, Lifecycle.Suspension level, String reason) {
        if (level.compareTo(run.lifecycle().suspension()) > 0) {
            suspensions.put(run.id(), createSuspension(run, level, reason));
        } else {
            suspensions.remove(run.id());
        }
    }

    private boolean fitsAfter(ClusterState state, RunRecord run, Collection<Command> suspensions) {
        return describeShortageAfter(state, run, suspensions).isEmpty();
    }

    private Optional<String> describeShortageAfter(ClusterState state, RunRecord run, Collection<Command> suspensions) {
        return new Reservations(capacity, STATE_MACHINE.apply(state, new Command.Batch(List.copyOf(suspensions))))
                .describeShortage(run);
    }

    private boolean mayPreempt(ClusterState state, RunRecord run, RunRecord other) {
        // A run that has ended frees its resources by itself, unless it cannot store its final state.
        if ((other.lifecycle().phase().isTerminal() && other.lifecycle().stall().isEmpty()) || other.id() == run.id()) {
            return false;
        }
        boolean isRecoveryOfOther = run.submission().hasGoal(Submission.Goal.RECOVERY) && isRecomputationOf(run, other);
        return mayUsePrecedence(state, run, other)
                || other.lifecycle().isPausedByUser()
                || timers.isStalledFor(other, isRecoveryOfOther ? 0 : STALL_TIMEOUT_NANOS)
                || isOversized(other)
                || isExcludedByTarget(state, run, other)
                || yieldsExcessDisk(run, other);
    }

    private boolean mayDiscardReplicas(ClusterState state, RunRecord run, RunRecord other) {
        boolean hasFilledDisks = timers.isStalledFor(other, STALL_TIMEOUT_NANOS)
                && capacity.measureDiskBytes(other) > capacity.getDiskDemand(other) * capacity.getCopyCount(other);
        return isCheapToRecompute(other)
                && ((mayUsePrecedence(state, run, other) && capacity.canStoreWhenIdle(run))
                        || other.getCommittedTick() < 0
                        || hasFilledDisks
                        || yieldsExcessDisk(run, other));
    }

    /** Runs that were suspended for their disk use would otherwise wait for each other's space. */
    private static boolean yieldsExcessDisk(RunRecord run, RunRecord other) {
        return other.lifecycle().isSuspended()
                && other.submission().admission().minDiskBytes() > 0
                && (run.submission().admission().minDiskBytes() == 0 || run.id() < other.id());
    }

    private boolean isOversized(RunRecord run) {
        return timers.isStalledFor(run, run.getCommittedTick() < 0 ? 0 : OVERSIZED_STALL_TIMEOUT_NANOS)
                && capacity.describeExcess(run).isPresent();
    }
}
