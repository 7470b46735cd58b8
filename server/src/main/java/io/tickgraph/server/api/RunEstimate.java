package io.tickgraph.server.api;

import io.tickgraph.protocol.admission.DiskEstimate;
import io.tickgraph.protocol.directory.WorkerSelector;
import io.tickgraph.protocol.state.GraphRecord;
import io.tickgraph.protocol.state.RunSpec;
import java.util.Arrays;

/**
 * The resources that a run needs. Output rows are not included, because their number depends on the simulation.
 *
 * @param memoryBytes for all executors, topology included
 * @param diskBytesPerCopy for one copy of the graph, checkpoints, logs and snapshots; a cluster keeps up to three
 */
public record RunEstimate(
        int shardCount,
        long graphBytes,
        long stateBytes,
        long memoryBytes,
        long largestShardMemoryBytes,
        long diskBytesPerCopy) {
    /** {@code clusterMachineCount} is 0 if it is unknown; the run then has as many machines as it can use. */
    public static RunEstimate create(GraphRecord graph, RunSpec spec, int clusterMachineCount) {
        int usefulCount = WorkerSelector.getUsefulMachineCount(graph);
        int machineCount = clusterMachineCount == 0 ? usefulCount : Math.min(usefulCount, clusterMachineCount);
        long graphBytes = graph.getSizeBytes();
        return new RunEstimate(
                spec.getShardCount(),
                graphBytes,
                spec.sumStateBytes(),
                spec.getRequiredMemoryBytes(),
                Arrays.stream(spec.memoryBytes()).max().orElse(0),
                graphBytes + DiskEstimate.estimateCopyBytes(spec, machineCount));
    }
}
