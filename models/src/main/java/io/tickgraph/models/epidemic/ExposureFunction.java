package io.tickgraph.models.epidemic;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.models.EdgeWeights;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link Exposure} that crosses one edge.
 *
 * @param hazardBounds {@link InfectionTrial#computeHazardBound} of each contact class
 * @param layerFactors the constant multiplier of each layer, including {@code weight_scale}
 */
record ExposureFunction(
        int[][] contactClasses,
        double[] hazardBounds,
        Layers layers,
        double[] layerFactors,
        @Nullable EdgeAttribute weight,
        Restrictions.Restriction[] restrictions)
        implements EdgeFunction {
    static ExposureFunction parseFunction(
            Configuration configuration, TransmissionTable table, Restrictions restrictions, InfectionTrial trial) {
        Parameter model = configuration.builder().getParameters();
        double[] layerFactors = new double[configuration.layers().count()];
        Arrays.fill(layerFactors, Parameters.parseMultiplier(model.get("weight_scale")));
        var scaledLayers = new BitSet();
        for (Parameter entry : model.get("layer_factors").asList()) {
            double factor = Parameters.parseRequiredMultiplier(entry, "factor");
            BitSet layers = configuration.layers().parseSet(entry.get("layers"));
            if (layers.intersects(scaledLayers)) {
                throw entry.createError("an earlier entry already sets the factor of one of these layers");
            }
            scaledLayers.or(layers);
            layers.stream().forEach(layer -> layerFactors[layer] *= factor);
        }
        boolean readsLayer = table.dependsOnLayer() || restrictions.all().length > 0 || !scaledLayers.isEmpty();
        return new ExposureFunction(
                table.contactClasses(),
                IntStream.range(0, table.classCount())
                        .mapToDouble(contactClass -> trial.computeHazardBound(table, contactClass))
                        .toArray(),
                readsLayer ? configuration.layers() : Layers.SINGLE,
                layerFactors,
                parseWeight(
                        model.get("weight_attribute"), configuration.builder().getGraph()),
                restrictions.all());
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

    /** Returns whether every edge carries an exposure of strength 1 in every tick. */
    boolean isUniform() {
        return layers.attribute() == null && weight == null && restrictions.length == 0 && layerFactors[0] == 1;
    }

    /** Returns an upper bound on the hazard of a signal, whichever restrictions apply. */
    WakeFunction createWakeFunction() {
        double[][] bounds = new double[contactClasses.length][];
        Arrays.setAll(
                bounds,
                state -> IntStream.range(0, 2 * contactClasses[state].length)
                        .mapToDouble(index -> computeUnitBound(contactClasses[state][index / 2], index / 2, index % 2))
                        .toArray());
        return new HazardBound(bounds, layers, weight);
    }

    private double computeUnitBound(int contactClass, int layer, int senderMask) {
        if (contactClass == TransmissionTable.NO_CLASS) {
            return 0;
        }
        double bound = layerFactors[layer] * hazardBounds[contactClass];
        for (Restrictions.Restriction restriction : restrictions) {
            boolean alwaysApplies = restriction.trigger() == null && (restriction.membershipBit() & ~senderMask) == 0;
            if (restriction.layers()[layer] && (alwaysApplies || restriction.factor() > 1)) {
                bound = Math.min(bound, Double.MAX_VALUE) * restriction.factor();
            }
        }
        return Math.min(bound, Double.MAX_VALUE);
    }

    /**
     * Multiplies {@code unitBounds}, by sender state, then by layer and the sender's isolation bit, with the weight.
     */
    private record HazardBound(
            double[][] unitBounds, Layers layers, @Nullable EdgeAttribute weight) implements WakeFunction {
        @Override
        public double computeProbability(Edge edge, long payload) {
            int index = 2 * layers.getIndex(edge) + (Exposure.getMask(payload) & Restrictions.ISOLATION_BIT);
            double[] bounds = unitBounds[Exposure.getIndex(payload)];
            double bound = index < bounds.length ? bounds[index] : 0;
            // The summand covers a product that underflows.
            return Double.MIN_NORMAL + (weight == null ? bound : bound * EdgeWeights.getWeight(edge, weight));
        }
    }

    @Override
    public boolean apply(EdgeSignal signal) {
        long payload = signal.getPayload(0);
        int layer = layers.getIndex(signal);
        int[] classes = contactClasses[Exposure.getIndex(payload)];
        // The array is empty for a signal from a forked run's parent if the fork made its state non-contagious.
        if (layer >= classes.length || classes[layer] == TransmissionTable.NO_CLASS) {
            return false;
        }
        double strength = layerFactors[layer] * (weight == null ? 1 : EdgeWeights.getWeight(signal, weight));
        int pendingMask = 0;
        for (Restrictions.Restriction restriction : restrictions) {
            Trigger trigger = restriction.trigger();
            if ((trigger == null || signal.isActive(trigger)) && restriction.layers()[layer]) {
                int pendingBit = restriction.membershipBit() & ~Exposure.getMask(payload);
                pendingMask |= pendingBit;
                strength *= pendingBit == 0 ? restriction.factor() : 1;
            }
        }
        if (!(strength > 0)) {
            return false;
        }
        signal.setWord(0, Exposure.encodeWord(strength, classes[layer], pendingMask));
        return true;
    }
}
