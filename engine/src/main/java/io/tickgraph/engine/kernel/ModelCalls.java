package io.tickgraph.engine.kernel;

import io.tickgraph.api.VertexBlock;
import java.util.function.ObjIntConsumer;

/** Lets the kernel call the model, for hazards that are not uniform. */
public interface ModelCalls {
    /**
     * Passes {@code vertices[0..count)} to {@code visitor} in blocks, each with the position of its first row. They are only
     * read, and may be in any order and repeat.
     */
    void readBlocks(int[] vertices, int count, ObjIntConsumer<VertexBlock> visitor);
}
