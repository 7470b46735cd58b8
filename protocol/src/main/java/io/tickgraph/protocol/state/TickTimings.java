package io.tickgraph.protocol.state;

/**
 * Sums over {@code tickCount} ticks. The first four phases are those of the worker that reported last in each tick, and
 * add up to the time from release to barrier.
 *
 * @param exchangeNanos from the arrival of the release until the last inbox was complete
 * @param computeNanos from then until the last shard finished
 * @param encodeNanos building and sending the frames
 * @param barrierNanos the remainder: transit of the release and the report
 * @param logNanos from the barrier until the tick was durable on its replicas; overlaps later ticks
 * @param commitNanos from then until the commit log confirmed it; overlaps later ticks
 * @param executorNanos the time in executors, summed over all shards
 */
public record TickTimings(
        long tickCount,
        long exchangeNanos,
        long computeNanos,
        long encodeNanos,
        long barrierNanos,
        long logNanos,
        long commitNanos,
        long executorNanos) {
    public static final TickTimings ZERO = new TickTimings(0, 0, 0, 0, 0, 0, 0, 0);

    /** Returns the sum of the times from release to barrier. */
    public long sumExecutionNanos() {
        return exchangeNanos + computeNanos + encodeNanos + barrierNanos;
    }

    public TickTimings addTimings(TickTimings other) {
        return new TickTimings(
                tickCount + other.tickCount,
                exchangeNanos + other.exchangeNanos,
                computeNanos + other.computeNanos,
                encodeNanos + other.encodeNanos,
                barrierNanos + other.barrierNanos,
                logNanos + other.logNanos,
                commitNanos + other.commitNanos,
                executorNanos + other.executorNanos);
    }
}
