package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

/**
 * The intervals and timeouts of a run's coordinator.
 *
 * @param stepIntervalNanos between two checks for a due poll, commit, job or retransmission
 * @param resendIntervalNanos until a release, descriptor or placement without effect is sent again
 * @param jobResendIntervalNanos likewise for a job request
 * @param commitIntervalNanos the least time between two commits, unless the window is filling up
 * @param proposalTimeoutNanos a proposal that takes longer may be waiting for a paused leader, and is made again
 * @param sealIntervalNanos the least time between two output parts
 * @param auditIntervalNanos the least time between two audits
 * @param auditTimeoutNanos until an audit is abandoned; the final one only after this long without progress
 * @param stallDelayNanos a shorter shortage stops releases and commits too, but is not shown as a pause
 * @param recomputeDelayNanos until a shard without a replica is recomputed
 * @param cancellationTimeoutNanos until a cancelled run is retired without a last verification of its state
 * @param retirementTimeoutNanos until an ended run is retired without its snapshot, which can be recomputed
 */
public record RunTiming(
        long stepIntervalNanos,
        @GrowsWithShardCount long resendIntervalNanos,
        long jobResendIntervalNanos,
        @GrowsWithShardCount long commitIntervalNanos,
        @GrowsWithShardCount long proposalTimeoutNanos,
        long sealIntervalNanos,
        long auditIntervalNanos,
        long auditTimeoutNanos,
        @GrowsWithShardCount long stallDelayNanos,
        long recomputeDelayNanos,
        long cancellationTimeoutNanos,
        long retirementTimeoutNanos) {
    static final RunTiming DEFAULTS = new RunTiming(
            /* stepIntervalNanos= */ 10 * MILLISECOND_NANOS,
            /* resendIntervalNanos= */ 200 * MILLISECOND_NANOS,
            /* jobResendIntervalNanos= */ 80 * MILLISECOND_NANOS,
            /* commitIntervalNanos= */ 70 * MILLISECOND_NANOS,
            /* proposalTimeoutNanos= */ 300 * MILLISECOND_NANOS,
            /* sealIntervalNanos= */ 2 * SECOND_NANOS,
            /* auditIntervalNanos= */ 3 * SECOND_NANOS,
            /* auditTimeoutNanos= */ 20 * SECOND_NANOS,
            /* stallDelayNanos= */ SECOND_NANOS,
            /* recomputeDelayNanos= */ 5 * SECOND_NANOS,
            /* cancellationTimeoutNanos= */ 5 * SECOND_NANOS,
            /* retirementTimeoutNanos= */ 60 * SECOND_NANOS);
}
