package io.tickgraph.server.raft;

import java.time.Duration;
import java.util.function.LongSupplier;

/** A timeout for another thread of this process. A pause between two polls stops both, and hardly counts. Thread-safe. */
final class ObservedTimeout {
    private static final long MAX_POLL_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final Duration timeout;
    private final LongSupplier nanoClock;
    private long elapsedNanos;
    private long lastPollNanos;

    ObservedTimeout(Duration timeout, LongSupplier nanoClock) {
        this.timeout = timeout;
        this.nanoClock = nanoClock;
        lastPollNanos = nanoClock.getAsLong();
    }

    Duration getTimeout() {
        return timeout;
    }

    synchronized void restartTimer() {
        elapsedNanos = 0;
        skipInterval();
    }

    /** Does not count the time since the last call. */
    synchronized void skipInterval() {
        lastPollNanos = nanoClock.getAsLong();
    }

    synchronized boolean pollExpiry() {
        long nowNanos = nanoClock.getAsLong();
        elapsedNanos += Math.min(nowNanos - lastPollNanos, MAX_POLL_INTERVAL_NANOS);
        lastPollNanos = nowNanos;
        return elapsedNanos >= timeout.toNanos();
    }
}
