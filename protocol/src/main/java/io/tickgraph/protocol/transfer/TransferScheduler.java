package io.tickgraph.protocol.transfer;

import static io.tickgraph.protocol.Durations.SECOND_NANOS;

import io.tickgraph.protocol.Environment;
import java.util.function.LongSupplier;

/**
 * Paces the bulk traffic of all runs of a worker within its share of the machine's checkpoint budget: checkpoints,
 * snapshots, graph files and the logs of lagging followers. Thread-safe, because tasks use it.
 */
public final class TransferScheduler {
    /** Leaves room for writes that are reserved in one second and happen in the next. */
    private static final double UTILIZATION = 0.9;

    /** A paused worker resumes with its former share, and a restarted coordinator counts too few workers. */
    private static final long SHARE_RETENTION_NANOS = 60 * SECOND_NANOS;

    /** Guarantees every transfer two chunks per second, budget permitting. */
    private static final long MAX_DEFERRAL_NANOS = SECOND_NANOS / 2;

    /** The small chunks of a throttled transfer cannot fill the budget, so a repair that needs more is not throttled. */
    private static final double MAX_REPAIR_FRACTION = 0.25;

    /** A refresh gets 1/16 of the budget up to the log limit, and all of it at twice that limit. */
    private static final int REFRESH_EXPONENT = 4;

    /** What each other transfer gets beside a blocking one, so that its peer does not time out. */
    private static final double YIELDING_FRACTION = 1.0 / 32;

    /** A blocking transfer is in progress for this long after its last chunk was due. */
    private static final long BLOCKING_RETENTION_NANOS = SECOND_NANOS / 4;

    private final long machineBytesPerSecond;
    private final LongSupplier nanoClock;
    private int sharingWorkerCount = 1;
    private long sharingConfirmedNanos;
    private long nextStartNanos;
    private long blockingEndNanos;
    private long writtenBytes;

    public TransferScheduler(long machineBytesPerSecond, LongSupplier nanoClock) {
        this.machineBytesPerSecond = machineBytesPerSecond;
        this.nanoClock = nanoClock;
        sharingConfirmedNanos = nanoClock.getAsLong();
        nextStartNanos = sharingConfirmedNanos;
        blockingEndNanos = sharingConfirmedNanos;
    }

    /** A higher {@code workerCount} applies at once, and a lower one after {@code SHARE_RETENTION_NANOS}. */
    public synchronized void setSharingWorkerCount(int workerCount) {
        long nowNanos = nanoClock.getAsLong();
        if (workerCount >= sharingWorkerCount || nowNanos - sharingConfirmedNanos > SHARE_RETENTION_NANOS) {
            sharingWorkerCount = Math.max(1, workerCount);
            sharingConfirmedNanos = nowNanos;
        }
    }

    public synchronized int getSharingWorkerCount() {
        return sharingWorkerCount;
    }

    public boolean isThrottled(TransferPriority priority) {
        return computeBudgetFraction(priority) < 1;
    }

    /** Runs {@code transfer} on the event loop once a chunk of {@code sizeBytes} is due and fits in the budget. */
    public void scheduleChunk(Environment environment, TransferPriority priority, long sizeBytes, Runnable transfer) {
        environment.schedule(
                deferChunk(priority, sizeBytes), () -> environment.schedule(reserveBytes(sizeBytes), transfer));
    }

    /** Like {@link #scheduleChunk}, for a task. It returns once the chunk may be transferred. */
    public void awaitChunk(Environment environment, TransferPriority priority, long sizeBytes) {
        long deferralNanos = deferChunk(priority, sizeBytes);
        if (deferralNanos > 0) {
            environment.pauseTask(deferralNanos);
        }
        environment.pauseTask(reserveBytes(sizeBytes));
    }

    /** Announces a chunk, and returns the nanoseconds after which it may call {@link #reserveBytes}. */
    synchronized long deferChunk(TransferPriority priority, long sizeBytes) {
        long nowNanos = nanoClock.getAsLong();
        long durationNanos = computeDurationNanos(sizeBytes);
        if (priority instanceof TransferPriority.Blocking) {
            blockingEndNanos = nowNanos + durationNanos + BLOCKING_RETENTION_NANOS;
            return 0;
        }
        double fraction =
                Math.min(computeBudgetFraction(priority), blockingEndNanos - nowNanos > 0 ? YIELDING_FRACTION : 1);
        return Math.min((long) ((double) durationNanos * (1 / fraction - 1)), MAX_DEFERRAL_NANOS);
    }

    /** Returns the nanoseconds for which the caller must wait before an urgent transfer of {@code sizeBytes}. */
    public synchronized long reserveBytes(long sizeBytes) {
        long nowNanos = nanoClock.getAsLong();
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

    /** Returns how long {@code sizeBytes} take with this worker's whole share. */
    public synchronized long computeDurationNanos(long sizeBytes) {
        return (long) (sizeBytes * sharingWorkerCount / (UTILIZATION * machineBytesPerSecond) * SECOND_NANOS);
    }

    private double computeBudgetFraction(TransferPriority priority) {
        return switch (priority) {
            case TransferPriority.Blocking _, TransferPriority.Urgent _ -> 1;
            case TransferPriority.Repair(long sizeBytes, long durationNanos) -> {
                double fraction = (computeDurationNanos(sizeBytes) + 1.0) / (durationNanos + 1.0);
                yield fraction < MAX_REPAIR_FRACTION ? fraction : 1;
            }
            case TransferPriority.Refresh(double logFraction) ->
                StrictMath.pow(Math.clamp(logFraction, 1, 2) / 2, REFRESH_EXPONENT);
        };
    }
}
