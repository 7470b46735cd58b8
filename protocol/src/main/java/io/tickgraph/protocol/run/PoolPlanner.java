package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.directory.WorkerSelector;
import io.tickgraph.protocol.state.RunRecord;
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
        ledger.run.activity().shards().forEach(shard -> shard.replicas().forEach(links::connectWorker));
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
        connectPool();
        // The machine of a worker that has sent this coordinator no heartbeat is unknown, and must not count twice.
        if (poolNames.size()
                        < Math.max(
                                WorkerSelector.getUsefulMachineCount(ledger.graph), 2 * ledger.spec.countHeavyShards())
                && poolNames.stream().allMatch(name -> links.findLink(name) != null)) {
            extendPool();
        }
        connectPool();
        if (isStalled || isUnderReplicated) {
            lastShortageNanos = nowNanos;
            Set<String> excludedMachines = isStalled ? Set.of() : getMachines(WorkerLink::isHealthy);
            createSelector()
                    .selectWorkers(
                            ledger.graph,
                            worker -> links.findLink(worker.name()) == null
                                    && !excludedMachines.contains(worker.machine()),
                            RESERVES_PER_ROUND)
                    .forEach(links::connectWorker);
        } else if (nowNanos - lastShortageNanos > RESERVE_RETENTION_NANOS) {
            links.getAll()
                    .removeIf(link -> !link.isInPool
                            && link.members.isEmpty()
                            && link.getReplicaShards().isEmpty());
        }
    }

    private boolean hasDeparted(String name) {
        WorkerLink link = links.findLink(name);
        long absentSinceNanos = link == null ? startNanos : link.availabilityChangeNanos;
        return ledger.services.directory().isDrained(name)
                || ((link == null || !link.isAvailable)
                        && ledger.getNanos() - absentSinceNanos > ReplicaPlanner.DEPARTURE_NANOS);
    }

    private void connectPool() {
        poolNames.forEach(links::connectWorker);
        links.getAll().forEach(link -> link.isInPool = poolNames.contains(link.name));
    }

    private Set<String> getMachines(Predicate<WorkerLink> condition) {
        return links.getAll().stream()
                .filter(condition)
                .map(WorkerLink::getMachine)
                .collect(Collectors.toSet());
    }

    /** Repeats the choices of the older runs first, so that several runs do not take the same idle machine. */
    private void extendPool() {
        WorkerSelector selector = createSelector();
        for (RunRecord run : ledger.cluster.getLiveRuns()) {
            if (run.id() < ledger.run.id()) {
                selector.extendPool(
                        run,
                        ledger.cluster.findGraph(run.getSpec().graphId()).orElseThrow(),
                        run.activity().workerNames());
            }
        }
        poolNames.addAll(selector.extendPool(ledger.run, ledger.graph, poolNames));
    }

    private WorkerSelector createSelector() {
        return new WorkerSelector(ledger.services.directory(), ledger.services.blobs(), ledger.cluster);
    }
}
