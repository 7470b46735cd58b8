package io.tickgraph.protocol.worker.heap;

import java.util.HashMap;
import java.util.Map;

/** Divides the part of a worker's heap that is for signals and output rows among its runs. */
public final class HeapBudget {
    /** A run may exceed its share by half, and the collector rounds a large array up to as much as twice its size. */
    private static final int HEAP_BYTES_PER_BUDGET_BYTE = 4;

    private static final long YOUNG_GENERATION_BYTES = 256L << 20;
    private static final long MIN_SHARD_LIMIT_BYTES = 1 << 20;

    private final long heapBytes;
    private final PinnedHeap pinnedHeap;
    private final Map<Long, Long> usedBytesByRun = new HashMap<>();
    private final Map<Long, Long> peakSpilledBytesByRun = new HashMap<>();
    private final Map<Long, Long> intervalPeakBytesByRun = new HashMap<>();
    private long usedBytes;

    public HeapBudget(long heapBytes) {
        this.heapBytes = heapBytes;
        pinnedHeap = new PinnedHeap(heapBytes);
    }

    PinnedHeap getPinnedHeap() {
        return pinnedHeap;
    }

    /** Returns the limit of one shard's inbox or outbox, which cannot be spilled in parts. */
    public static long computeMaxShardBytes(long heapBytes) {
        return Math.max(MIN_SHARD_LIMIT_BYTES, heapBytes / 8);
    }

    public void releaseRun(long runId) {
        pinnedHeap.updateClaim(runId, 0);
        pinnedHeap.tryHoldReplayBytes(runId, 0, 0);
        updateUsage(runId, 0);
        usedBytesByRun.remove(runId);
        peakSpilledBytesByRun.remove(runId);
        intervalPeakBytesByRun.remove(runId);
    }

    /** Returns the disk that a run's log must leave for the spill files of all runs; 0 if the run has not spilled recently. */
    public long getSpillReserveBytes(long runId) {
        return peakSpilledBytesByRun.getOrDefault(runId, 0L) == 0
                ? 0
                : peakSpilledBytesByRun.values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
    }

    void recordSpilledBytes(long runId, long sizeBytes) {
        peakSpilledBytesByRun.merge(runId, sizeBytes, Math::max);
        intervalPeakBytesByRun.merge(runId, sizeBytes, Math::max);
    }

    /** Forgets what the run spilled before the previous call. */
    void expireSpillPeak(long runId) {
        peakSpilledBytesByRun.put(runId, intervalPeakBytesByRun.getOrDefault(runId, 0L));
        intervalPeakBytesByRun.remove(runId);
    }

    long getHeapBytes() {
        return heapBytes;
    }

    /** Returns the run's share: what the other runs leave, and at least an equal part, or half of one while they exceed the budget. */
    long updateUsage(long runId, long runBytes) {
        Long previousBytes = usedBytesByRun.put(runId, runBytes);
        usedBytes += runBytes - (previousBytes == null ? 0 : previousBytes);
        long budgetBytes = (heapBytes - Math.min(heapBytes / 2, YOUNG_GENERATION_BYTES)) / HEAP_BYTES_PER_BUDGET_BYTE;
        long remainingBytes = budgetBytes - (usedBytes - runBytes);
        long equalBytes = budgetBytes / usedBytesByRun.size();
        return remainingBytes < 0 ? equalBytes / 2 : Math.max(equalBytes, remainingBytes);
    }
}
