package io.tickgraph.protocol.worker.execution;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Divides a worker's native memory among the executors, the local replays, the warm graph copies and the open captures of its runs. */
public final class MemoryBudget {
    /** Lets ticks continue during a capture on a worker whose executors take all of its memory. */
    private static final long MIN_CAPTURE_BYTES = 64L << 20;

    private final long limitBytes;
    private final LongSupplier machineShareBytes;
    private final Map<Long, Long> executorBytesByRun = new HashMap<>();
    private final Map<Long, Long> replayBytesByRun = new HashMap<>();
    private final Map<Long, Long> warmBytesByRun = new HashMap<>();
    private final Map<Long, Long> captureCountsByRun = new HashMap<>();

    /** What an executor is for. The coordinators do not count a local replay, which yields its memory to any other. */
    public enum Use {
        MEMBER,
        LOCAL_REPLAY
    }

    public MemoryBudget(long limitBytes, LongSupplier machineShareBytes) {
        this.limitBytes = limitBytes;
        this.machineShareBytes = machineShareBytes;
    }

    public long getExecutorBytes(long runId) {
        return executorBytesByRun.getOrDefault(runId, 0L);
    }

    public void releaseRun(long runId) {
        executorBytesByRun.remove(runId);
        replayBytesByRun.remove(runId);
        warmBytesByRun.remove(runId);
        captureCountsByRun.remove(runId);
    }

    long getFreeBytes(Use use) {
        return switch (use) {
            case MEMBER -> limitBytes - sumBytes(executorBytesByRun);
            case LOCAL_REPLAY -> getShareBytes() - sumExecutorBytes();
        };
    }

    /** Warm copies get a quarter of this worker's share of memory, and less once executors use over a quarter. */
    long getFreeWarmBytes() {
        long shareBytes = getShareBytes();
        return Math.min(shareBytes / 4, shareBytes / 2 - sumExecutorBytes()) - sumBytes(warmBytesByRun);
    }

    /** Returns the memory that one open capture may use for old values. The captures of heavy shards share what is free. */
    long getCaptureLimitBytes() {
        long freeBytes = getFreeBytes(Use.LOCAL_REPLAY) - sumBytes(warmBytesByRun);
        long captureCount =
                captureCountsByRun.values().stream().mapToLong(Long::longValue).sum();
        return Math.max(MIN_CAPTURE_BYTES, freeBytes / Math.max(1, captureCount));
    }

    void addHeavyCaptures(long runId, long deltaCount) {
        captureCountsByRun.merge(runId, deltaCount, Long::sum);
    }

    void addExecutorBytes(Use use, long runId, long deltaBytes) {
        (use == Use.MEMBER ? executorBytesByRun : replayBytesByRun).merge(runId, deltaBytes, Long::sum);
    }

    void addWarmBytes(long runId, long deltaBytes) {
        warmBytesByRun.merge(runId, deltaBytes, Long::sum);
    }

    private long getShareBytes() {
        return Math.min(limitBytes, machineShareBytes.getAsLong());
    }

    private long sumExecutorBytes() {
        return sumBytes(executorBytesByRun) + sumBytes(replayBytesByRun);
    }

    private static long sumBytes(Map<Long, Long> bytesByRun) {
        return bytesByRun.values().stream().mapToLong(Long::longValue).sum();
    }
}
