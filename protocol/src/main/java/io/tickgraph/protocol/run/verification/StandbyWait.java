package io.tickgraph.protocol.run.verification;

import io.tickgraph.protocol.run.tick.CommitRule;

/**
 * Bounds the time for which one shard's standby or local replay holds up commits. After the timeout, commits pass the standby while it
 * loads or makes no progress. While it replays they advance at half of its rate, so that it catches up.
 */
final class StandbyWait {
    static final int NO_LIMIT = Integer.MAX_VALUE;

    /** The time since the standby was last ahead of the committed position. */
    private long waitedNanos;

    private long nanosSinceProgress;
    private int lastStandbyTick = CommitRule.NO_TICK;

    /** The limit of commits after the timeout, in half ticks. */
    private long limitHalfTicks;

    /** Returns whether the standby was behind the next commit at the last call. */
    boolean isWaiting() {
        return waitedNanos > 0;
    }

    /**
     * Returns the last position of the shard that may be committed, given that a commit needs one after {@code committedTick}.
     *
     * @param standbyTick {@link CommitRule#NO_TICK} while the standby has no executor
     * @param elapsedNanos the time since the previous call
     */
    int findLimitTick(int committedTick, int standbyTick, long elapsedNanos, long timeoutNanos) {
        boolean hasProgress = lastStandbyTick != CommitRule.NO_TICK && standbyTick > lastStandbyTick;
        boolean isPacing = waitedNanos > timeoutNanos && nanosSinceProgress <= timeoutNanos;
        limitHalfTicks = Math.max(isPacing ? limitHalfTicks : Long.MIN_VALUE, 2L * committedTick)
                + (hasProgress ? standbyTick - lastStandbyTick : 0);
        waitedNanos = standbyTick > committedTick ? 0 : waitedNanos + elapsedNanos;
        nanosSinceProgress = hasProgress || standbyTick > committedTick ? 0 : nanosSinceProgress + elapsedNanos;
        lastStandbyTick = standbyTick;
        if (waitedNanos <= timeoutNanos) {
            return Math.max(committedTick, standbyTick);
        }
        return nanosSinceProgress > timeoutNanos ? NO_LIMIT : Math.clamp(limitHalfTicks / 2, committedTick, NO_LIMIT);
    }
}
