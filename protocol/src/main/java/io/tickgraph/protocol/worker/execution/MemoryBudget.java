package io.tickgraph.protocol.worker.execution;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Divides a worker's native memory among the executors and the warm graph copies of its runs. */
public final class MemoryBudget {
    private final long limitBytes;
    private final LongSupplier machineShareBytes;
    private final Map<Long, Long> executorBytesByRun = new HashMap<>();
    private final Map<Long, Long> warmBytesByRun = new HashMap<>();

    public MemoryBudget(long limitBytes, LongSupplier machineShareBytes) {
        this.limitBytes = limitBytes;
        this.machineShareBytes = machineShareBytes;
    }

    public long getExecutorBytes(long runId) {
        return executorBytesByRun.getOrDefault(runId, 0L);
    }

    public void releaseRun(long runId) {
        executorBytesByRun.remove(runId);
        warmBytesByRun.remove(runId);
    }

    long getFreeExecutorBytes() {
        return limitBytes - sumBytes(executorBytesByRun);
    }

    /** Warm copies get a quarter of this worker's share of memory, and less once executors use over a quarter. */
    long getFreeWarmBytes() {
        long shareBytes = Math.min(limitBytes, machineShareBytes.getAsLong());
        return Math.min(shareBytes / 4, shareBytes / 2 - sumBytes(executorBytesByRun)) - sumBytes(warmBytesByRun);
    }

    void addExecutorBytes(long runId, long deltaBytes) {
        executorBytesByRun.merge(runId, deltaBytes, Long::sum);
    }

    void addWarmBytes(long runId, long deltaBytes) {
        warmBytesByRun.merge(runId, deltaBytes, Long::sum);
    }

    private static long sumBytes(Map<Long, Long> bytesByRun) {
        return bytesByRun.values().stream().mapToLong(Long::longValue).sum();
    }
}
