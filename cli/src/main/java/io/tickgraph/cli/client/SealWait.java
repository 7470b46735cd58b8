package io.tickgraph.cli.client;

import java.io.IOException;
import java.time.Duration;
import org.apache.commons.io.function.IOSupplier;

/** Waits for a run's next seal. A run that commits will seal, but at intervals that grow with its number of parts. */
final class SealWait {
    private static final Duration MAX_POLL_INTERVAL = Duration.ofMillis(500);

    private SealWait() {}

    /** Returns the last sealed tick once it reaches {@code tick}, or after {@code timeout} without a commit. */
    static int waitForOutputTick(
            int tick, IOSupplier<Integer> outputTicks, IOSupplier<Integer> committedTicks, Duration timeout)
            throws IOException {
        var backoff = new Backoff(MAX_POLL_INTERVAL);
        int lastCommittedTick = Integer.MIN_VALUE;
        long progressNanos = 0;
        int outputTick;
        while ((outputTick = outputTicks.get()) < tick) {
            int committedTick = committedTicks.get();
            if (committedTick > lastCommittedTick) {
                lastCommittedTick = committedTick;
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos >= timeout.toNanos()) {
                break;
            }
            backoff.sleepBeforeRetry();
        }
        return outputTick;
    }
}
