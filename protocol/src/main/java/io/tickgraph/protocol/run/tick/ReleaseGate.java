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

    /** Until its commit, a tick may occupy spill files as large as its log records. */
    private static final int DISK_BYTES_PER_LOG_BYTE = 2;

    private static final int LOG_BOUND_TICK_COUNT = 8;

    private final TickWindow window;
    private int workerCount = 1;
    private double nanosPerLogByte;
    private long freeDiskBytes = Long.MAX_VALUE;

    /** The last tick whose log records {@link #freeDiskBytes} accounts for. */
    private int accountedTick;

    private int executedTick = -1;
    private int lastTick = Integer.MAX_VALUE;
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
            nanosPerLogByte = HEADROOM_NANOS * getCopiesPerWorker() / Math.max(1, getMedian(sorted));
        }
    }

    /** Takes the free disk space of the same workers. */
    public void setFreeDiskSpace(LongStream freeBytes) {
        long[] sorted = freeBytes.sorted().toArray();
        freeDiskBytes = sorted.length > 0 ? getMedian(sorted) : Long.MAX_VALUE;
        accountedTick = window.getCommitted().tick();
    }

    /**
     * Takes the last tick that a primary has executed, which is ahead of the barrier at the start of an epoch. Ticks up to
     * it are not spaced, because that primary's checkpoint cannot truncate its log before their commit.
     */
    public void setExecutedTick(int tick) {
        executedTick = tick;
    }

    /** Delays the ticks after {@code tick}, until the next call. */
    public void setLastTick(int tick) {
        lastTick = tick;
    }

    /** Returns the size of which the workers' free disk space holds all copies. */
    public long getFreeDiskBytesPerCopy() {
        return (long) ((double) freeDiskBytes / getCopiesPerWorker());
    }

    /** Returns whether the next tick may be released now, and if so counts it and its setup rounds as released. */
    public boolean tryRelease(long nowNanos) {
        if (releasedTick > window.getCompleted().tick()) {
            return true;
        }
        if (window.getCompleted().tick() >= lastTick) {
            return false;
        }
        long spacingNanos = window.getCompleted().tick() < executedTick
                ? 0
                : (long) (nanosPerLogByte * window.getLastTickLogBytes());
        if (isWindowFull() || mayFillDisks() || nowNanos - lastReleaseNanos < spacingNanos) {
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

    /** A few large ticks can fill the disks before any headroom shows them. One tick at a time is always allowed. */
    private boolean mayFillDisks() {
        long tickCount = window.getCompleted().tick() + 1L - accountedTick;
        double tickBytes = getCopiesPerWorker() * (double) window.getLastTickLogBytes() * DISK_BYTES_PER_LOG_BYTE;
        return tickCount > 1 && (double) tickCount * tickBytes > (double) freeDiskBytes;
    }

    private double getCopiesPerWorker() {
        return Math.min(1, (double) Submission.FULL_REPLICA_COUNT / workerCount);
    }

    private static long getMedian(long[] sortedValues) {
        return sortedValues[(sortedValues.length - 1) / 2];
    }
}
