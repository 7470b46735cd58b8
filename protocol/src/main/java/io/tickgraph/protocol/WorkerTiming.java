package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

/**
 * The intervals and timeouts of a worker.
 *
 * @param verificationIntervalNanos between two verifications of the primaries' states
 */
public record WorkerTiming(long verificationIntervalNanos) {
    static final WorkerTiming DEFAULTS = new WorkerTiming(100 * MILLISECOND_NANOS);
}
