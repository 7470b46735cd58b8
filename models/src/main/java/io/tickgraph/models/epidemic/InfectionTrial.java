package io.tickgraph.models.epidemic;

import io.tickgraph.api.RandomStream;
import java.util.Arrays;

/** The random stream and the susceptibility of the draw that decides an infection. */
record InfectionTrial(PersonFactor susceptibility, RandomStream stream) {
    /** Covers the rounding of a strength to a float and of products in another order. */
    private static final double ROUNDING_MARGIN = 1.0001;

    /** Covers the upward quantization of a hazard and the truncation of the draw to 53 bits. */
    private static final double ABSOLUTE_MARGIN = 0x1p-50;

    static InfectionTrial declareTrial(Configuration configuration) {
        return new InfectionTrial(
                PersonFactor.parseFactor(configuration, "susceptibility"),
                configuration.builder().addRandomStream("infection"));
    }

    /**
     * Returns an upper bound on the hazard of one signal of strength 1, over all recipients. An infection requires a
     * draw below the summed hazard, so as a wake probability it skips only updates that change nothing.
     */
    double computeHazardBound(TransmissionTable table, int contactClass) {
        double maxRate = Arrays.stream(table.outcomes())
                .filter(outcomes -> outcomes.length > 0)
                .mapToDouble(outcomes -> outcomes[contactClass].totalRate())
                .max()
                .orElse(0);
        return maxRate * susceptibility.getMaxValue() * ROUNDING_MARGIN + ABSOLUTE_MARGIN;
    }
}
