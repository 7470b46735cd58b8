package io.tickgraph.models.algorithms;

import io.tickgraph.api.FieldType;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.VertexProgram;

/** Breadth-first search from {@code source}. The depth of an unreached vertex is 2^63-1. */
public final class BfsModel implements Model {
    @Override
    public String getName() {
        return "bfs";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        long sourceId = ForkChecks.requireSourceId(builder);
        return MinimumPropagation.declareProgram(
                builder, builder.addField("depth", FieldType.INT64), 1, id -> id == sourceId ? 0 : Long.MAX_VALUE);
    }
}
