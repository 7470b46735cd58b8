package io.tickgraph.engine.shard;

import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.function.Consumer;

/** Calls model code for the vertices of a batch. */
interface UpdateLoop {
    void updateVertices(ShardVertex cursor, int vertexCount);

    static UpdateLoop visitBlock(Consumer<VertexBlock> visitor) {
        return (cursor, _) -> visitor.accept(ShardBlock.createForBatch(cursor));
    }

    static UpdateLoop visitEachVertex(Consumer<Vertex> visitor) {
        return (cursor, vertexCount) -> {
            for (int position = 0; position < vertexCount; position++) {
                visitor.accept(cursor.moveTo(position));
            }
        };
    }
}
