package io.tickgraph.protocol;

import java.util.List;

/**
 * The resources of a worker.
 *
 * @param machineMemoryBytes the memory for executors that all workers of the machine share
 * @param memoryLimitBytes the most of it that this worker may use
 * @param heapBytes the limit of the worker's heap, which holds the signals between shards
 * @param processLimitBytes the limit for the sum of the runs' {@link RunUsage#processBytes}; 0 from the kernel's kill
 *     of the only run's process beside other runs of the machine until that run is pre-empted
 * @param runs the runs of which this worker holds files or executors, or had files when it measured {@code freeDiskBytes}
 * @param hasDiskFault whether its disk fails for another cause than lack of space
 * @param latenessNanos the recent mean delay of its timers
 */
public record WorkerCapacity(
        int coreCount,
        long machineMemoryBytes,
        long memoryLimitBytes,
        long heapBytes,
        long processLimitBytes,
        long freeDiskBytes,
        long checkpointBytesPerSecond,
        long checkpointBytesWritten,
        List<RunUsage> runs,
        boolean hasDiskFault,
        long latenessNanos) {
    public WorkerCapacity(
            int coreCount,
            long machineMemoryBytes,
            long memoryLimitBytes,
            long heapBytes,
            long processLimitBytes,
            long freeDiskBytes,
            long checkpointBytesPerSecond,
            long checkpointBytesWritten,
            List<RunUsage> runs) {
        this(
                coreCount,
                machineMemoryBytes,
                memoryLimitBytes,
                heapBytes,
                processLimitBytes,
                freeDiskBytes,
                checkpointBytesPerSecond,
                checkpointBytesWritten,
                runs,
                false,
                0);
    }

    /**
     * What one run has of the worker.
     *
     * @param memoryBytes the memory that its executors have reserved
     * @param diskBytes the size of its checkpoints, logs and temporary files
     * @param processBytes the most resident memory that a child process of its model jar has had
     */
    public record RunUsage(long runId, long memoryBytes, long diskBytes, long processBytes) {}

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
