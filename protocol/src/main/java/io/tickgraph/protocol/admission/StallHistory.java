package io.tickgraph.protocol.admission;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.directory.WorkerView;
import io.tickgraph.protocol.state.ClusterState;
import io.tickgraph.protocol.state.Lifecycle;
import io.tickgraph.protocol.state.RunRecord;
import io.tickgraph.protocol.state.Stall;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Records what has failed to end a run's stall, so that the scheduler does not repeat it. Estimates cannot
 * predict every stall. A run's entry lasts until it commits, a competitor ends, or the workers change. Its timeout also ends
 * with the stall itself. A suspended run cannot observe that, so it is retried. Soft state.
 */
final class StallHistory {
    /** Until the first retry without a sign that the cause has ended. It doubles, since a retry in vain delays other runs. */
    private static final long RETRY_DELAY_NANOS = 300 * SECOND_NANOS;

    /** A smaller growth of the disks' capacity may be an error of its measurement. */
    private static final double MIN_DISK_GROWTH_FACTOR = 1.125;

    private final Map<Long, Entry> entriesByRun = new HashMap<>();
    private Set<NodeIdentity> workers = Set.of();
    private long diskCapacityBytes;

    private static final class Entry {
        final int committedTick;
        final Set<Long> victimIds = new HashSet<>();

        /** The other runs that have held the resource ever since the stall timed out. Absent before the timeout. */
        Optional<Set<Long>> competitorIds = Optional.empty();

        Stall.Resource resource = Stall.Resource.MEMORY;

        /** The run's epoch and the time when its timeout was last recorded. */
        int epoch;

        long timeoutNanos;
        long diskCapacityBytes;

        /** Whether no other run committed during the stall either. */
        boolean wasClusterStalled;

        long retryDelayNanos = RETRY_DELAY_NANOS;

        /** A sign that the cause has ended may be false, and therefore counts once. */
        boolean hasRetriedEarly;

        Entry(int committedTick) {
            this.committedTick = committedTick;
        }
    }

    void recordWorkers(List<WorkerView> usableWorkers) {
        Set<NodeIdentity> identities =
                usableWorkers.stream().map(WorkerView::identity).collect(Collectors.toSet());
        if (!identities.equals(workers)) {
            workers = identities;
            entriesByRun.clear();
        }
    }

    /** Takes the disk space that runs could use together, which grows when stored data is deleted. */
    void recordDiskCapacity(long sizeBytes) {
        diskCapacityBytes = sizeBytes;
    }

    void removeObsoleteEntries(ClusterState state) {
        entriesByRun.entrySet().removeIf(pair -> !isCurrent(state, pair.getKey(), pair.getValue()));
    }

    /** Ends the timeouts of the runs that are no longer stalled, or due for a retry. {@code hasNewCommit} is that of any run. */
    void expireTimeouts(ClusterState state, long nowNanos, boolean hasNewCommit) {
        for (RunRecord run : listTimedOutRuns(state)) {
            Entry entry = getOrCreateEntry(run);
            if (run.lifecycle().stall().isEmpty() && run.ownership().epoch() == entry.epoch) {
                entry.competitorIds = Optional.empty();
            } else if (run.lifecycle().isSuspended() && nowNanos - entry.timeoutNanos >= entry.retryDelayNanos) {
                entry.competitorIds = Optional.empty();
                entry.retryDelayNanos *= 2;
            } else if (hasNewCommit
                    && entry.wasClusterStalled
                    && (entry.resource == Stall.Resource.DISK || entry.resource == Stall.Resource.MACHINE)) {
                retryEarly(run, entry);
            } else if (entry.resource == Stall.Resource.DISK
                    && (double) diskCapacityBytes > MIN_DISK_GROWTH_FACTOR * (double) entry.diskCapacityBytes) {
                retryEarly(run, entry);
            }
        }
    }

    void retryRunsWithInputs(ClusterState state, Predicate<RunRecord> hasInputs) {
        for (RunRecord run : listTimedOutRuns(state)) {
            Entry entry = getOrCreateEntry(run);
            if (entry.resource == Stall.Resource.INPUT && hasInputs.test(run)) {
                retryEarly(run, entry);
            }
        }
    }

    private static void retryEarly(RunRecord run, Entry entry) {
        if (run.lifecycle().isSuspended() && !entry.hasRetriedEarly) {
            entry.hasRetriedEarly = true;
            entry.competitorIds = Optional.empty();
        }
    }

    private List<RunRecord> listTimedOutRuns(ClusterState state) {
        return entriesByRun.keySet().stream()
                .flatMap(id -> state.findRun(id).stream())
                .filter(this::hasTimedOut)
                .toList();
    }

    /** Records that the stall of {@code run} has outlasted the time for which it keeps its reservation. */
    void recordTimeout(ClusterState state, RunRecord run, long nowNanos, boolean isClusterStalled) {
        Stall.Resource resource = run.lifecycle().stall().orElseThrow().resource();
        if (resource == Stall.Resource.REPLICA || resource == Stall.Resource.COMMIT_LOG) {
            return; // The cluster ends these stalls by itself, and the run must then have its priority.
        }
        Set<Long> holderIds = state.getLiveRuns().stream()
                .filter(other -> other.id() != run.id()
                        && (resource != Stall.Resource.DISK
                                ? other.lifecycle().isActive()
                                : other.lifecycle().suspension() != Lifecycle.Suspension.REPLICAS))
                .map(RunRecord::id)
                .collect(Collectors.toCollection(HashSet::new));
        Entry entry = getOrCreateEntry(run);
        entry.competitorIds.ifPresent(holderIds::retainAll);
        entry.competitorIds = Optional.of(holderIds);
        entry.resource = resource;
        entry.epoch = run.ownership().epoch();
        entry.timeoutNanos = nowNanos;
        entry.diskCapacityBytes =
                diskCapacityBytes == 0 ? Long.MAX_VALUE : diskCapacityBytes; // 0 unless this process has led.
        entry.wasClusterStalled = isClusterStalled;
    }

    /** Returns all runs that have been suspended for {@code beneficiary}. */
    Set<Long> recordVictim(RunRecord beneficiary, RunRecord victim) {
        Set<Long> victimIds = getOrCreateEntry(beneficiary).victimIds;
        victimIds.add(victim.id());
        return Set.copyOf(victimIds);
    }

    boolean hasTimedOut(RunRecord run) {
        return findEntry(run).flatMap(entry -> entry.competitorIds).isPresent();
    }

    /** Returns false if {@code victim} was already suspended for {@code beneficiary}, or if that stalled without competitors. */
    boolean mayBenefit(RunRecord beneficiary, RunRecord victim) {
        return findEntry(beneficiary)
                .filter(entry -> entry.victimIds.contains(victim.id())
                        || entry.competitorIds.filter(Set::isEmpty).isPresent())
                .isEmpty();
    }

    private Optional<Entry> findEntry(RunRecord run) {
        return Optional.ofNullable(entriesByRun.get(run.id()));
    }

    private Entry getOrCreateEntry(RunRecord run) {
        return entriesByRun.computeIfAbsent(run.id(), _ -> new Entry(run.getCommittedTick()));
    }

    private static boolean isCurrent(ClusterState state, long runId, Entry entry) {
        return state.findRun(runId)
                        .filter(run -> run.lifecycle().isLive() && run.getCommittedTick() == entry.committedTick)
                        .isPresent()
                && entry.competitorIds.orElse(Set.of()).stream()
                        .allMatch(id -> state.findRun(id)
                                .filter(other -> other.lifecycle().isLive())
                                .isPresent());
    }
}
