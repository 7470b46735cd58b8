package io.tickgraph.protocol;

import java.util.List;

/**
 * The resources of a worker.
 *
 * @param machineMemoryBytes the memory for executors that all workers of the machine share
 * @param memoryLimitBytes the most of it that this worker may use
 * @param heapBytes the limit of the worker's heap, which holds the signals between shards
 * @param runs the runs of which this worker holds files or executors
 */
public record WorkerCapacity(
        int coreCount,
        long machineMemoryBytes,
        long memoryLimitBytes,
        long heapBytes,
        long freeDiskBytes,
        long checkpointBytesPerSecond,
        long checkpointBytesWritten,
        List<RunUsage> runs) {

    /** The memory that one run's executors have reserved, and the size of its checkpoints, logs and temporary files. */
    public record RunUsage(long runId, long memoryBytes, long diskBytes) {}

    public long getUsedMemoryBytes() {
        return runs.stream().mapToLong(RunUsage::memoryBytes).sum();
    }

    public long getMemoryBytesOfOtherRuns(long runId) {
        return runs.stream()
                .filter(run -> run.runId() != runId)
                .mapToLong(RunUsage::memoryBytes)
                .sum();
    }
}
