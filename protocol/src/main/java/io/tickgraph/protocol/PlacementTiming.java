package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

/**
 * The intervals and timeouts of placement; see journal/planner.md.
 *
 * @param planIntervalNanos between two plans while ticks are open; a change of a worker's health causes one at once
 * @param idlePlanIntervalNanos between two plans while no tick is open, since the run may be waiting for one
 * @param maintenanceIntervalNanos between two plans that also start migrations and remove surplus replicas
 * @param exhaustiveIntervalNanos between two plans that examine every shard
 * @param discoveryNanos for how long restarted workers are awaited before their shards are given to others
 * @param repairDelayNanos until an absent member is replaced, in addition to the time that copying its state takes
 * @param topologyRepairDelayNanos until the replacement of an absent member also fetches the graph file
 * @param expiryNanos a worker that is absent for longer is not expected back
 * @param handoverDelayNanos for how long successors that have caught up wait for the others
 * @param successionTimeoutNanos until a migration is abandoned, in addition to ten times its copy
 */
public record PlacementTiming(
        @GrowsWithShardCount long planIntervalNanos,
        @GrowsWithShardCount long idlePlanIntervalNanos,
        @GrowsWithShardCount long maintenanceIntervalNanos,
        @GrowsWithShardCount long exhaustiveIntervalNanos,
        long discoveryNanos,
        @GrowsWithShardCount long repairDelayNanos,
        long topologyRepairDelayNanos,
        long expiryNanos,
        long handoverDelayNanos,
        long successionTimeoutNanos) {
    static final PlacementTiming DEFAULTS = new PlacementTiming(
            /* planIntervalNanos= */ 250 * MILLISECOND_NANOS,
            /* idlePlanIntervalNanos= */ 30 * MILLISECOND_NANOS,
            /* maintenanceIntervalNanos= */ 500 * MILLISECOND_NANOS,
            /* exhaustiveIntervalNanos= */ 3 * SECOND_NANOS,
            /* discoveryNanos= */ 5 * SECOND_NANOS,
            /* repairDelayNanos= */ 700 * MILLISECOND_NANOS,
            /* topologyRepairDelayNanos= */ 40 * SECOND_NANOS,
            /* expiryNanos= */ 60 * SECOND_NANOS,
            /* handoverDelayNanos= */ 2 * SECOND_NANOS,
            /* successionTimeoutNanos= */ 30 * SECOND_NANOS);

    /** Returns the limit of any wait for restarted workers. */
    public long getMaxDiscoveryNanos() {
        return 4 * discoveryNanos;
    }
}
