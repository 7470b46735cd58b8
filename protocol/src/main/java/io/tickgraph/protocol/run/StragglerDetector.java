package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import java.util.List;

/**
 * Finds workers that delay the barrier by more than they contribute. Executor speed does not show all of them: a machine
 * may stall between tasks, or be slow to exchange frames however few shards it has.
 */
final class StragglerDetector {
    /** Applied about once a second. */
    private static final double DECAY = 0.9;

    private static final double MIN_DELAY_FRACTION = 0.08;

    /** One takeover or handover must not make a straggler. */
    private static final long MAX_DELAY_NANOS_PER_TICK = 200 * MILLISECOND_NANOS;

    private static final int WORKERS_PER_STRAGGLER = 4;

    private final RunLedger ledger;
    private final CostModel costs;

    StragglerDetector(Planning planning) {
        ledger = planning.ledger();
        costs = planning.costs();
    }

    /** Records that the barrier waited {@code delayNanos} for {@code link} alone. */
    static void recordDelay(WorkerLink link, long delayNanos) {
        link.barrierDelayNanos += (double) Math.clamp(delayNanos, 0, MAX_DELAY_NANOS_PER_TICK);
    }

    /** Called once per {@link LoadBalancer#INTERVAL_NANOS} with the healthy workers of the pool. */
    void checkWorkers(List<WorkerLink> workers) {
        long nowNanos = ledger.getNanos();
        double windowNanos = LoadBalancer.INTERVAL_NANOS / (1 - DECAY);
        double maxDelayNanos = windowNanos * Math.max(MIN_DELAY_FRACTION, 1.5 / workers.size());
        double meanLoad =
                workers.stream().mapToDouble(costs::estimateLoad).average().orElse(0);
        long freeCount = workers.size() / WORKERS_PER_STRAGGLER
                - workers.stream().filter(link -> link.isStraggler).count();
        for (WorkerLink link : workers) {
            // A worker with more than the mean load is late because of that load, which is the balancer's concern.
            if (freeCount > 0
                    && !link.isStraggler
                    && link.barrierDelayNanos > maxDelayNanos
                    && costs.estimateLoad(link) < meanLoad) {
                link.stragglerPenalty.start(nowNanos);
                freeCount--;
            }
            link.isStraggler = link.stragglerPenalty.isActive(nowNanos);
            link.barrierDelayNanos *= DECAY;
        }
    }
}
