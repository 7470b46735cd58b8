package io.tickgraph.cli.calibration;

import io.tickgraph.api.Parameter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.function.DoubleUnaryOperator;
import org.apache.commons.math3.distribution.BetaDistribution;
import org.apache.commons.math3.distribution.GammaDistribution;
import org.apache.commons.math3.distribution.NormalDistribution;
import org.apache.commons.math3.distribution.RealDistribution;
import org.apache.commons.math3.distribution.UniformRealDistribution;
import org.apache.commons.math3.util.FastMath;

/**
 * The prior distribution of one scenario key. It maps a standard normal coordinate to the value with the same quantile.
 *
 * @param source the prior's table, for error messages
 */
record Prior(String key, Parameter source, DoubleUnaryOperator quantileFunction, boolean isInteger) {
    /** Coordinates are clamped to this magnitude, which omits 0.003% of each tail. */
    static final double MAX_COORDINATE = 4;

    private static final NormalDistribution STANDARD_NORMAL = new NormalDistribution(null, 0, 1);
    private static final MathContext PRECISION = new MathContext(7);
    private static final double MAX_MAGNITUDE = 1e15;
    private static final double MIN_POSITIVE_VALUE = 1e-15;
    private static final double MIN_PROBABILITY_MASS = 1e-6;

    /** Of the inverse distribution functions that are computed by root finding. */
    private static final double ABSOLUTE_ACCURACY = 1e-18;

    static Prior parsePrior(String key, Parameter table) {
        if (table.getKind() != Parameter.Kind.TABLE
                || !table.get("distribution").isPresent()) {
            throw table.createError(
                    "expected a quoted key path and a table, such as \"model.transmissions.0.probability\""
                            + " = { distribution = \"uniform\", min = 0.01, max = 0.05 }");
        }
        String name = table.get("distribution").asString();
        boolean isInteger = table.get("integer").asBooleanOr(false);
        boolean isLogarithmic = name.equals("lognormal") || name.equals("log_uniform");
        boolean isUniform = name.equals("uniform") || name.equals("log_uniform");
        double lowerLimit = isLogarithmic ? MIN_POSITIVE_VALUE : -MAX_MAGNITUDE;
        double min = parseBound(table.get("min"), isUniform, isInteger, lowerLimit, lowerLimit);
        double max = parseBound(table.get("max"), isUniform, isInteger, lowerLimit, MAX_MAGNITUDE);
        if (min >= max) {
            throw table.createError("expected min < max, found " + min + " and " + max);
        }
        // Each integer, including a bound, stands for the values that round to it.
        double margin = isInteger ? 0.5 : 0;
        DoubleUnaryOperator transform = isLogarithmic ? FastMath::log : DoubleUnaryOperator.identity();
        double low = transform.applyAsDouble(Math.max(lowerLimit, min - margin));
        double high = transform.applyAsDouble(max + margin);
        RealDistribution distribution =
                isUniform ? new UniformRealDistribution(null, low, high) : parseDistribution(name, table);
        double lowProbability = distribution.cumulativeProbability(low);
        double mass = (table.get("max").isPresent() ? distribution.cumulativeProbability(high) : 1) - lowProbability;
        if (mass < MIN_PROBABILITY_MASS) {
            throw table.createError("the distribution has almost no probability between min and max");
        }
        return new Prior(
                key,
                table,
                level -> {
                    double value = distribution.inverseCumulativeProbability(lowProbability + level * mass);
                    return Math.clamp(isLogarithmic ? FastMath.exp(value) : value, min, max);
                },
                isInteger);
    }

    /** Returns the value as a number that is valid in TOML and CSV. */
    String formatValue(double coordinate) {
        double value = quantileFunction.applyAsDouble(
                STANDARD_NORMAL.cumulativeProbability(Math.clamp(coordinate, -MAX_COORDINATE, MAX_COORDINATE)));
        if (isInteger) {
            return Long.toString(Math.round(value));
        }
        BigDecimal decimal = new BigDecimal(value, PRECISION).stripTrailingZeros();
        return decimal.setScale(Math.max(1, decimal.scale())).toPlainString();
    }

    double computeValue(double coordinate) {
        return Double.parseDouble(formatValue(coordinate));
    }

    double computeQuantile(double level) {
        return computeValue(STANDARD_NORMAL.inverseCumulativeProbability(level));
    }

    /** A log-normal prior is a normal distribution of the logarithm. */
    private static RealDistribution parseDistribution(String name, Parameter table) {
        return switch (name) {
            case "normal" ->
                new NormalDistribution(
                        null, table.get("mean").asDoubleIn(-MAX_MAGNITUDE, MAX_MAGNITUDE), parsePositive(table, "sd"));
            case "lognormal" ->
                new NormalDistribution(
                        null, FastMath.log(parsePositive(table, "median")), parsePositive(table, "sigma"));
            case "gamma" -> {
                double shape = parseShape(table, "shape");
                yield new GammaDistribution(null, shape, parsePositive(table, "mean") / shape, ABSOLUTE_ACCURACY);
            }
            case "beta" ->
                new BetaDistribution(null, parseShape(table, "alpha"), parseShape(table, "beta"), ABSOLUTE_ACCURACY);
            default ->
                throw table.get("distribution")
                        .createError("found '" + name
                                + "', expected one of: uniform, log_uniform, normal, lognormal, gamma, beta");
        };
    }

    private static double parseBound(
            Parameter bound, boolean isRequired, boolean isInteger, double lowerLimit, double defaultValue) {
        if (isInteger && bound.isPresent()) {
            bound.asLong();
        }
        return isRequired || bound.isPresent() ? bound.asDoubleIn(lowerLimit, MAX_MAGNITUDE) : defaultValue;
    }

    private static double parsePositive(Parameter table, String key) {
        return table.get(key).asDoubleIn(MIN_POSITIVE_VALUE, MAX_MAGNITUDE);
    }

    private static double parseShape(Parameter table, String key) {
        return table.get(key).asDoubleIn(0.01, 1e6);
    }
}
