package io.tickgraph.protocol;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

/** Paces the checkpoints and snapshots that a worker writes, for all of its runs. Thread-safe, because tasks use it. */
public final class CheckpointBudget {
    /** Leaves room for writes that are reserved in one second and happen in the next. */
    private static final double UTILIZATION = 0.9;

    /** A paused worker resumes with its former share, and a restarted coordinator counts too few workers. */
    private static final long SHARE_RETENTION_NANOS = 60 * SECOND_NANOS;

    private final long machineBytesPerSecond;
    private int sharingWorkerCount = 1;
    private long sharingConfirmedNanos;
    private long nextStartNanos;
    private long writtenBytes;

    public CheckpointBudget(long machineBytesPerSecond, long nowNanos) {
        this.machineBytesPerSecond = machineBytesPerSecond;
        sharingConfirmedNanos = nowNanos;
        nextStartNanos = nowNanos;
    }

    /** A higher {@code workerCount} applies at once, and a lower one after {@code SHARE_RETENTION_NANOS}. */
    public synchronized void setSharingWorkerCount(int workerCount, long nowNanos) {
        if (workerCount >= sharingWorkerCount || nowNanos - sharingConfirmedNanos > SHARE_RETENTION_NANOS) {
            sharingWorkerCount = Math.max(1, workerCount);
            sharingConfirmedNanos = nowNanos;
        }
    }

    public synchronized int getSharingWorkerCount() {
        return sharingWorkerCount;
    }

    /** Returns how long writing {@code sizeBytes} takes with this worker's whole share. */
    public synchronized long computeDurationNanos(long sizeBytes) {
        return (long) (sizeBytes * sharingWorkerCount / (UTILIZATION * machineBytesPerSecond) * SECOND_NANOS);
    }

    /** Returns the nanoseconds for which the caller must wait before it writes {@code sizeBytes}. */
    public synchronized long reserveBytes(long sizeBytes, long nowNanos) {
        long delayNanos = Math.max(0, nextStartNanos - nowNanos);
        nextStartNanos = nowNanos + delayNanos + computeDurationNanos(sizeBytes);
        return delayNanos;
    }

    public synchronized void recordWrite(long sizeBytes) {
        writtenBytes += sizeBytes;
    }

    public synchronized long getWrittenBytes() {
        return writtenBytes;
    }
}
