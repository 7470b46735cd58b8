package io.tickgraph.protocol.worker.execution;

import io.tickgraph.protocol.WorkerTiming;

/**
 * Decides whether the second executor of a shard can wait for idle CPU time, or lags by so much that it must precede the
 * primaries' ticks. See journal/standby-priority.md.
 */
final class ReplayPriority {
    /** A background task runs at a twelfth of its speed on a busy CPU, and cannot be promoted once it has started. This bounds its tick, in slices. */
    private static final int MAX_TICK_SLICE_COUNT = 5;

    /** The time in which the executor must reach the end of the log, in the intervals at which records arrive. */
    private static final int MAX_LAG_INTERVAL_COUNT = 2;

    private final long maxTickNanos;
    private final long maxLagNanos;

    /** The last tick of the log at {@link #targetSinceNanos}. */
    private int targetTick = -1;

    private long targetSinceNanos;

    ReplayPriority(WorkerTiming timing) {
        maxTickNanos = MAX_TICK_SLICE_COUNT * timing.replaySliceNanos();
        maxLagNanos = MAX_LAG_INTERVAL_COUNT * timing.verificationIntervalNanos();
    }

    /**
     * Called before and during each task that replays the records after {@code executorTick}.
     *
     * @param tickNanos the duration of the executor's last tick
     */
    boolean canWaitForIdleTime(int executorTick, int lastLogTick, long tickNanos, long nowNanos) {
        if (executorTick >= targetTick) {
            targetTick = lastLogTick;
            targetSinceNanos = nowNanos;
        }
        return tickNanos <= maxTickNanos && nowNanos - targetSinceNanos <= maxLagNanos;
    }
}
