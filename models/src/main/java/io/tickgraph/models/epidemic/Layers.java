package io.tickgraph.models.epidemic;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.Parameter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** Numbers the layers that a scenario can name. The last index stands for all other edges. */
record Layers(@Nullable EdgeAttribute attribute, int count) {
    private static final int MAX_NAMED_LAYER_COUNT = 256;

    /** The layers of a scenario that does not distinguish edges. */
    static final Layers SINGLE = new Layers(null, 1);

    static Layers parseLayers(Parameter model, GraphSchema graph) {
        Parameter name = model.get("layer_attribute");
        EdgeAttribute attribute = name.isPresent()
                ? Attributes.findAttribute(name, name.asString(), graph.edgeAttributes())
                : graph.findEdgeAttribute("layer").orElse(null);
        if (attribute == null) {
            return SINGLE;
        }
        int valueCount = switch (attribute.type()) {
            case CATEGORY -> attribute.labels().size();
            case INTEGER -> Integer.MAX_VALUE;
            case REAL -> 0;
        };
        return new Layers(attribute, Math.min(valueCount, MAX_NAMED_LAYER_COUNT) + 1);
    }

    /** Returns the indexes of one layer or a list of layers; all indexes if {@code parameter} is absent. */
    BitSet parseSet(Parameter parameter) {
        var indexes = new BitSet();
        if (!parameter.isPresent()) {
            indexes.set(0, count);
            return indexes;
        }
        if (attribute == null) {
            throw parameter.createError(
                    "the graph has no edge attribute 'layer'; import one or set model.layer_attribute");
        }
        for (Parameter element : Parameters.getElements(parameter)) {
            long value = Attributes.parseValue(element, attribute);
            if (value < 0 || value >= count - 1) {
                throw element.createError(
                        "expected a layer number or label index in 0.." + (count - 2) + ", found " + value);
            }
            indexes.set((int) value);
        }
        return indexes;
    }

    int getIndex(Edge edge) {
        if (attribute == null || count == 1) {
            return 0;
        }
        return getIndex(edge.getLong(attribute));
    }

    int getIndex(long value) {
        return value >= 0 && value < count ? (int) value : count - 1;
    }
}
