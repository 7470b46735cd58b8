package io.tickgraph.models.epidemic;

import io.tickgraph.api.Edge;
import io.tickgraph.api.EdgeAttribute;
import io.tickgraph.api.ScaledWakeFunction;
import io.tickgraph.api.WakeFunction;
import io.tickgraph.api.event.AttemptBounds;
import io.tickgraph.models.EdgeWeights;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An upper bound on the hazard of a signal in any tick, for an infectivity of 1.
 *
 * @param unitBounds the bounds for weight 1, by sender state, then by layer and the sender's isolation bit
 * @param minBound covers a strength that is {@linkplain ContactStrength#findMinStrength raised}, or a product that underflows
 */
record HazardBound(
        double[][] unitBounds, Layers layers, @Nullable EdgeAttribute weight, double minBound) implements WakeFunction {
    /** Keeps the products with further multipliers finite. */
    private static final double MAX_BOUND = 1e200;

    /** Keeps the product with an infectivity from becoming 0 or NaN. */
    private static final double MIN_INFECTIVITY = 0x1p-40;

    /** Returns the bound for any infectivity. */
    static WakeFunction computeBound(ExposureFunction function, TransmissionTable table, InfectionTrial trial) {
        HazardBound bound = computeUnitBound(function, table, trial);
        InheritedInfectivity change = function.inheritedInfectivity();
        BySendingTick<Restrictions> restrictions = function.restrictions();
        return restrictions.current().format().isExtended()
                        || restrictions.inherited().format().isExtended()
                        || change != null
                ? new ScaledWakeFunction(
                        bound,
                        Exposure.encodePayload(Exposure.getIndex(-1), Restrictions.ISOLATION_BIT),
                        payload -> computeMaxInfectivity(payload, change))
                : bound;
    }

    /** Returns the bounds of the event method, which are those of a sender who is not isolated. */
    static AttemptBounds tabulateBounds(
            ExposureFunction function, TransmissionTable table, InfectionTrial trial, boolean hasSenderFactors) {
        HazardBound bound = computeUnitBound(function, table, trial);
        Layers layers = function.layers();
        int[] offsets = new int[bound.unitBounds.length];
        // The states that are not contagious share the first entries.
        int end = 2 * layers.count();
        for (int state = 0; state < offsets.length; state++) {
            if (bound.unitBounds[state].length > 0) {
                offsets[state] = end;
                end += 2 * layers.count();
            }
        }
        double[] coefficients = new double[end];
        for (int state = 0; state < offsets.length; state++) {
            for (int layer = 0; offsets[state] > 0 && layer < layers.count(); layer++) {
                double unitBound = bound.getUnitBound(state, 2 * layer);
                coefficients[offsets[state] + 2 * layer] = unitBound;
                coefficients[offsets[state] + 2 * layer + 1] = bound.getSummand(unitBound);
            }
        }
        return new AttemptBounds(
                layers.count() == 1 ? null : layers.attribute(),
                layers.count(),
                bound.weight,
                function.times() == null ? List.of() : function.times().listAttributes(),
                offsets,
                coefficients,
                hasSenderFactors);
    }

    private static HazardBound computeUnitBound(
            ExposureFunction function, TransmissionTable table, InfectionTrial trial) {
        double[] classBounds = IntStream.range(0, table.classCount())
                .mapToDouble(contactClass -> trial.computeHazardBound(table, contactClass))
                .toArray();
        double[] layerFactors = function.strength().layerFactors();
        Restrictions current = function.restrictions().current();
        Restrictions inherited = function.restrictions().inherited();
        double[] maxFactors = computeMaxFactors(current);
        double[] inheritedFactors = computeMaxFactors(inherited);
        Arrays.setAll(
                maxFactors,
                index -> Math.max(
                        maxFactors[index],
                        inherited.layers().equals(current.layers())
                                ? inheritedFactors[index]
                                : Arrays.stream(inheritedFactors).max().orElseThrow()));
        double[][] bounds = Stream.of(table.contactClasses())
                .map(classes -> IntStream.range(0, 2 * classes.length)
                        .mapToDouble(index -> classes[index / 2] == TransmissionTable.NO_CLASS
                                ? 0
                                : Math.min(
                                        MAX_BOUND,
                                        layerFactors[index / 2] * classBounds[classes[index / 2]] * maxFactors[index]))
                        .toArray())
                .toArray(double[][]::new);
        return new HazardBound(
                bounds,
                Stream.of(bounds).anyMatch(HazardBound::dependsOnLayer) ? function.layers() : Layers.SINGLE,
                function.strength().weight(),
                Double.MIN_NORMAL
                        + Math.min(
                                MAX_BOUND,
                                Math.max(current.minStrength(), inherited.minStrength())
                                        / MIN_INFECTIVITY
                                        * Arrays.stream(classBounds).max().orElse(0)));
    }

    private static double computeMaxInfectivity(long payload, @Nullable InheritedInfectivity change) {
        double infectivity = Math.max(MIN_INFECTIVITY, ExposureFormat.getInfectivity(payload));
        return change == null ? infectivity : Math.max(infectivity, change.computeInfectivity(payload));
    }

    private static boolean dependsOnLayer(double[] stateBounds) {
        return IntStream.range(0, stateBounds.length).anyMatch(index -> stateBounds[index] != stateBounds[index % 2]);
    }

    /** Returns the largest product of restrictions, by layer and the sender's isolation bit. */
    private static double[] computeMaxFactors(Restrictions restrictions) {
        Restriction isolation = restrictions.byMembershipBit()[0];
        double[] maxFactors = new double[2 * restrictions.layers().count()];
        for (int layer = 0; layer < restrictions.layers().count(); layer++) {
            double scheduleFactor = restrictions.schedules() == null
                    ? 1
                    : restrictions.schedules().computeMaxFactor(layer);
            maxFactors[2 * layer] =
                    Math.min(MAX_BOUND, scheduleFactor * computeMaxAmplification(restrictions.all(), layer));
            double isolationFactor = isolation.layers()[layer] ? Math.min(1, isolation.factor()) : 1;
            maxFactors[2 * layer + 1] = restrictions.usesIsolation() ? maxFactors[2 * layer] * isolationFactor : 0;
        }
        return maxFactors;
    }

    /** The product of the factors above 1 is largest in the first tick of one of them. */
    private static double computeMaxAmplification(Restriction[] restrictions, int layer) {
        List<Restriction> amplifying = Stream.of(restrictions)
                .filter(restriction -> restriction.factor() > 1 && restriction.layers()[layer])
                .toList();
        double maxProduct = 1;
        for (Restriction starting : amplifying) {
            int tick = starting.activity().ticks().firstTick();
            double product = 1;
            for (Restriction restriction : amplifying) {
                ActiveTicks ticks = restriction.activity().ticks();
                product *= ticks.firstTick() <= tick && tick <= ticks.lastTick() ? restriction.factor() : 1;
            }
            maxProduct = Math.max(maxProduct, product);
        }
        return maxProduct;
    }

    @Override
    public double computeProbability(Edge edge, long payload) {
        int index = 2 * layers.getIndex(edge) + (Exposure.getMask(payload) & Restrictions.ISOLATION_BIT);
        double bound = getUnitBound(Exposure.getIndex(payload), index);
        return getSummand(bound) + (weight == null ? bound : bound * EdgeWeights.getWeight(edge, weight));
    }

    private double getUnitBound(int state, int index) {
        return index < unitBounds[state].length ? unitBounds[state][index] : 0;
    }

    private double getSummand(double unitBound) {
        return unitBound > 0 ? minBound : Double.MIN_NORMAL;
    }
}
