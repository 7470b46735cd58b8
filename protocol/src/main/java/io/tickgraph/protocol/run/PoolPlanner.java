package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.directory.WorkerSelector;
import io.tickgraph.protocol.directory.WorkerView;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides which of the cluster's workers the run polls and uses. */
final class PoolPlanner {
    private static final long INTERVAL_NANOS = 250 * MILLISECOND_NANOS;
    private static final long RESERVE_RETENTION_NANOS = 10 * SECOND_NANOS;
    private static final int RESERVES_PER_ROUND = 16;

    private final RunLedger ledger;
    private final WorkerLinks links;
    private final Set<String> poolNames;
    private final long startNanos;
    private long lastRoundNanos;
    private long lastShortageNanos;

    PoolPlanner(Planning planning) {
        ledger = planning.ledger();
        links = planning.links();
        poolNames = new TreeSet<>(ledger.run.activity().workerNames());
        startNanos = ledger.getNanos();
        lastRoundNanos = startNanos - INTERVAL_NANOS;
        lastShortageNanos = startNanos;
        ledger.run.activity().shards().forEach(shard -> shard.replicas().forEach(links::connect));
        connectPool();
    }

    List<String> getPoolNames() {
        return List.copyOf(poolNames);
    }

    /**
     * Replaces departed workers, takes on new machines, and polls further workers while the pool does not suffice.
     *
     * @param isStalled whether a shard lacks a replica, memory or disk that any other worker might have
     * @param isUnderReplicated whether a shard lacks a further machine
     */
    void adjustPool(boolean isStalled, boolean isUnderReplicated) {
        long nowNanos = ledger.getNanos();
        if (nowNanos - lastRoundNanos < INTERVAL_NANOS) {
            return;
        }
        lastRoundNanos = nowNanos;
        poolNames.removeIf(this::hasDeparted);
        int missingCount = WorkerSelector.getUsefulMachineCount(ledger.graph) - poolNames.size();
        connectPool();
        // The machine of a worker that has sent this coordinator no heartbeat is unknown, and must not count twice.
        if (missingCount > 0 && poolNames.stream().allMatch(name -> links.find(name) != null)) {
            Set<String> poolMachines = getMachines(link -> poolNames.contains(link.name));
            poolNames.addAll(selectWorkers(worker -> !poolMachines.contains(worker.machine()), missingCount));
        }
        connectPool();
        if (isStalled || isUnderReplicated) {
            lastShortageNanos = nowNanos;
            Set<String> excludedMachines = isStalled ? Set.of() : getMachines(WorkerLink::isHealthy);
            selectWorkers(
                            worker -> links.find(worker.name()) == null && !excludedMachines.contains(worker.machine()),
                            RESERVES_PER_ROUND)
                    .forEach(links::connect);
        } else if (nowNanos - lastShortageNanos > RESERVE_RETENTION_NANOS) {
            links.getAll()
                    .removeIf(link -> !link.isInPool
                            && link.members.isEmpty()
                            && link.getReplicaShards().isEmpty());
        }
    }

    private boolean hasDeparted(String name) {
        WorkerLink link = links.find(name);
        long absentSinceNanos = link == null ? startNanos : link.availabilityChangeNanos;
        return ledger.services.directory().isDrained(name)
                || ((link == null || !link.isAvailable)
                        && ledger.getNanos() - absentSinceNanos > ReplicaPlanner.DEPARTURE_NANOS);
    }

    private void connectPool() {
        poolNames.forEach(links::connect);
        links.getAll().forEach(link -> link.isInPool = poolNames.contains(link.name));
    }

    private Set<String> getMachines(Predicate<WorkerLink> condition) {
        return links.getAll().stream()
                .filter(condition)
                .map(WorkerLink::getMachine)
                .collect(Collectors.toSet());
    }

    private List<String> selectWorkers(Predicate<NodeIdentity> condition, int count) {
        List<WorkerView> candidates = ledger.services.directory().getUsableWorkers().stream()
                .filter(worker -> condition.test(worker.identity()))
                .toList();
        return WorkerSelector.selectWorkers(
                candidates, count, ledger.graph, ledger.cluster.getLiveRuns(), ledger.services.blobs());
    }
}
