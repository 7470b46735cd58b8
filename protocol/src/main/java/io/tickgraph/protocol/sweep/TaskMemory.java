package io.tickgraph.protocol.sweep;

import io.tickgraph.protocol.WorkerCapacity;

/** What tasks take of a worker's memory. */
public final class TaskMemory {
    /** The JVM that executes a sweep's tasks, without their heap. */
    private static final long PROCESS_BYTES = 256L << 20;

    private TaskMemory() {}

    /** Returns what the executions of one sweep share on a worker. */
    public static long computeSharedBytes(long graphBytes) {
        return graphBytes + PROCESS_BYTES;
    }

    /** Returns whether an idle worker with {@code capacity} can hold one execution. */
    public static boolean canHoldTask(WorkerCapacity capacity, long graphBytes, long taskMemoryBytes) {
        return computeSharedBytes(graphBytes) + taskMemoryBytes
                <= Math.min(capacity.memoryLimitBytes(), capacity.machineMemoryBytes());
    }
}
