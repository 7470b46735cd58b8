package io.tickgraph.models.epidemic;

import io.tickgraph.api.VertexBlock;
import org.jspecify.annotations.Nullable;

/** Encodes what the {@link ExposureFunction} needs to know of a contagious person, under either method. */
record SenderPayloads(
        Restrictions restrictions,
        PersonFactor infectivity,
        @Nullable InfectivityRange infectivityRange,
        @Nullable Variants variants) {
    static SenderPayloads declarePayloads(
            Configuration configuration, Restrictions restrictions, Recipients recipients) {
        PersonFactor infectivity = PersonFactor.parseFactor(configuration, "infectivity");
        return new SenderPayloads(
                restrictions,
                infectivity,
                InfectivityRange.createRange(
                        configuration.stage(),
                        infectivity,
                        recipients.trial().susceptibility(),
                        ContactStrength.parseStrength(
                                configuration.stage(), configuration.builder().getGraph())),
                recipients.variants());
    }

    void checkInfectivity(VertexBlock block) {
        if (infectivityRange != null) {
            infectivityRange.checkPeople(block);
        }
    }

    /** Returns the columns of the payload words in this tick. */
    long[][] encodePayloads(VertexBlock senders, long[] states) {
        long[] payloads = restrictions.encodePayloads(senders, states);
        if (restrictions.format().isExtended()) {
            double[] infectivities = infectivity.readValues(senders);
            long[] indexes = readVariants(senders);
            for (int row = 0; row < senders.getRowCount(); row++) {
                int variant = (int) indexes[row];
                payloads[row] |= ExposureFormat.encodeSource(
                        variant,
                        infectivityRange != null
                                ? infectivityRange.computeProduct(senders, row, infectivities[row], variant)
                                : infectivities[row] * getTransmissibility(variant));
            }
        }
        return restrictions.format().addProfiles(senders, payloads);
    }

    /** Returns positive values that no infectivity in a payload exceeds until the sender's stay ends. */
    double[] readMaxInfectivities(VertexBlock senders) {
        double[] values = infectivity.readMaxLifetimeValues(senders);
        long[] indexes = readVariants(senders);
        for (int row = 0, rowCount = senders.getRowCount(); row < rowCount; row++) {
            double product = values[row] * getTransmissibility((int) indexes[row]);
            values[row] = ExposureFormat.getInfectivity(ExposureFormat.encodeSource(
                    0, Math.clamp(product, ExposureFormat.MIN_INFECTIVITY, ExposureFormat.MAX_INFECTIVITY)));
        }
        return values;
    }

    private long[] readVariants(VertexBlock senders) {
        return variants == null ? senders.createColumn() : variants.readVariants(senders);
    }

    private double getTransmissibility(int variant) {
        return variants == null ? 1 : variants.getTransmissibility(variant);
    }
}
