package io.tickgraph.server.api;

import com.fasterxml.jackson.annotation.JsonIgnore;
import java.util.List;

/**
 * What the cluster still needs of a worker.
 *
 * @param blobsReplicated whether every graph, snapshot and output has all its copies on workers that are not drained
 * @param unreachableWorkers this worker and the undrained ones, as far as they are unreachable; a drain may wait for them
 * @param unreadableBlobCount the blobs whose file this worker cannot read; a drain waits for those without another copy
 */
public record DrainStatus(
        boolean drained,
        int shardCount,
        int replicaCount,
        boolean blobsReplicated,
        List<String> unreachableWorkers,
        int unreadableBlobCount) {
    /** Returns whether the worker can be stopped without any recovery. */
    @JsonIgnore
    public boolean isEmpty() {
        return shardCount == 0 && replicaCount == 0 && blobsReplicated;
    }
}
