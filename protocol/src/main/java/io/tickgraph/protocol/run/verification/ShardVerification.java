package io.tickgraph.protocol.run.verification;

import io.tickgraph.protocol.run.tick.CommitRule;

/** The progress of one shard's second execution in one epoch. */
final class ShardVerification {
    /** Every tick of the shard up to this one has been executed twice. It may be uncommitted. */
    int verifiedTick = -1;

    /** Whether the shard has an executor on a second machine, whose worker is available or is expected back. */
    boolean hasStandby;

    /** Whether the standby has made no progress for so long that the primary's worker replays the shard too. */
    boolean isStandbyStalled;

    /** The last position that executors on two machines have reached, or {@link CommitRule#NO_TICK}. */
    int standbyTick = CommitRule.NO_TICK;

    /** The same for the two programs of one worker. */
    int localTick = CommitRule.NO_TICK;

    StandbyWait wait;

    private long nanosWithoutProgress;

    ShardVerification(boolean isHeavy) {
        wait = new StandbyWait(isHeavy);
    }

    boolean needsLocalReplay() {
        return !hasStandby || isStandbyStalled;
    }

    /** Returns the position of the second execution that a commit waits for. */
    int getSecondTick() {
        return needsLocalReplay() ? Math.max(standbyTick, localTick) : standbyTick;
    }

    /** A standby that is still loading has no position, and counts from the verified tick. */
    int countLagTicks(int primaryTick) {
        int tick = standbyTick == CommitRule.NO_TICK ? verifiedTick : standbyTick;
        return hasStandby ? Math.max(0, primaryTick - tick) : 0;
    }

    /** {@code targetTick} is the shard's last position that has passed the barrier. */
    void recordStandbyTick(int tick, int targetTick, long elapsedNanos, long timeoutNanos) {
        boolean isProgressing = !hasStandby || tick > standbyTick || tick >= targetTick;
        nanosWithoutProgress = isProgressing ? 0 : nanosWithoutProgress + elapsedNanos;
        isStandbyStalled = nanosWithoutProgress > timeoutNanos;
        standbyTick = tick;
    }
}
