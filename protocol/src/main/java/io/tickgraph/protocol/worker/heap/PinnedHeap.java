package io.tickgraph.protocol.worker.heap;

import io.tickgraph.protocol.message.ExecutorLimits;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;

/**
 * Limits what executors keep on a worker's heap and cannot spill: their own objects. The runs share half of the heap. Beyond
 * that, a run gets up to half an equal part from a further quarter, and more for arrays while the other runs are small.
 *
 * <p>A run counts with at least its claim: the bytes that it was granted and that its placement still needs. No other run can
 * thus take the bytes of an executor that is yet to be loaded, or that was discarded and must be loaded again. Thread-safe.
 */
public final class PinnedHeap {
    private static final long MIN_LIMIT_BYTES = 16 << 20;

    private final long limitBytes;
    private final Map<Long, Long> bytesByRun = new HashMap<>();
    private final Map<Long, Long> claimedBytesByRun = new HashMap<>();

    /** The executors of local replays. They count against no other executor, since they yield at their run's next poll. */
    private final Map<Long, Long> replayBytesByRun = new HashMap<>();

    /** The heap of one executor. {@code arrayBytes} of it are arrays with an element per shard under dense traffic, and the rest is for fields. */
    public record ExecutorSize(long totalBytes, long arrayBytes) {}

    /**
     * The request for one executor.
     *
     * @param executorCount the executors of the run on this worker that must fit together, since a part of them is useless
     * @param isOptional whether the run can commit without the executor
     */
    public record Request(ExecutorSize size, long executorCount, boolean isOptional) {}

    /** The bytes of one executor. */
    public final class Reservation {
        private final long runId;
        private long sizeBytes;

        private Reservation(long runId) {
            this.runId = runId;
        }

        /** Throws {@link OutOfMemoryError} unless {@link #canGrant} holds. */
        public void addBytes(Request request) {
            synchronized (PinnedHeap.this) {
                if (!canGrant(runId, request)) {
                    throw new OutOfMemoryError("The heap has no room for another executor: " + request);
                }
                changeSize(request.size().totalBytes());
            }
        }

        public void releaseBytes() {
            synchronized (PinnedHeap.this) {
                changeSize(-sizeBytes);
            }
        }

        private void changeSize(long deltaBytes) {
            sizeBytes = Math.addExact(sizeBytes, deltaBytes);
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

    /** Returns how many executors of {@code size} the run may have, including those that it has. */
    public synchronized ExecutorLimits computeLimits(long runId, ExecutorSize size) {
        if (size.totalBytes() == 0) {
            return ExecutorLimits.UNLIMITED;
        }
        LongSummaryStatistics otherRuns = summarizeOtherRuns(runId);
        long otherBytes = otherRuns.getSum();
        long guaranteedBytes = Math.max(getRunBytes(runId), computeGuaranteedBytes(otherRuns));
        return new ExecutorLimits(
                countExecutorsBeside(0, size),
                Math.max(countExecutorsBeside(otherBytes, size), countUnits(guaranteedBytes, size.totalBytes())),
                countUnits(limitBytes - otherBytes, size.totalBytes()));
    }

    /**
     * Equal parts alone add up to a harmonic series, so a run also gets at most half of what remains of a reserve beyond the limit.
     * One run with sparse traffic may count with more than the limit, which does not reduce the reserve.
     */
    private long computeGuaranteedBytes(LongSummaryStatistics otherRuns) {
        long reserveBytes = limitBytes / 2;
        long excessBytes = Math.max(0, otherRuns.getSum() - Math.max(limitBytes, otherRuns.getMax()));
        return Math.min(limitBytes / (otherRuns.getCount() + 1), reserveBytes - excessBytes) / 2;
    }

    /** Returns whether {@code request} can be granted, and if so raises the run's claim to all executors that it names. */
    public synchronized boolean tryClaim(long runId, Request request) {
        boolean isGranted = canGrant(runId, request);
        if (isGranted) {
            setClaim(
                    runId,
                    Math.max(
                            getRunBytes(runId),
                            request.executorCount() * request.size().totalBytes()));
        }
        return isGranted;
    }

    /** Sets the run's claim to what it has claimed or reserved, but at most to {@code neededBytes}. */
    public synchronized void updateClaim(long runId, long neededBytes) {
        setClaim(runId, Math.min(getRunBytes(runId), neededBytes));
    }

    /**
     * Returns whether {@code replayBytes} of local replays fit beside {@code memberBytes} of the run's other executors and all
     * that other runs hold. The run holds them if so, and otherwise none.
     */
    public synchronized boolean tryHoldReplayBytes(long runId, long memberBytes, long replayBytes) {
        replayBytesByRun.remove(runId);
        long heldBytes = Math.max(memberBytes, getRunBytes(runId))
                + summarizeOtherRuns(runId).getSum()
                + replayBytesByRun.values().stream().mapToLong(Long::longValue).sum();
        if (replayBytes > 0 && heldBytes + replayBytes <= limitBytes) {
            replayBytesByRun.put(runId, replayBytes);
        }
        return replayBytes == 0 || replayBytesByRun.containsKey(runId);
    }

    private LongSummaryStatistics summarizeOtherRuns(long runId) {
        var otherRunIds = new HashSet<>(bytesByRun.keySet());
        otherRunIds.addAll(claimedBytesByRun.keySet());
        otherRunIds.remove(runId);
        return otherRunIds.stream().mapToLong(this::getRunBytes).summaryStatistics();
    }

    private void setClaim(long runId, long sizeBytes) {
        claimedBytesByRun.put(runId, sizeBytes);
        claimedBytesByRun.remove(runId, 0L);
    }

    private long getRunBytes(long runId) {
        return Math.max(bytesByRun.getOrDefault(runId, 0L), claimedBytesByRun.getOrDefault(runId, 0L));
    }

    private boolean canGrant(long runId, Request request) {
        ExecutorLimits limits = computeLimits(runId, request.size());
        long reservedCount =
                bytesByRun.getOrDefault(runId, 0L) / Math.max(1, request.size().totalBytes());
        return Math.max(request.executorCount(), reservedCount + 1)
                <= (request.isOptional() ? limits.optionalCount() : limits.requiredCount());
    }

    /**
     * Sparse traffic needs at most half of the arrays, so a run alone may take three quarters of the heap by that measure. This
     * shrinks so fast with {@code otherBytes} that two runs of equal size get no more than {@code limitBytes} together.
     */
    private int countExecutorsBeside(long otherBytes, ExecutorSize size) {
        long freeBytes = limitBytes - otherBytes;
        int sparseCount = Math.min(
                countUnits(limitBytes / 2 * 3 - 3 * otherBytes, size.totalBytes() - size.arrayBytes() / 2),
                countUnits(freeBytes, Math.max(1, size.totalBytes() - size.arrayBytes())));
        return Math.max(sparseCount, countUnits(freeBytes, size.totalBytes()));
    }

    private static int countUnits(long sizeBytes, long unitBytes) {
        return Math.clamp(sizeBytes / unitBytes, 0, Integer.MAX_VALUE);
    }
}
