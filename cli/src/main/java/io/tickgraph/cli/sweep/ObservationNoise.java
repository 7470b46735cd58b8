package io.tickgraph.cli.sweep;

import io.tickgraph.scenario.ObservationModel;
import org.apache.commons.math3.distribution.GammaDistribution;
import org.apache.commons.math3.distribution.PoissonDistribution;
import org.apache.commons.math3.random.RandomGenerator;

/** Draws reported values. Commons Math computes its functions in Java, so the values are equal on all machines. */
public final class ObservationNoise {
    /** The time of an exact draw grows with the mean. Above this, the skewness is under 0.032. */
    private static final double MAX_EXACT_POISSON_MEAN = 1000;

    private ObservationNoise() {}

    public static double drawValue(ObservationModel model, double simulatedValue, RandomGenerator random) {
        double mean = model.scale() * simulatedValue;
        return switch (model.likelihood()) {
            case POISSON -> drawPoisson(mean, random);
            case NEGATIVE_BINOMIAL ->
                drawPoisson(
                        mean * new GammaDistribution(random, model.dispersion(), 1 / model.dispersion()).sample(),
                        random);
            case NORMAL -> mean + StrictMath.hypot(model.sd(), model.relativeSd() * mean) * random.nextGaussian();
        };
    }

    private static double drawPoisson(double mean, RandomGenerator random) {
        if (mean <= 0) {
            return 0;
        }
        return mean > MAX_EXACT_POISSON_MEAN
                ? Math.rint(mean + Math.sqrt(mean) * random.nextGaussian())
                : new PoissonDistribution(
                                random,
                                mean,
                                PoissonDistribution.DEFAULT_EPSILON,
                                PoissonDistribution.DEFAULT_MAX_ITERATIONS)
                        .sample();
    }
}
