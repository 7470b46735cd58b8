package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.MILLISECOND_NANOS;
import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.Submission;

/**
 * Slows the transfers that give a heavy shard its third replica, because their traffic delays every tick. It applies only
 * while the run commits, so a repair for which the run waits is not throttled. See journal/repair-throttle.md.
 */
final class RepairThrottle {
    /** A follower that catches up receives this many log records per committed tick, so it always converges. */
    static final int RECORDS_PER_TICK = 8;

    /** The least transfer time of a file, and so the most by which throttling it prolongs a repair. */
    private static final long MIN_TRANSFER_NANOS = 10 * SECOND_NANOS;

    private static final long MAX_COMMIT_GAP_NANOS = 500 * MILLISECOND_NANOS;

    private RepairThrottle() {}

    static boolean isActive(RunContext context, int shard) {
        return context.spec.isHeavy(shard)
                && context.committedTick >= 0
                && context.scope.getNanos() - context.lastCommitNanos < MAX_COMMIT_GAP_NANOS
                && context.placement.getShard(shard).members().size() >= Submission.FULL_REPLICA_COUNT;
    }

    /** Returns the delay that precedes a chunk of {@code chunkBytes} in a file of {@code fileBytes}. */
    static long computeDelayNanos(RunContext context, int shard, int chunkBytes, long fileBytes) {
        return isActive(context, shard)
                ? Math.min(MIN_TRANSFER_NANOS * chunkBytes / fileBytes, MAX_COMMIT_GAP_NANOS)
                : 0;
    }
}
