package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.VertexAttribute;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import io.tickgraph.api.bulk.BulkBlock;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The {@code infectivity} or {@code susceptibility} of a person. */
interface PersonFactor {
    double getValue(VertexState person);

    default double[] readValues(VertexBlock block) {
        double[] values = block.createDoubleColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            values[row] = getValue(block.getVertex(row));
        }
        return values;
    }

    double getMaxValue();

    /** Returns an upper bound on the value of {@code person} at any age. */
    default double getMaxLifetimeValue(VertexState person) {
        return getValue(person);
    }

    default double[] readMaxLifetimeValues(VertexBlock block) {
        double[] values = block.createDoubleColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            values[row] = getMaxLifetimeValue(block.getVertex(row));
        }
        return values;
    }

    /** Returns the largest value that the scenario itself suggests. */
    default double getScale() {
        return getMaxValue();
    }

    /**
     * Returns the smallest value that a signal must distinguish from 0: for a drawn factor, a fraction of its mean.
     *
     * @param otherScale the scale of the hazard's other multipliers, which may offset small values
     */
    default double getResolution(VertexState person, double otherScale) {
        return getValue(person);
    }

    /** Parses {@code modelKey} of the {@code [model]} table. */
    static PersonFactor parseFactor(Configuration configuration, String modelKey) {
        return parseFactor(
                configuration, modelKey, configuration.stage().model().get(modelKey), modelKey);
    }

    /** Returns the factors of the product {@code parameter} in order, by their path below {@code path}. */
    static Map<String, Parameter> mapFactors(Parameter parameter, String path) {
        if (parameter.getKind() != Parameter.Kind.LIST) {
            return Map.of(path, parameter);
        }
        var factors = new LinkedHashMap<String, Parameter>();
        List<Parameter> elements = parameter.asList();
        for (int index = 0; index < elements.size(); index++) {
            factors.putAll(mapFactors(elements.get(index), path + "." + index));
        }
        return factors;
    }

    private static PersonFactor parseFactor(
            Configuration configuration, String modelKey, Parameter parameter, String path) {
        List<VertexAttribute> attributes = configuration.stage().attributes();
        if (parameter.getKind() == Parameter.Kind.LIST) {
            List<Parameter> elements = Parameters.getElements(parameter);
            if (elements.size() > Product.MAX_FACTOR_COUNT) {
                throw parameter.createError(
                        "expected at most " + Product.MAX_FACTOR_COUNT + " factors, found " + elements.size());
            }
            return IntStream.range(0, elements.size())
                    .mapToObj(index -> parseFactor(configuration, modelKey, elements.get(index), path + "." + index))
                    .reduce(Product::new)
                    .orElseThrow();
        }
        String key = parameter.getKind() == Parameter.Kind.TABLE
                ? Parameters.requireExclusiveKey(parameter, "by", "attribute", "distribution")
                : "";
        return switch (key) {
            case "attribute" -> FromAttribute.parseFactor(parameter, configuration.stage());
            case "distribution" ->
                new Drawn(
                        parseQuantiles(parameter),
                        FactorStreams.declareStream(configuration, modelKey, path),
                        configuration.declarations().findField(Demography.BIRTH_TICK_NAME));
            default -> new Stratified(StratifiedValue.parseValue(parameter, attributes, Parameters::parseMultiplier));
        };
    }

    private static float[] parseQuantiles(Parameter table) {
        boolean isGamma = Parameters.parseKeyword(table.get("distribution"), List.of("gamma", "lognormal")) == 0;
        ContinuousDistribution distribution =
                isGamma ? DwellParser.parseGamma(table) : DwellParser.parseLogNormal(table);
        var quantiles = new float[1 << Drawn.QUANTILE_BITS];
        for (int index = 0; index < quantiles.length; index++) {
            quantiles[index] = Math.min(
                    (float) Parameters.MAX_MULTIPLIER, distribution.computeQuantile((index + 0.5) / quantiles.length));
        }
        return quantiles;
    }

    record Stratified(StratifiedValue value) implements PersonFactor {
        @Override
        public double getValue(VertexState person) {
            return value.getValue(person);
        }

        @Override
        public double[] readValues(VertexBlock block) {
            return value.readValues(block);
        }

        @Override
        public double getMaxLifetimeValue(VertexState person) {
            return value.attribute() != null && CurrentAge.isCurrentAge(value.attribute())
                    ? getMaxValue()
                    : getValue(person);
        }

        @Override
        public double getMaxValue() {
            return Arrays.stream(value.values()).max().orElse(0);
        }
    }

    /** One of {@code quantiles}, drawn once per person. */
    record Drawn(
            float[] quantiles,
            RandomStream stream,
            @Nullable Field birthTick,
            double mean) implements PersonFactor {
        private static final int QUANTILE_BITS = 12;

        /** An infectivity has 11 significant bits. */
        private static final double RELATIVE_RESOLUTION = 0x1p-10;

        Drawn(float[] quantiles, RandomStream stream, @Nullable Field birthTick) {
            this(
                    quantiles,
                    stream,
                    birthTick,
                    IntStream.range(0, quantiles.length)
                                    .mapToDouble(index -> quantiles[index])
                                    .reduce(0, Double::sum)
                            / quantiles.length);
        }

        @Override
        public double getResolution(VertexState person, double otherScale) {
            return mean * RELATIVE_RESOLUTION;
        }

        @Override
        public double getValue(VertexState person) {
            return quantiles[
                    (int) (stream.draw(
                                    person.getId(),
                                    birthTick == null ? 0 : Math.max(0, (int) person.getLong(birthTick)),
                                    0)
                            >>> (Long.SIZE - QUANTILE_BITS))];
        }

        @Override
        public double[] readValues(VertexBlock block) {
            int rowCount = block.getRowCount();
            long[] zeros = block.createColumn();
            long[] ticks = birthTick == null ? zeros : block.readLongs(birthTick);
            for (int row = 0; birthTick != null && row < rowCount; row++) {
                ticks[row] = Math.max(0, ticks[row]);
            }
            long[] draws = BulkBlock.of(block).drawLongs(stream, ticks, zeros, 0);
            double[] values = block.createDoubleColumn();
            for (int row = 0; row < rowCount; row++) {
                values[row] = quantiles[(int) (draws[row] >>> (Long.SIZE - QUANTILE_BITS))];
            }
            return values;
        }

        @Override
        public double[] readMaxLifetimeValues(VertexBlock block) {
            return readValues(block);
        }

        @Override
        public double getMaxValue() {
            return quantiles[quantiles.length - 1];
        }
    }

    record FromAttribute(VertexAttribute attribute, double max) implements PersonFactor {
        private static FromAttribute parseFactor(Parameter table, Stage stage) {
            VertexAttribute attribute = Attributes.parseVertexAttribute(table.get("attribute"), stage.attributes());
            Attributes.checkNumeric(table.get("attribute"), attribute);
            return new FromAttribute(
                    attribute, table.get("max").asDoubleIn(0, Parameters.MAX_MULTIPLIER, Parameters.MAX_MULTIPLIER));
        }

        @Override
        public double getScale() {
            return max < Parameters.MAX_MULTIPLIER ? max : 1;
        }

        @Override
        public double getResolution(VertexState person, double otherScale) {
            return Math.max(getValue(person), Math.min(max, 1 / Math.max(1, otherScale)) * Drawn.RELATIVE_RESOLUTION);
        }

        @Override
        public double getValue(VertexState person) {
            double value = CurrentAge.getDouble(person, attribute);
            if (!(value >= 0 && value <= max)) {
                throw new InvalidInputException("The attribute '" + attribute.name() + "' is " + value
                        + ", expected a factor between 0 and " + max);
            }
            return value;
        }

        @Override
        public double getMaxLifetimeValue(VertexState person) {
            return CurrentAge.isCurrentAge(attribute) ? max : getValue(person);
        }

        @Override
        public double getMaxValue() {
            return max;
        }
    }

    record Product(PersonFactor left, PersonFactor right) implements PersonFactor {
        private static final int MAX_FACTOR_COUNT = 8;

        @Override
        public double getValue(VertexState person) {
            return left.getValue(person) * right.getValue(person);
        }

        @Override
        public double getScale() {
            return left.getScale() * right.getScale();
        }

        @Override
        public double getResolution(VertexState person, double otherScale) {
            return left.getResolution(person, otherScale) * right.getResolution(person, otherScale);
        }

        @Override
        public double getMaxLifetimeValue(VertexState person) {
            return left.getMaxLifetimeValue(person) * right.getMaxLifetimeValue(person);
        }

        @Override
        public double getMaxValue() {
            return left.getMaxValue() * right.getMaxValue();
        }
    }
}
