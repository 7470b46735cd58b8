package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;

import io.tickgraph.protocol.Environment;
import java.util.function.BooleanSupplier;

/**
 * Measures how late the event loop's timers fire. A host that deschedules the machine delays releases, frames and reports
 * in the same way, so this ranks machines for a barrier even while they have no shard. See journal/primary-machines.md.
 */
final class LatenessProbe {
    /** Primes, so that the samples do not follow the period of another timer. */
    private static final long BUSY_INTERVAL_NANOS = 19 * MILLISECOND_NANOS;

    private static final long IDLE_INTERVAL_NANOS = 97 * MILLISECOND_NANOS;

    /** The wake-up latency of a machine without contention. */
    private static final long TOLERANCE_NANOS = MILLISECOND_NANOS / 10;

    /** A longer delay is a pause of the process, which does not predict the next one. */
    private static final long MAX_SAMPLE_NANOS = 30 * MILLISECOND_NANOS;

    /** The time constant of the mean: 15 s with runs, and 78 s without. */
    private static final int MAX_WEIGHT = 800;

    private final Environment environment;
    private final BooleanSupplier hasRuns;
    private double meanNanos;
    private int weight;

    LatenessProbe(Environment environment, BooleanSupplier hasRuns) {
        this.environment = environment;
        this.hasRuns = hasRuns;
    }

    long getLatenessNanos() {
        return (long) meanNanos;
    }

    void scheduleSample() {
        long intervalNanos = hasRuns.getAsBoolean() ? BUSY_INTERVAL_NANOS : IDLE_INTERVAL_NANOS;
        long dueNanos = environment.getNanos() + intervalNanos + TOLERANCE_NANOS;
        environment.schedule(intervalNanos, () -> {
            long sampleNanos = Math.clamp(environment.getNanos() - dueNanos, 0, MAX_SAMPLE_NANOS);
            weight = Math.min(weight + 1, MAX_WEIGHT);
            meanNanos += ((double) sampleNanos - meanNanos) / weight;
            scheduleSample();
        });
    }
}
