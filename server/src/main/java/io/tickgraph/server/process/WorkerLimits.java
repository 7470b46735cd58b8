package io.tickgraph.server.process;

/**
 * The resources of one worker process.
 *
 * @param memoryBytes the memory of this worker
 * @param machineMemoryBytes the memory of all workers with its machine label together
 * @param diskBytes the quota of its data directory, or {@link Long#MAX_VALUE}
 */
public record WorkerLimits(
        int threadCount,
        long memoryBytes,
        long machineMemoryBytes,
        long diskBytes,
        long checkpointBytesPerSecond,
        boolean allowsFaultInjection) {}
