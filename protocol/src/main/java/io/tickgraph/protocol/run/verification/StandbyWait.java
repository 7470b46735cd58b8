package io.tickgraph.protocol.run.verification;

import io.tickgraph.protocol.run.tick.CommitRule;

/**
 * Bounds the time for which one shard's standby or local replay holds up commits. After the timeout, commits pass the standby while it
 * loads or makes no progress. While it replays they advance at a fraction of its rate, so that it catches up.
 */
final class StandbyWait {
    static final int NO_LIMIT = Integer.MAX_VALUE;

    private static final int QUARTERS_PER_TICK = 4;

    /** The quarter ticks by which commits advance for each replayed tick. */
    private final int quartersPerReplayedTick;

    /** The time since the standby was last ahead of the committed position. */
    private long waitedNanos;

    private long nanosSinceProgress;
    private int lastStandbyTick = CommitRule.NO_TICK;

    /** The limit of commits after the timeout, in quarter ticks. */
    private long limitQuarterTicks;

    /** The standby of a heavy shard may have minutes to replay, so it slows the run only if it would hardly gain otherwise. */
    StandbyWait(boolean isHeavy) {
        quartersPerReplayedTick = isHeavy ? 3 : 2;
    }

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
        limitQuarterTicks =
                Math.max(isPacing ? limitQuarterTicks : Long.MIN_VALUE, (long) QUARTERS_PER_TICK * committedTick)
                        + (hasProgress ? (long) quartersPerReplayedTick * (standbyTick - lastStandbyTick) : 0);
        waitedNanos = standbyTick > committedTick ? 0 : waitedNanos + elapsedNanos;
        nanosSinceProgress = hasProgress || standbyTick > committedTick ? 0 : nanosSinceProgress + elapsedNanos;
        lastStandbyTick = standbyTick;
        if (waitedNanos <= timeoutNanos) {
            return Math.max(committedTick, standbyTick);
        }
        return nanosSinceProgress > timeoutNanos
                ? NO_LIMIT
                : Math.clamp(limitQuarterTicks / QUARTERS_PER_TICK, committedTick, NO_LIMIT);
    }
}
