package io.tickgraph.models.epidemic;

import io.tickgraph.api.RandomStream;
import io.tickgraph.api.ScenarioHistory;
import java.util.Arrays;

/**
 * The random stream and the susceptibility of the draw that decides an infection.
 *
 * @param keepsCertainty false if the susceptibility is unchanged since a run up to scenario version 4, in which tiny
 *     multipliers of a recipient could offset {@link Hazard#CERTAIN_RATE}
 */
record InfectionTrial(PersonFactor susceptibility, RandomStream stream, boolean keepsCertainty) {
    /** Covers the rounding of a strength to a float and of products in another order. */
    private static final double ROUNDING_MARGIN = 1.0001;

    /** Covers the upward quantization of a hazard and the truncation of the draw to 53 bits. */
    private static final double ABSOLUTE_MARGIN = 0x1p-50;

    static InfectionTrial declareTrial(Configuration configuration) {
        Stage stage = configuration.stage();
        int changeTick = stage.findChangeTick(model -> Parameters.describeKeys(model, "susceptibility"));
        return new InfectionTrial(
                PersonFactor.parseFactor(configuration, "susceptibility"),
                configuration.declarations().declareStream("infection"),
                stage.findVersionIn(changeTick) > ScenarioHistory.FOURTH_VERSION);
    }

    /**
     * Returns the hazard of one signal.
     *
     * @param rate the total rate of {@code outcomes} times the signal's multipliers
     * @param multiplier the recipient's susceptibility
     */
    long computeHazard(TransmissionTable.Outcomes outcomes, double rate, double multiplier) {
        return Hazard.quantizeRate(computeRate(outcomes, rate, multiplier));
    }

    /** Like {@link #computeHazard}, without its rounding. */
    double computeRate(TransmissionTable.Outcomes outcomes, double rate, double multiplier) {
        return isCertain(outcomes.totalRate()) && rate > 0 && multiplier > 0 ? Hazard.CERTAIN_RATE : rate * multiplier;
    }

    private boolean isCertain(double totalRate) {
        return totalRate >= Hazard.CERTAIN_RATE && keepsCertainty;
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
        double maxValue = susceptibility.getMaxValue();
        return maxRate * (isCertain(maxRate) && maxValue > 0 ? Math.max(1, maxValue) : maxValue) * ROUNDING_MARGIN
                + ABSOLUTE_MARGIN;
    }
}
