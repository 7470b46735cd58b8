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

    /** The bytes of one executor. */
    public final class Reservation {
        private final long runId;
        private long sizeBytes;

        private Reservation(long runId) {
            this.runId = runId;
        }

        /** Throws a local {@link ExecutorLostException} if the bytes do not fit, so that the shard moves or its run pauses. */
        public void addBytes(long addedBytes, String purpose) {
            synchronized (PinnedHeap.this) {
                long runBytes = bytesByRun.getOrDefault(runId, 0L) + addedBytes;
                int runCount = bytesByRun.size() + (bytesByRun.containsKey(runId) ? 0 : 1);
                if (addedBytes > 0 && totalBytes + addedBytes > limitBytes && runBytes > limitBytes / runCount / 2) {
                    throw new ExecutorLostException(
                            "The heap has no room for " + purpose + ": executors may take " + (limitBytes >> 20)
                                    + " MiB on this worker. Add workers, or raise their heap.",
                            ExecutorLostException.Kind.LOCAL);
                }
                changeSize(addedBytes);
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

    public Reservation createReservation(long runId) {
        return new Reservation(runId);
    }
}
