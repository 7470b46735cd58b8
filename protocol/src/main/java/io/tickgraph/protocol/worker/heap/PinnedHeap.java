package io.tickgraph.protocol.worker.heap;

import io.tickgraph.engine.ExecutorLostException;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits what executors keep on a worker's heap and cannot spill: their own objects. The
 * runs share half of the heap. Beyond that, only a run with at most half an equal part gets more. Thread-safe.
 */
public final class PinnedHeap {
    private static final long MIN_LIMIT_BYTES = 16 << 20;

    private final long limitBytes;
    private final Map<Long, Long> bytesByRun = new HashMap<>();
    private long totalBytes;

    /** The size of one executor, and {@code runBytes} for all primaries of its run on this worker. */
    public record Request(long sizeBytes, long runBytes) {}

    /** The bytes of one executor. */
    public final class Reservation {
        private final long runId;
        private long sizeBytes;

        private Reservation(long runId) {
            this.runId = runId;
        }

        /**
         * Throws a local {@link ExecutorLostException} if the run alone exceeds the limit. If other runs have the bytes, throws
         * {@link OutOfMemoryError}: the scheduler resolves a stall for memory by suspending one of the runs that wait for each other.
         */
        public void addBytes(Request request) {
            synchronized (PinnedHeap.this) {
                if (computeNeededBytes(runId, request) > limitBytes) {
                    throw new ExecutorLostException(
                            "The heap has no room for the fields of the run's shards: executors may take "
                                    + (limitBytes >> 20) + " MiB on this worker. Add workers, or raise their heap.",
                            ExecutorLostException.Kind.LOCAL);
                } else if (isTakenByOtherRuns(runId, request)) {
                    throw new OutOfMemoryError("The executors of other runs leave no heap for another shard");
                }
                changeSize(request.sizeBytes());
            }
        }

        public void releaseBytes() {
            synchronized (PinnedHeap.this) {
                changeSize(-sizeBytes);
            }
        }

        private void changeSize(long deltaBytes) {
            sizeBytes = Math.addExact(sizeBytes, deltaBytes);
            totalBytes += deltaBytes;
            bytesByRun.merge(runId, deltaBytes, Long::sum);
            bytesByRun.remove(runId, 0L);
        }
    }

    public PinnedHeap(long heapBytes) {
        limitBytes = Math.max(MIN_LIMIT_BYTES, heapBytes / 2);
    }

    /** Returns whether all of the run's executors do not fit, but would without the other runs. A part of them is useless. */
    synchronized boolean isTakenByOtherRuns(long runId, Request request) {
        int runCount = bytesByRun.size() + (bytesByRun.containsKey(runId) ? 0 : 1);
        long neededBytes = computeNeededBytes(runId, request);
        return request.sizeBytes() > 0
                && totalBytes - bytesByRun.getOrDefault(runId, 0L) + neededBytes > limitBytes
                && neededBytes > limitBytes / runCount / 2
                && neededBytes <= limitBytes;
    }

    /** Returns whether executors of {@code runBytes} in total fit beside those of the other runs. */
    synchronized boolean hasSpareBytes(long runId, long runBytes) {
        return totalBytes - bytesByRun.getOrDefault(runId, 0L) + runBytes <= limitBytes;
    }

    private long computeNeededBytes(long runId, Request request) {
        return Math.max(request.runBytes(), bytesByRun.getOrDefault(runId, 0L) + request.sizeBytes());
    }

    public Reservation createReservation(long runId) {
        return new Reservation(runId);
    }
}
