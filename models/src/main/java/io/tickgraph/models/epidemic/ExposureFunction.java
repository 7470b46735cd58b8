package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link Exposure} that crosses one edge.
 *
 * @param sharesLayers whether the restrictions of a fork's parent number the layers as the fork does
 */
record ExposureFunction(
        int[][] contactClasses,
        Layers layers,
        ContactStrength strength,
        BySendingTick<Restrictions> restrictions,
        boolean sharesLayers,
        @Nullable InheritedInfectivity inheritedInfectivity)
        implements EdgeFunction {
    static ExposureFunction parseFunction(
            Configuration configuration, TransmissionTable table, BySendingTick<Restrictions> restrictions) {
        var strength = ContactStrength.parseStrength(
                configuration.stage(), configuration.builder().getGraph());
        Layers layers = configuration.stage().layers();
        boolean readsLayer = table.dependsOnLayer()
                || strength.dependsOnLayer()
                || restrictions.current().readsLayer()
                || restrictions.inherited().readsLayer();
        return new ExposureFunction(
                table.contactClasses(),
                readsLayer ? layers : Layers.SINGLE,
                strength,
                restrictions,
                restrictions.inherited().layers().equals(layers),
                InheritedInfectivity.parseChange(configuration));
    }

    @Override
    public boolean apply(EdgeSignal signal) {
        int layer = layers.getIndex(signal);
        int[] classes = contactClasses[Exposure.getIndex(signal.getPayload(0))];
        // The array is empty for a signal from a forked run's parent if the fork made its state non-contagious.
        if (layer >= classes.length || classes[layer] == TransmissionTable.NO_CLASS) {
            return false;
        }
        Restrictions rules = restrictions.getRules(signal.getTick());
        return rules.restrictSignal(
                signal,
                sharesLayers ? layer : rules.layers().getIndex(signal),
                computeInfectivity(signal, rules) * strength.computeStrength(signal, layer),
                classes[layer],
                false);
    }

    /** Returns the infectivity of the signals that a fork's parent only counted. */
    double computeCountedInfectivity() {
        return inheritedInfectivity == null ? 1 : inheritedInfectivity.computeInfectivity(0);
    }

    private double computeInfectivity(EdgeSignal signal, Restrictions rules) {
        if (inheritedInfectivity != null && signal.getTick() < restrictions.firstTick()) {
            return inheritedInfectivity.computeInfectivity(signal.getPayload(0));
        }
        return rules.format().isExtended() ? ExposureFormat.getInfectivity(signal.getPayload(0)) : 1;
    }
}
