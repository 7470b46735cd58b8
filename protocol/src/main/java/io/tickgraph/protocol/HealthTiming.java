package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

/**
 * The intervals and timeouts by which a run's coordinator judges its workers; see journal/failure-detection.md.
 *
 * @param pollIntervalNanos a worker that has sent nothing for this long is polled
 * @param statusIntervalNanos a release carries a poll if the worker's last one is this old
 * @param minSuspicionNanos the least time for which a poll is unanswered before the worker is suspected
 * @param minTimeoutNanos likewise, before it counts as failed
 * @param loadingTimeoutNanos the timeout while workers load the run, during which their heaps grow with long pauses
 * @param maxResponseNanos a later answer ends a fault, and says nothing about the delays of healthy workers
 * @param halfLifeNanos of the response times from which both thresholds grow
 * @param connectGraceNanos the time that a new process may take for its TLS handshakes with all peers
 * @param peerReportAgeNanos how old a worker's report of an unreachable peer can be
 * @param maxLogBacklogNanos a disk with a shorter backlog is never impaired
 * @param memoryGraceNanos for how long a worker may lack memory while another executor is being freed
 * @param backoffNanos the unit of the time for which an impairment lasts
 */
public record HealthTiming(
        @GrowsWithShardCount long pollIntervalNanos,
        @GrowsWithShardCount long statusIntervalNanos,
        @GrowsWithShardCount long minSuspicionNanos,
        @GrowsWithShardCount long minTimeoutNanos,
        @GrowsWithShardCount long loadingTimeoutNanos,
        @GrowsWithShardCount long maxResponseNanos,
        long halfLifeNanos,
        long connectGraceNanos,
        @GrowsWithShardCount long peerReportAgeNanos,
        long maxLogBacklogNanos,
        @GrowsWithShardCount long memoryGraceNanos,
        long backoffNanos) {
    static final HealthTiming DEFAULTS = new HealthTiming(
            /* pollIntervalNanos= */ 30 * MILLISECOND_NANOS,
            /* statusIntervalNanos= */ 50 * MILLISECOND_NANOS,
            /* minSuspicionNanos= */ 30 * MILLISECOND_NANOS,
            /* minTimeoutNanos= */ 120 * MILLISECOND_NANOS,
            /* loadingTimeoutNanos= */ SECOND_NANOS,
            /* maxResponseNanos= */ 1500 * MILLISECOND_NANOS,
            /* halfLifeNanos= */ 5 * SECOND_NANOS,
            /* connectGraceNanos= */ 6 * SECOND_NANOS,
            /* peerReportAgeNanos= */ 800 * MILLISECOND_NANOS,
            /* maxLogBacklogNanos= */ 2 * SECOND_NANOS,
            /* memoryGraceNanos= */ 500 * MILLISECOND_NANOS,
            /* backoffNanos= */ SECOND_NANOS);
}
