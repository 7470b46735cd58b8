package io.tickgraph.server.api;

import java.util.List;

/**
 * What the cluster still needs of a worker.
 *
 * @param blobsReplicated whether every graph, snapshot and output has all its copies on workers that are not drained
 * @param unreachableWorkers this worker and the undrained ones, as far as they are unreachable; a drain may wait for them
 */
public record DrainStatus(
        boolean drained, int shardCount, int replicaCount, boolean blobsReplicated, List<String> unreachableWorkers) {}
