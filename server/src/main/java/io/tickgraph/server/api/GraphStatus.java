package io.tickgraph.server.api;

/** A graph that the cluster stores. {@code runCount} counts the runs that use it. */
public record GraphStatus(
        String graphId, long vertexCount, long edgeCount, int shardCount, long sizeBytes, long runCount) {}
