package io.tickgraph.protocol.worker;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

/** Paces the checkpoint bytes that a worker writes, for all of its runs. Thread-safe, because tasks use it. */
final class CheckpointBudget {
    /** Leaves room for the one reservation that may straddle the end of any second. */
    private static final double UTILIZATION = 0.95;

    private final long machineBytesPerSecond;
    private int sharingWorkerCount = 1;
    private long nextStartNanos;
    private long writtenBytes;

    CheckpointBudget(long machineBytesPerSecond, long nowNanos) {
        this.machineBytesPerSecond = machineBytesPerSecond;
        nextStartNanos = nowNanos;
    }

    synchronized void setSharingWorkerCount(int workerCount) {
        sharingWorkerCount = Math.max(1, workerCount);
    }

    /** Returns the nanoseconds for which the caller must wait before it writes {@code sizeBytes}. */
    synchronized long reserve(long sizeBytes, long nowNanos) {
        long delayNanos = Math.max(0, nextStartNanos - nowNanos);
        double seconds = sizeBytes * sharingWorkerCount / (UTILIZATION * machineBytesPerSecond);
        nextStartNanos = nowNanos + delayNanos + (long) (seconds * SECOND_NANOS);

        return delayNanos;
    }

    synchronized void recordWrite(long sizeBytes) {
        writtenBytes += sizeBytes;
    }

    synchronized long getWrittenBytes() {
        return writtenBytes;
    }
}
