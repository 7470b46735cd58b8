package io.tickgraph.cli.client;

import java.io.InterruptedIOException;
import java.time.Duration;

/** Sleeps between the attempts of one retry or polling loop: briefly at first, then up to a maximum. */
public final class Backoff {
    private static final long INITIAL_DELAY_MILLIS = 10;

    private final long maxDelayMillis;
    private long delayMillis = INITIAL_DELAY_MILLIS;

    public Backoff(Duration maxDelay) {
        maxDelayMillis = maxDelay.toMillis();
    }

    public void sleepBeforeRetry() throws InterruptedIOException {
        try {
            Thread.sleep(delayMillis);
        } catch (InterruptedException exception) {
            throw convertInterrupt(exception);
        }
        delayMillis = Math.min(maxDelayMillis, delayMillis * 3 / 2);
    }

    public static InterruptedIOException convertInterrupt(InterruptedException cause) {
        Thread.currentThread().interrupt();
        var exception = new InterruptedIOException("Interrupted while waiting for the cluster");
        exception.initCause(cause);
        return exception;
    }
}
