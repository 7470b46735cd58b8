package io.tickgraph.server.raft;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A point in monotonic time. */
record Deadline(long nanos) {
    static Deadline after(Duration timeout) {
        return new Deadline(System.nanoTime() + timeout.toNanos());
    }

    boolean isExpired() {
        return nanos - System.nanoTime() <= 0;
    }

    /** Waits on {@code monitor}, which the caller holds. Returns false if this deadline expires first. */
    boolean waitUntil(Object monitor, BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            if (isExpired()) {
                return false;
            }
            TimeUnit.NANOSECONDS.timedWait(monitor, nanos - System.nanoTime());
        }
        return true;
    }
}
