package io.tickgraph.protocol.run;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.Submission;
import java.util.Objects;

/**
 * Spaces releases so that logs cannot fill the disks before the paced checkpoints truncate them. It follows the median
 * worker; if only a few disks fill up, their replicas move away instead.
 */
final class LogThrottle {
    /** Logs may grow at the rate that would use up their headroom in this time. */
    private static final double HEADROOM_NANOS = 30.0 * SECOND_NANOS;

    private final Planning planning;
    private double nanosPerLogByte;
    private long lastReleaseNanos;

    LogThrottle(Planning planning) {
        this.planning = planning;
        lastReleaseNanos = planning.ledger().getNanos();
    }

    void updateRate() {
        long[] headrooms = planning.links().getAll().stream()
                .filter(link -> link.isHealthy() && !link.members.isEmpty())
                .mapToLong(link -> Objects.requireNonNull(link.status).logHeadroomBytes())
                .sorted()
                .toArray();
        if (headrooms.length > 0) {
            double copiesPerWorker = Math.min(1, (double) Submission.FULL_REPLICA_COUNT / headrooms.length);
            nanosPerLogByte = HEADROOM_NANOS * copiesPerWorker / Math.max(1, headrooms[(headrooms.length - 1) / 2]);
        }
    }

    /** Returns whether the next tick may be released now, and if so counts it as released. */
    boolean tryRelease() {
        long nowNanos = planning.ledger().getNanos();
        if (nowNanos - lastReleaseNanos
                < (long) (nanosPerLogByte * planning.window().getLastTickLogBytes())) {
            return false;
        }
        lastReleaseNanos = nowNanos;
        return true;
    }
}
