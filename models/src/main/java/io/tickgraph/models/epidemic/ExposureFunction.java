package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link Exposure} that crosses one edge.
 *
 * @param sharesLayers whether the restrictions of a fork's parent number the layers as the fork does
 * @param alwaysReadsLayer false if layers differ only while a restriction is active
 */
record ExposureFunction(
        int[][] contactClasses,
        Layers layers,
        ContactStrength strength,
        BySendingTick<Restrictions> restrictions,
        boolean sharesLayers,
        boolean alwaysReadsLayer,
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
                table.dependsOnLayer() || strength.dependsOnLayer(),
                InheritedInfectivity.parseChange(configuration));
    }

    @Override
    public boolean apply(EdgeSignal signal) {
        Restrictions rules = restrictions.getRules(signal.getTick());
        // An engine may count the signals without evaluating them if the function does not read its edge.
        boolean readsLayer = alwaysReadsLayer || !rules.isIdle(signal.getTick(), signal);
        int layer = readsLayer ? layers.getIndex(signal) : 0;
        int[] classes = contactClasses[Exposure.getIndex(signal.getPayload(0))];
        // The array is empty for a signal from a forked run's parent if the fork made its state non-contagious.
        if (layer >= classes.length || classes[layer] == TransmissionTable.NO_CLASS) {
            return false;
        }
        return rules.restrictSignal(
                signal,
                sharesLayers || !readsLayer ? layer : rules.layers().getIndex(signal),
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
