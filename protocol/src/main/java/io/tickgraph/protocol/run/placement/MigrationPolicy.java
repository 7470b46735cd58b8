package io.tickgraph.protocol.run.placement;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

/**
 * When a migration pays; journal/planner.md has the replays from which the defaults come.
 *
 * @param normExponent the barrier's expected time is modelled as this norm of the workers' tick times. The maximum would
 *     ignore that every worker near it is sometimes the last.
 * @param horizonNanos for how long a gain is assumed to last, in addition to the time that the imbalance has lasted
 * @param moveCostNanos the run time that moving any shard costs
 * @param handoverCostNanos the run time that the handover of a group of shards costs
 * @param replayCostFraction the part of a successor's replay that delays its worker's ticks
 */
public record MigrationPolicy(
        int normExponent,
        double horizonNanos,
        double moveCostNanos,
        double handoverCostNanos,
        double replayCostFraction) {
    public static final MigrationPolicy DEFAULT = new MigrationPolicy(
            /* normExponent= */ 6,
            /* horizonNanos= */ 5.0 * SECOND_NANOS,
            /* moveCostNanos= */ 5.0 * MILLISECOND_NANOS,
            /* handoverCostNanos= */ 60.0 * MILLISECOND_NANOS,
            /* replayCostFraction= */ 0.05);

    /** Every move disturbs all machines of a large run, and its standbys are balanced too; see journal/primary-machines.md. */
    private static final double LARGE_RUN_MOVE_COST_FACTOR = 4;

    MigrationPolicy scaleForLargeRun() {
        return new MigrationPolicy(
                normExponent,
                horizonNanos,
                LARGE_RUN_MOVE_COST_FACTOR * moveCostNanos,
                handoverCostNanos,
                replayCostFraction);
    }
}
