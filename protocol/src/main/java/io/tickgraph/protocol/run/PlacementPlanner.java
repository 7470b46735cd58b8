package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.message.Role;
import io.tickgraph.protocol.state.Stall;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;

/** Runs the planners in rounds. Each round derives the next placement from what the workers last reported. */
final class PlacementPlanner {
    /** How long the first round waits for workers that have sent heartbeats but not answered a poll. */
    private static final long NEW_RUN_DISCOVERY_NANOS = 5 * SECOND_NANOS;

    private static final long FAILOVER_DISCOVERY_NANOS = 600 * MILLISECOND_NANOS;

    private static final long MAX_DISCOVERY_NANOS = 20 * SECOND_NANOS;

    final Auditor auditor;
    final StallMonitor stalls;
    final PoolPlanner pool;

    private final Planning planning;
    private final RunLedger ledger;
    private final Assignments assignments;
    private final GrayFailureDetector grayFailures;
    private final ReplicaPlanner replicas;
    private final PrimaryPlanner primaries;
    private final StandbyPlanner standbys;
    private final LoadBalancer balancer;
    private final long startNanos;
    private long lastBalanceNanos;
    private long lastYieldNanos;
    private boolean hasStarted;
    private boolean isOperational;
    private boolean hasShortage;

    PlacementPlanner(Planning planning, Jobs jobs) {
        this.planning = planning;
        ledger = planning.ledger();
        assignments = planning.assignments();
        auditor = new Auditor(planning, jobs);
        stalls = new StallMonitor(ledger, planning.capacity()::getHeapBytes);
        pool = new PoolPlanner(planning);
        grayFailures = new GrayFailureDetector(ledger, planning.links());
        replicas = new ReplicaPlanner(planning);
        primaries = new PrimaryPlanner(planning);
        standbys = new StandbyPlanner(planning);
        balancer = new LoadBalancer(planning);
        startNanos = ledger.getNanos();
        lastBalanceNanos = startNanos + LoadBalancer.INTERVAL_NANOS;
        lastYieldNanos = startNanos;
    }

    boolean hasStarted() {
        return hasStarted;
    }

    /** Returns whether every shard has a primary and enough replicas. Otherwise nothing is released or committed. */
    boolean isOperational() {
        return isOperational;
    }

    /** Returns whether the workers were sent a new placement. */
    boolean planRound() {
        if (!hasStarted && !finishDiscovery()) {
            return false;
        }
        planning.capacity().startRound();
        standbys.startRound();
        grayFailures.checkWorkers(
                hasShortage, !hasShortage && assignments.shards.stream().anyMatch(this::isRebuilding));
        var shortages = new EnumMap<Stall.Resource, List<Integer>>(Stall.Resource.class);
        boolean isUnderReplicated = false;
        isOperational = true;
        for (Assignments.Shard shard : assignments.shards) {
            isUnderReplicated |= !replicas.addMissingMembers(shard);
            recordShortage(shortages, shard, primaries.ensurePrimary(shard).or(() -> replicas.findShortage(shard)));
        }
        for (Assignments.Shard shard : assignments.shards) {
            Member primary = shard.findPrimary();
            if (primary == null || !primary.link.isAvailable) {
                isOperational = false;
            } else {
                recordShortage(shortages, shard, standbys.adjustStandbys(shard, primary));
                replicas.removeSurplusMember(shard);
            }
            replicas.planTopologyRepair(shard);
        }
        hasShortage = !shortages.isEmpty();
        isOperational &= !hasShortage;
        replicas.releaseOrphanedReplicas();
        pool.adjustPool(hasShortage, isUnderReplicated);
        if (stalls.isCommitLogFull()) {
            shortages.put(Stall.Resource.COMMIT_LOG, List.of());
            isOperational = false;
        }
        stalls.recordShortages(shortages);
        if (isOperational) {
            planOptionalWork();
        }
        assignments.setSuspended(hasShortage && isYieldingMemory());
        return assignments.publishPlacement();
    }

    private boolean isRebuilding(Assignments.Shard shard) {
        Member primary = shard.findPrimary();
        return primary != null
                && primary.link.isAvailable
                && primary.hasInputs()
                && !primary.lacksMemory()
                && primary.isRebuilding(planning.window());
    }

    /** Keeps yielding for a while after the other run has resumed, until heartbeats show the memory that it took. */
    private boolean isYieldingMemory() {
        if (stalls.shouldYieldMemory()) {
            lastYieldNanos = ledger.getNanos();
        }
        return lastYieldNanos != startNanos && ledger.getNanos() - lastYieldNanos < 5 * SECOND_NANOS;
    }

    private void planOptionalWork() {
        if (ledger.run.lifecycle().acceptsCommits()) {
            auditor.advanceAudit();
        }
        if (ledger.getNanos() - lastBalanceNanos >= LoadBalancer.INTERVAL_NANOS) {
            lastBalanceNanos = ledger.getNanos();
            balancer.startMigrations();
        }
    }

    private static void recordShortage(
            Map<Stall.Resource, List<Integer>> shortages, Assignments.Shard shard, Optional<Stall.Resource> shortage) {
        shortage.ifPresent(resource ->
                shortages.computeIfAbsent(resource, _ -> new ArrayList<>()).add(shard.index));
    }

    /** Once the workers have said what they hold, makes them members of those shards. */
    private boolean finishDiscovery() {
        Collection<WorkerLink> links = planning.links().getAll();
        long silentCount = links.stream()
                .filter(link -> link.status == null && link.view.isLive())
                .count();
        boolean isFailover = !ledger.run.activity().shards().isEmpty() && 4 * silentCount <= links.size();
        // Restarted workers answer one by one, once they have read their logs. The first must not get all shards.
        long waitedNanos = links.stream()
                .filter(link -> link.isAvailable && !isFailover)
                .mapToLong(link -> ledger.getNanos() - link.availabilityChangeNanos)
                .reduce(ledger.getNanos() - startNanos, Math::min);
        if (silentCount > 0
                && ledger.getNanos() - startNanos < MAX_DISCOVERY_NANOS
                && waitedNanos
                        < (isFailover
                                ? Math.min(
                                        FAILOVER_DISCOVERY_NANOS,
                                        planning.links().getTimeoutNanos())
                                : NEW_RUN_DISCOVERY_NANOS)) {
            return false;
        }
        hasStarted = true;
        for (WorkerLink link : links) {
            for (int shard : new TreeSet<>(link.getReplicaShards())) {
                Member member = assignments.ensureMember(assignments.shards.get(shard), link);
                if (member.hasLoadedExecutor()) {
                    assignments.setRole(member, Role.STANDBY);
                }
            }
        }
        primaries.adoptRunningPrimaries();
        return true;
    }
}
