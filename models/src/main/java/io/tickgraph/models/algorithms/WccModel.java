package io.tickgraph.models.algorithms;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.VertexProgram;

/** Weakly connected components, each labelled with its smallest vertex id or, of text ids, smallest number. */
public final class WccModel implements Model {
    @Override
    public String getName() {
        return "wcc";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        if (builder.getGraph().directed()) {
            throw builder.getParameters()
                    .createError(
                            "wcc sends signals in both directions of every edge; import the graph without --directed");
        }
        return MinimumPropagation.declareProgram(builder, builder.addVertexIdField("component"), 0, id -> id);
    }
}
