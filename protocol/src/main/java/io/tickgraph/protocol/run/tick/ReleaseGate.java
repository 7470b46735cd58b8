package io.tickgraph.protocol.run.tick;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.state.Submission;
import java.util.stream.LongStream;

/**
 * Delays releases while the window is full, and spaces them so that logs cannot fill the disks before the paced
 * checkpoints truncate them. It follows the median worker; if only a few disks fill up, their replicas move away instead.
 */
public final class ReleaseGate {
    /** Logs may grow at the rate that would use up their headroom in this time. */
    private static final double HEADROOM_NANOS = 30.0 * SECOND_NANOS;

    private static final int LOG_BOUND_TICK_COUNT = 8;

    private final TickWindow window;
    private int workerCount = 1;
    private double nanosPerLogByte;
    private long lastReleaseNanos;
    private long releasedTick = -1;
    private long logBoundUntilTick = -1;

    public ReleaseGate(TickWindow window, long nowNanos) {
        this.window = window;
        lastReleaseNanos = nowNanos;
    }

    /** Takes the log headroom of each healthy worker with replicas. */
    public void setHeadrooms(LongStream headroomBytes) {
        long[] sorted = headroomBytes.sorted().toArray();
        if (sorted.length > 0) {
            workerCount = sorted.length;
            double copiesPerWorker = Math.min(1, (double) Submission.FULL_REPLICA_COUNT / workerCount);
            nanosPerLogByte = HEADROOM_NANOS * copiesPerWorker / Math.max(1, sorted[(workerCount - 1) / 2]);
        }
    }

    /** Returns whether the next tick may be released now, and if so counts it and its setup rounds as released. */
    public boolean tryRelease(long nowNanos) {
        if (releasedTick > window.getCompleted().tick()) {
            return true;
        }
        if (isWindowFull() || nowNanos - lastReleaseNanos < (long) (nanosPerLogByte * window.getLastTickLogBytes())) {
            logBoundUntilTick = (long) window.getCompleted().tick() + LOG_BOUND_TICK_COUNT;
            return false;
        }
        releasedTick = window.getCompleted().tick() + 1L;
        lastReleaseNanos = nowNanos;
        return true;
    }

    public boolean isWindowFull() {
        return window.getFillFraction(workerCount) >= 1;
    }

    public boolean isWindowHalfFull() {
        return window.getFillFraction(workerCount) > 0.5;
    }

    /** Returns whether the log has limited the tick rate recently, so that faster executors would gain nothing. */
    public boolean isLogBound() {
        return window.getCompleted().tick() < logBoundUntilTick;
    }
}
