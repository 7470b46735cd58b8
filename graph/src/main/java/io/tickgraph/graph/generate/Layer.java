package io.tickgraph.graph.generate;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.AttributeType;
import io.tickgraph.graph.GraphSchema;
import java.util.List;

/** The categories of the regional profile's {@code layer} attribute. */
enum Layer {
    COMMUNITY(0),
    HOUSEHOLD(1),
    SCHOOL(2),
    WORK(3);

    static final Attribute ATTRIBUTE = new Attribute(
            GraphSchema.LAYER, AttributeType.CATEGORICAL, List.of("community", "household", "school", "work"));

    final int code;

    Layer(int code) {
        this.code = code;
    }
}
