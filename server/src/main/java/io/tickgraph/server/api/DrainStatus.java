package io.tickgraph.server.api;

/**
 * What the cluster still needs of a worker.
 *
 * @param blobsReplicated whether every graph, snapshot and output has all its copies on workers that are not drained
 */
public record DrainStatus(boolean drained, int shardCount, int replicaCount, boolean blobsReplicated) {}
