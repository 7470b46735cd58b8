package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

/**
 * The intervals and timeouts of a run's coordinator.
 *
 * @param stepIntervalNanos between two checks for a due commit, job or retransmission
 */
public record RunTiming(long stepIntervalNanos) {
    static final RunTiming DEFAULTS = new RunTiming(10 * MILLISECOND_NANOS);
}
