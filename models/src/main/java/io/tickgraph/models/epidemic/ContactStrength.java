package io.tickgraph.models.epidemic;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.Parameter;
import io.tickgraph.models.EdgeWeights;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The strength of an edge before any restriction.
 *
 * @param layerFactors the constant multiplier of each layer, including {@code weight_scale}
 */
record ContactStrength(
        double[] layerFactors,
        boolean dependsOnLayer,
        @Nullable EdgeAttribute weight) {
    static ContactStrength parseStrength(Stage stage, GraphSchema graph) {
        Parameter model = stage.model();
        double[] layerFactors = new double[stage.layers().count()];
        Arrays.fill(layerFactors, Parameters.parseMultiplier(model.get("weight_scale")));
        var scaledLayers = new BitSet();
        for (Parameter entry : model.get("layer_factors").asList()) {
            double factor = Parameters.parseRequiredMultiplier(entry, "factor");
            BitSet layers = stage.layers().parseSet(entry.get("layers"));
            if (layers.intersects(scaledLayers)) {
                throw entry.createError("an earlier entry already sets the factor of one of these layers");
            }
            scaledLayers.or(layers);
            layers.stream().forEach(layer -> layerFactors[layer] *= factor);
        }
        return new ContactStrength(
                layerFactors,
                !scaledLayers.isEmpty() && stage.layers().attribute() != null,
                parseWeight(model.get("weight_attribute"), graph));
    }

    /**
     * Returns the value to which a smaller positive strength is raised, since an {@link Exposure} holds a float. It is 0 if the
     * constant multipliers are unchanged since a run up to scenario version 3, in which such a strength became 0.
     */
    static double findMinStrength(Stage stage) {
        int changeTick = stage.findChangeTick(model -> Parameters.describeKeys(model, "weight_scale", "layer_factors"));
        return stage.hasFourthVersionIn(changeTick) ? Float.MIN_VALUE : 0;
    }

    private static @Nullable EdgeAttribute parseWeight(Parameter parameter, GraphSchema graph) {
        boolean isSwitch = parameter.getKind() == Parameter.Kind.BOOLEAN || !parameter.isPresent();
        if (isSwitch && !parameter.asBooleanOr(graph.findEdgeAttribute("weight").isPresent())) {
            return null;
        }
        EdgeAttribute attribute =
                Attributes.findAttribute(parameter, isSwitch ? "weight" : parameter.asString(), graph.edgeAttributes());
        Attributes.checkNumeric(parameter, attribute);
        return attribute;
    }

    /** Returns whether every edge has strength 1. */
    boolean isUniform() {
        return !dependsOnLayer && weight == null && layerFactors[0] == 1;
    }

    double computeStrength(Edge edge, int layer) {
        return computeStrength(weight == null ? 1 : EdgeWeights.getWeight(edge, weight), layer);
    }

    double computeStrength(double weightValue, int layer) {
        return layerFactors[layer] * weightValue;
    }
}
