package io.tickgraph.api.event;

/**
 * What attempts with a payload do to their recipients, by position.
 *
 * @param infections 0 for an attempt that fails; otherwise an argument of {@link EventProgram#updateWithoutSending}
 * @param rates the hazards without the factors that all attempts at one recipient share
 */
public record AttemptOutcomes(long[] infections, double[] rates) {
    /**
     * Returns whether the successful attempt at {@code position} infects instead of that at {@code other}. Thresholds are
     * exponential, so the lowest ratio of threshold to rate wins in proportion to the rate.
     */
    public boolean precedes(int position, int other, long[] thresholds, long[] sourceIds) {
        double ratio = AttemptThresholds.decode(thresholds[position]) / rates[position];
        double otherRatio = AttemptThresholds.decode(thresholds[other]) / rates[other];
        if (ratio != otherRatio) {
            return ratio < otherRatio;
        }
        return sourceIds[position] != sourceIds[other]
                ? sourceIds[position] < sourceIds[other]
                : infections[position] < infections[other];
    }
}
