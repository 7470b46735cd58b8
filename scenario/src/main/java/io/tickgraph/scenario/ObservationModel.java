package io.tickgraph.scenario;

import io.tickgraph.api.Parameter;

/**
 * The distribution of a reported value, whose mean is {@code scale} times the simulated one.
 *
 * @param dispersion k of a negative binomial distribution, whose variance is mean + mean² / k
 * @param sd with {@code relativeSd}, gives the variance of a normal distribution: sd² + (relativeSd × mean)²
 */
public record ObservationModel(Likelihood likelihood, double scale, double dispersion, double sd, double relativeSd) {
    private static final double MIN_POSITIVE_VALUE = 1e-9;
    private static final double MAX_VALUE = 1e12;

    /** The family of the distribution. */
    public enum Likelihood {
        POISSON,
        NEGATIVE_BINOMIAL,
        NORMAL
    }

    /** Reads the keys of {@code table}. Without {@code likelihood}, a reported value equals its mean. */
    public static ObservationModel parseModel(Parameter table) {
        double scale = table.get("scale").asDoubleIn(MIN_POSITIVE_VALUE, MAX_VALUE, 1);
        Parameter name = table.get("likelihood");
        if (!name.isPresent()) {
            return new ObservationModel(Likelihood.NORMAL, scale, 0, 0, 0);
        }
        return switch (name.asString()) {
            case "poisson" -> new ObservationModel(Likelihood.POISSON, scale, 0, 0, 0);
            case "negative_binomial" ->
                new ObservationModel(
                        Likelihood.NEGATIVE_BINOMIAL,
                        scale,
                        table.get("dispersion").asDoubleIn(0.01, MAX_VALUE),
                        0,
                        0);
            case "normal" ->
                new ObservationModel(
                        Likelihood.NORMAL,
                        scale,
                        0,
                        table.get("sd").asDoubleIn(0, MAX_VALUE),
                        table.get("relative_sd").asDoubleIn(0, 10, 0));
            default ->
                throw name.createError(
                        "expected \"poisson\", \"negative_binomial\" or \"normal\", found '" + name.asString() + "'");
        };
    }

    /** Returns whether each reported value is a non-negative integer. */
    public boolean reportsCounts() {
        return likelihood != Likelihood.NORMAL;
    }
}
