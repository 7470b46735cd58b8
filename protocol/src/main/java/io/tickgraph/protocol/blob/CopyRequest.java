package io.tickgraph.protocol.blob;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tickgraph.storage.BlobRef;

/** A replication job's request that one worker confirm a copy of one blob. */
final class CopyRequest {
    private static final long RESEND_NANOS = MILLISECONDS.toNanos(300);
    private static final long RESPONSE_TIMEOUT_NANOS = SECONDS.toNanos(1);
    private static final long PROGRESS_TIMEOUT_NANOS = SECONDS.toNanos(15);

    private final BlobIndex index;
    private final Holder worker;
    private final BlobRef blob;
    private final boolean isTransfer;
    private final long startNanos;
    private long sentNanos;
    private long responseNanos;
    private long progressNanos;
    private long progressBytes = -1;
    private BlobMessage.RetainState state = BlobMessage.RetainState.PENDING;

    CopyRequest(BlobIndex index, Holder worker, BlobRef blob, long nowNanos) {
        this.index = index;
        this.worker = worker;
        this.blob = blob;
        isTransfer = !index.hasCopy(worker, blob);
        startNanos = nowNanos;
        sentNanos = nowNanos - RESEND_NANOS;
        responseNanos = nowNanos;
        progressNanos = nowNanos;
    }

    Holder getWorker() {
        return worker;
    }

    /** Returns whether the worker had no copy when the request was made. */
    boolean isTransfer() {
        return isTransfer;
    }

    /** The inventory must list the copy too, so that the job's caller finds the worker among the holders. */
    boolean isConfirmed() {
        return state == BlobMessage.RetainState.DURABLE && index.hasCopy(worker, blob);
    }

    /** Returns whether the worker has confirmed, or answers without reporting a disk failure. */
    boolean isResponsive(long nowNanos) {
        return isConfirmed()
                || (state != BlobMessage.RetainState.DISK_FAILED && nowNanos - responseNanos < RESPONSE_TIMEOUT_NANOS);
    }

    /** Returns whether the worker has confirmed, or is expected to within {@code maxDurationNanos} of the request. */
    boolean isHealthy(long nowNanos, long maxDurationNanos) {
        return isConfirmed()
                || (isResponsive(nowNanos)
                        && getIdleNanos(nowNanos) < PROGRESS_TIMEOUT_NANOS
                        && nowNanos - startNanos < maxDurationNanos);
    }

    long getIdleNanos(long nowNanos) {
        return nowNanos - progressNanos;
    }

    /** Returns the time from the request to its latest progress. */
    long getDurationNanos() {
        return progressNanos - startNanos;
    }

    /** Returns whether a {@link BlobMessage.Retain} is due, and if so records it as sent. */
    boolean pollSend(long nowNanos) {
        boolean isDue = !isConfirmed() && nowNanos - sentNanos >= RESEND_NANOS;
        if (isDue) {
            sentNanos = nowNanos;
        }
        return isDue;
    }

    /** Records {@code status} and returns whether it shows progress. */
    boolean recordStatus(BlobMessage.RetainStatus status, long nowNanos) {
        responseNanos = nowNanos;
        boolean hasProgressed = switch (status.state()) {
            case DURABLE -> state != BlobMessage.RetainState.DURABLE;
            case PENDING -> !isConfirmed() && progressBytes >= 0 && status.progressBytes() > progressBytes;
            case DISK_FAILED -> false;
        };
        if (state != BlobMessage.RetainState.DURABLE) {
            state = status.state();
        }
        progressBytes = Math.max(progressBytes, status.progressBytes());
        if (hasProgressed) {
            progressNanos = nowNanos;
        }
        return hasProgressed;
    }
}
