package io.tickgraph.protocol.worker;

import io.tickgraph.protocol.NodeIdentity;
import io.tickgraph.protocol.WorkerCapacity;
import java.util.List;

/** The configuration of a worker; {@link WorkerCapacity} describes the resources. */
public record WorkerSettings(
        NodeIdentity identity,
        long clusterId,
        List<String> coordinatorAddresses,
        int coreCount,
        long machineMemoryBytes,
        long memoryLimitBytes,
        long heapBytes,
        long checkpointBytesPerSecond,
        int minRelayWorkerCount,
        boolean allowsFaultInjection) {
    /** About a quarter of the write bandwidth of a small machine's disk. */
    public static final long DEFAULT_CHECKPOINT_BYTES_PER_SECOND = 64L << 20;

    /** Fewer workers send their frames directly; see journal/frame-relay.md. */
    public static final int DEFAULT_MIN_RELAY_WORKER_COUNT = 20;
}
