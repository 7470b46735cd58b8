package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.AttemptProcess.POISSON_LIMIT;
import static io.tickgraph.api.event.AttemptProcess.WINDOW_TICKS;
import static io.tickgraph.api.event.AttemptThresholds.findMaxFailing;

/**
 * One hazard as bounds on the {@linkplain EdgeProcess survival}, so that no attempt needs a logarithm.
 *
 * @param maxFailingSurvivals by the length of a window; a point succeeds if its survival is higher
 * @param maxFailingHighSurvival the same for a tick without a point; 1 if none can succeed
 * @param attemptRate an upper bound of the attempts per edge and tick
 */
record UniformHazard(
        double[] maxFailingSurvivals, double maxFailingHighSurvival, double attemptRate, int segmentTicks) {
    static UniformHazard tabulateHazard(double hazard) {
        double limit = Math.min(hazard, POISSON_LIMIT);
        double[] survivals = new double[WINDOW_TICKS + 1];
        for (int length = 1; length <= WINDOW_TICKS; length++) {
            int tickCount = length;
            survivals[length] =
                    findMaxFailing(0, survival -> EdgeProcess.computeThreshold(survival, tickCount) < limit);
        }
        return new UniformHazard(
                survivals,
                findMaxFailing(0, survival -> EdgeProcess.computeHighThreshold(survival) < hazard),
                Math.min(1, hazard),
                Windows.computeSegmentTicks(hazard));
    }
}
