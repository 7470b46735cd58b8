package io.tickgraph.engine.shard;

/** Calls a model's {@code update} for the vertices of a batch. */
interface UpdateLoop {
    void updateVertices(ShardVertex cursor, int vertexCount);
}
