package io.tickgraph.engine.shard;

/** Calls a model's {@code update} for a list of vertices. */
interface UpdateLoop {
    void updateVertices(ShardVertex cursor, int[] vertices, int start, int end);
}
