package io.tickgraph.protocol.run;

/** A period for which a worker is left out, which doubles each time the cause recurs soon after its end. */
final class Penalty {
    private final long minDurationNanos;
    private final long maxDurationNanos;
    private long startNanos;
    private long durationNanos;

    Penalty(long minDurationNanos, long maxDurationNanos, long nowNanos) {
        this.minDurationNanos = minDurationNanos;
        this.maxDurationNanos = maxDurationNanos;
        startNanos = nowNanos;
    }

    boolean isActive(long nowNanos) {
        return nowNanos - startNanos < durationNanos;
    }

    void start(long nowNanos) {
        if (!isActive(nowNanos)) {
            boolean isRecurrence = nowNanos - startNanos < durationNanos + 4 * minDurationNanos;
            durationNanos = Math.clamp(isRecurrence ? 2 * durationNanos : 0, minDurationNanos, maxDurationNanos);
            startNanos = nowNanos;
        }
    }

    /** Shortens the period to its minimum, because the run cannot do without the worker. */
    void shorten() {
        durationNanos = Math.min(durationNanos, minDurationNanos);
    }
}
