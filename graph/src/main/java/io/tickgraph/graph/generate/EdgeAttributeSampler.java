package io.tickgraph.graph.generate;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.GraphSchema;
import java.util.ArrayList;
import java.util.List;

/** Produces edge attribute values. Weights use their own random streams, so enabling them changes no edge. */
final class EdgeAttributeSampler {
    private final GeneratorSpec spec;
    private final long[] values;

    EdgeAttributeSampler(GeneratorSpec spec) {
        this.spec = spec;
        values = new long[listAttributes(spec).size()];
    }

    static List<Attribute> listAttributes(GeneratorSpec spec) {
        var attributes = new ArrayList<Attribute>();
        if (spec.profile() == Profile.REGIONAL) {
            attributes.add(Layer.ATTRIBUTE);
        }
        if (spec.weighted()) {
            attributes.add(Attribute.ofFloat(GraphSchema.WEIGHT));
        }
        return attributes;
    }

    /** Returns values that are valid until the next call. A weight is a multiple of 1/128 in 0.25..1.75. */
    long[] drawValues(Layer layer, RandomStream weightRandom) {
        if (spec.profile() == Profile.REGIONAL) {
            values[0] = layer.code;
        }
        if (spec.weighted()) {
            values[values.length - 1] = Double.doubleToLongBits(0.25 + weightRandom.nextInt(193) / 128.0);
        }
        return values;
    }
}
