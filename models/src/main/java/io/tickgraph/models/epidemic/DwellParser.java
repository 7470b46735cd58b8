package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import java.util.Arrays;
import java.util.List;

/** Parses the {@code dwell} table of a transition. */
final class DwellParser {
    private static final List<String> DISTRIBUTIONS =
            List.of("fixed", "uniform", "geometric", "discrete", "gamma", "lognormal", "normal");
    private static final double MIN_POSITIVE = 1e-9;
    private static final double MAX_GAMMA_SHAPE = 1e6;

    private DwellParser() {}

    static DwellDistribution parseDwell(Parameter dwell) {
        return switch (DISTRIBUTIONS.get(Parameters.parseKeyword(dwell.get("distribution"), DISTRIBUTIONS))) {
            case "fixed" -> parseUniform(dwell.get("ticks"), dwell.get("ticks"));
            case "uniform" -> parseUniform(dwell.get("min"), dwell.get("max"));
            case "geometric" ->
                DwellDistribution.createGeometric(dwell.get("mean").asDoubleIn(1, DwellDistribution.MAX_TICKS));
            case "discrete" -> parseDiscrete(dwell);
            case "gamma" -> DwellDistribution.createRounded(parseGamma(dwell));
            case "lognormal" -> DwellDistribution.createRounded(parseLogNormal(dwell));
            default -> DwellDistribution.createNormal(parsePositive(dwell.get("mean")), parsePositive(dwell.get("sd")));
        };
    }

    static double parsePositive(Parameter parameter) {
        return parameter.asDoubleIn(MIN_POSITIVE, DwellDistribution.MAX_TICKS);
    }

    static double parseGammaShape(Parameter parameter) {
        return parameter.asDoubleIn(MIN_POSITIVE, MAX_GAMMA_SHAPE);
    }

    static DwellDistribution createDiscrete(Parameter dwell, int[] values, double[] probabilities) {
        if (values.length != probabilities.length) {
            throw dwell.createError(
                    "expected one probability for each of " + values.length + " values, found " + probabilities.length);
        }
        Parameters.checkProbabilitySum(
                dwell, "the dwell times", Arrays.stream(probabilities).sum(), false);
        return DwellDistribution.createDiscrete(values, probabilities);
    }

    private static DwellDistribution parseUniform(Parameter min, Parameter max) {
        int minTicks = min.asIntIn(1, DwellDistribution.MAX_TICKS);
        return DwellDistribution.createUniform(minTicks, max.asIntIn(minTicks, DwellDistribution.MAX_TICKS));
    }

    private static DwellDistribution parseDiscrete(Parameter dwell) {
        int[] values = Parameters.getElements(dwell.get("values")).stream()
                .mapToInt(value -> value.asIntIn(1, DwellDistribution.MAX_TICKS))
                .toArray();
        double[] probabilities = Parameters.getElements(dwell.get("probabilities")).stream()
                .mapToDouble(probability -> probability.asDoubleIn(0, 1))
                .toArray();
        return createDiscrete(dwell, values, probabilities);
    }

    static ContinuousDistribution parseGamma(Parameter dwell) {
        if (Parameters.requireExclusiveKey(dwell, "shape", "sd").equals("shape")) {
            double shape = parseGammaShape(dwell.get("shape"));
            String key = Parameters.requireExclusiveKey(dwell, "scale", "mean");
            return ContinuousDistribution.createGamma(
                    shape, parsePositive(dwell.get(key)) / (key.equals("mean") ? shape : 1));
        }
        double mean = parsePositive(dwell.get("mean"));
        double ratio =
                mean / dwell.get("sd").asDoubleIn(mean / StrictMath.sqrt(MAX_GAMMA_SHAPE), DwellDistribution.MAX_TICKS);
        return ContinuousDistribution.createGamma(ratio * ratio, mean / (ratio * ratio));
    }

    static ContinuousDistribution parseLogNormal(Parameter dwell) {
        if (Parameters.requireExclusiveKey(dwell, "meanlog", "mean").equals("meanlog")) {
            return ContinuousDistribution.createLogNormal(
                    dwell.get("meanlog").asDoubleIn(-100, 100), parsePositive(dwell.get("sdlog")));
        }
        double mean = parsePositive(dwell.get("mean"));
        double ratio = parsePositive(dwell.get("sd")) / mean;
        double logVariance = StrictMath.log1p(ratio * ratio);
        return ContinuousDistribution.createLogNormal(
                StrictMath.log(mean) - logVariance / 2, StrictMath.sqrt(logVariance));
    }
}
