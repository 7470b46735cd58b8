package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.TickView;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Computes the {@link Exposure} that crosses one edge.
 *
 * @param times null if every edge is always active, as it is under the per-tick method
 * @param sharesLayers whether the restrictions of a fork's parent number the layers as the fork does
 * @param alwaysReadsLayer false if layers differ only while a restriction is active
 */
record ExposureFunction(
        int[][] contactClasses,
        Layers layers,
        ContactStrength strength,
        @Nullable EdgeTimes times,
        BySendingTick<Restrictions> restrictions,
        boolean sharesLayers,
        boolean alwaysReadsLayer,
        @Nullable InheritedInfectivity inheritedInfectivity)
        implements EdgeFunction {
    static ExposureFunction parseFunction(
            Configuration configuration,
            TransmissionTable table,
            BySendingTick<Restrictions> restrictions,
            @Nullable InheritedInfectivity inheritedInfectivity) {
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
                EdgeTimesParser.parseTimes(
                        configuration.stage(), configuration.builder().getGraph()),
                restrictions,
                restrictions.inherited().layers().equals(layers),
                table.dependsOnLayer() || strength.dependsOnLayer(),
                inheritedInfectivity);
    }

    @Override
    public boolean apply(EdgeSignal signal) {
        Restrictions rules = restrictions.getRules(signal.getTick());
        // An engine may count the signals without evaluating them if the function does not read its edge.
        boolean readsLayer = alwaysReadsLayer || !rules.isIdle(signal.getTick(), signal);
        int layer = readsLayer ? layers.getIndex(signal) : 0;
        int contactClass = findContactClass(signal.getPayload(0), layer);
        if (contactClass == TransmissionTable.NO_CLASS) {
            return false;
        }
        return rules.restrictSignal(
                signal,
                sharesLayers || !readsLayer ? layer : rules.layers().getIndex(signal),
                computeInfectivity(signal, rules) * strength.computeStrength(signal, layer),
                contactClass,
                false);
    }

    /**
     * Like {@link #apply}, by column, for {@code count} attempts that are sent in the tick of {@code view}. The first word of a
     * dropped one is 0.
     */
    void encodeExposures(
            TickView view, long[][] payloads, long[] layerValues, double[] weights, int count, long[][] words) {
        Restrictions rules = restrictions.current();
        Restriction[] triggered = rules.listTriggered(view);
        double[] scheduleFactors = rules.schedules() == null
                ? null
                : rules.schedules().getFactors(view.getTick(), false).byLayer();
        ExposureFormat format = rules.format();
        long[] firstPayloads = payloads[0];
        long[] firstWords = words[0];
        for (int row = 0; row < count; row++) {
            long payload = firstPayloads[row];
            int layer = layers.getIndex(layerValues[row]);
            int contactClass = findContactClass(payload, layer);
            double value = format.readInfectivity(payload) * strength.computeStrength(weights[row], layer);
            long word = rules.encodeRestricted(
                    triggered,
                    null,
                    0,
                    payload,
                    layer,
                    scheduleFactors == null ? value : value * scheduleFactors[layer],
                    contactClass);
            // NO_WORD and NO_CLASS are negative.
            firstWords[row] = word & ~((word | contactClass) >> (Long.SIZE - 1));
        }
        if (format.isExtended()) {
            long[] profileWords = payloads[format.getProfileWordIndex()];
            for (int row = 0; row < count; row++) {
                words[1][row] = format.encodeSecondWord(
                        firstPayloads[row], profileWords[row], layers.getIndex(layerValues[row]));
            }
        } else {
            Arrays.fill(words[1], 0, count, 0);
        }
    }

    /** Returns the infectivity of the signals that a fork's parent only counted. */
    double computeCountedInfectivity() {
        return inheritedInfectivity == null ? 1 : inheritedInfectivity.computeInfectivity(0);
    }

    private double computeInfectivity(EdgeSignal signal, Restrictions rules) {
        if (inheritedInfectivity != null && signal.getTick() < restrictions.firstTick()) {
            return inheritedInfectivity.computeInfectivity(signal.getPayload(0));
        }
        return rules.format().readInfectivity(signal.getPayload(0));
    }

    private int findContactClass(long payload, int layer) {
        int[] classes = contactClasses[Exposure.getIndex(payload)];
        // The array is empty for a signal from a forked run's parent if the fork made its state non-contagious.
        return layer < classes.length ? classes[layer] : TransmissionTable.NO_CLASS;
    }
}
