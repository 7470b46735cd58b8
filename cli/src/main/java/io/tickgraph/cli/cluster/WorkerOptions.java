package io.tickgraph.cli.cluster;

import io.tickgraph.graph.InputChecks;
import io.tickgraph.protocol.worker.WorkerSettings;
import io.tickgraph.server.process.WorkerLimits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The resource options that a user gave for a worker. A null value selects the default. */
public record WorkerOptions(
        @Nullable Integer threadCount,
        @Nullable Long memoryBytes,
        @Nullable Long diskBytes,
        @Nullable Long checkpointBytesPerSecond,
        boolean allowsFaultInjection) {
    public static final WorkerOptions DEFAULTS = new WorkerOptions(null, null, null, null, false);

    private static final int MAX_THREAD_COUNT = 1024;

    public WorkerOptions {
        if (threadCount != null) {
            InputChecks.checkRange("A worker's thread count", threadCount, 1, MAX_THREAD_COUNT);
        }
    }

    /** Takes the values that these options lack from {@code previous}. */
    WorkerOptions withFallback(WorkerOptions previous) {
        return new WorkerOptions(
                threadCount != null ? threadCount : previous.threadCount,
                memoryBytes != null ? memoryBytes : previous.memoryBytes,
                diskBytes != null ? diskBytes : previous.diskBytes,
                checkpointBytesPerSecond != null ? checkpointBytesPerSecond : previous.checkpointBytesPerSecond,
                allowsFaultInjection || previous.allowsFaultInjection);
    }

    /** By default a worker may use its whole machine; the coordinators divide a machine among its workers. */
    WorkerLimits resolveLimits(int machineCoreCount, long machineMemoryBytes) {
        long workerMemoryBytes = Objects.requireNonNullElse(memoryBytes, machineMemoryBytes);
        return new WorkerLimits(
                Objects.requireNonNullElse(threadCount, machineCoreCount),
                workerMemoryBytes,
                Math.max(workerMemoryBytes, machineMemoryBytes),
                Objects.requireNonNullElse(diskBytes, Long.MAX_VALUE),
                Objects.requireNonNullElse(
                        checkpointBytesPerSecond, WorkerSettings.DEFAULT_CHECKPOINT_BYTES_PER_SECOND),
                allowsFaultInjection);
    }
}
