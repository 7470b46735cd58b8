package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

/**
 * The intervals and timeouts of a worker.
 *
 * @param verificationIntervalNanos between two verifications of a primary's state, after which its records leave
 * @param maxDeferralNanos for which captures wait for the end of a tick
 * @param logSyncIntervalNanos the least mean time between two writes of the log
 * @param segmentAgeNanos after which the log continues in a new segment
 * @param resendIntervalNanos the unit of the timeouts of requests to peers
 * @param lateFrameNanos after a release, when a relayed frame that is still missing is requested by another route
 * @param failureBackoffNanos before a failed disk operation or allocation is repeated
 * @param replaySliceNanos after which a replay that no tick waits for yields its thread
 * @param maxBackgroundReplayNanos after which the replay of a light shard stops yielding the CPU to ticks
 * @param checkpointReplayNanos the least execution time after which a shard is due for a checkpoint
 * @param warmStartDelayNanos before the graph files of replicas are loaded; a shorter run is unlikely to see a takeover
 * @param blockedTaskTimeoutNanos without a finished task, before other threads and executors verify the last ticks
 */
public record WorkerTiming(
        @GrowsWithShardCount long verificationIntervalNanos,
        long maxDeferralNanos,
        long logSyncIntervalNanos,
        long segmentAgeNanos,
        @GrowsWithShardCount long resendIntervalNanos,
        long lateFrameNanos,
        long failureBackoffNanos,
        long replaySliceNanos,
        long maxBackgroundReplayNanos,
        @GrowsWithShardCount long checkpointReplayNanos,
        long warmStartDelayNanos,
        long blockedTaskTimeoutNanos) {
    static final WorkerTiming DEFAULTS = new WorkerTiming(
            100 * MILLISECOND_NANOS,
            40 * MILLISECOND_NANOS,
            70 * MILLISECOND_NANOS,
            2 * SECOND_NANOS,
            100 * MILLISECOND_NANOS,
            10 * MILLISECOND_NANOS,
            SECOND_NANOS,
            4 * MILLISECOND_NANOS,
            3 * SECOND_NANOS,
            250 * MILLISECOND_NANOS,
            5 * SECOND_NANOS,
            3 * SECOND_NANOS);

    /** Returns the time after which a peer has lost a message, or cannot be reached. */
    public long getPeerTimeoutNanos() {
        return 5 * resendIntervalNanos;
    }
}
