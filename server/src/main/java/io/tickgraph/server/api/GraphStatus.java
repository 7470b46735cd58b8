package io.tickgraph.server.api;

/**
 * A graph that the cluster stores.
 *
 * @param runCount the runs and sweeps that use it
 * @param registrationSequence an upper bound on the commit-log sequence of its last registration, also a repeated one
 */
public record GraphStatus(
        String graphId,
        long vertexCount,
        long edgeCount,
        int shardCount,
        long sizeBytes,
        long runCount,
        long registrationSequence) {}
