package io.tickgraph.server.api;

import java.util.List;
import java.util.Map;

/**
 * The processes of a cluster.
 *
 * @param coordinators the live coordinators
 * @param workers the live workers
 * @param unreachableWorkers the workers whose heartbeats have stopped, with their last reported values. An undrained one
 *     that has sent none since this coordinator started has an empty address and a capacity of 0
 * @param coordinatorUrls the API URL of every configured coordinator, live or not, by name
 */
public record ClusterStatus(
        String leader,
        List<Coordinator> coordinators,
        List<Worker> workers,
        List<Worker> unreachableWorkers,
        Map<String, String> coordinatorUrls) {
    /** A coordinator process. */
    public record Coordinator(String name, String machine, String address) {}

    /**
     * A worker process.
     *
     * @param shardCount the shards of unfinished runs whose primary executor it is
     * @param replicaCount the shards of unfinished runs of which it holds a replica
     */
    public record Worker(
            String name,
            String machine,
            String address,
            boolean drained,
            int shardCount,
            int replicaCount,
            Capacity capacity) {}

    /**
     * The resources of a worker.
     *
     * @param machineMemoryBytes the memory for executors that all workers of the machine share
     * @param memoryLimitBytes the part of it that this worker may use
     */
    public record Capacity(
            int coreCount,
            long machineMemoryBytes,
            long memoryLimitBytes,
            long usedMemoryBytes,
            long freeDiskBytes,
            long checkpointBytesPerSecond,
            long checkpointBytesWritten) {}
}
