package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The protection that one variant or vaccine gives.
 *
 * @param acquisition the field that holds the tick of the latest acquisition plus one, or 0
 * @param againstInfection the initial protection, by variant
 * @param againstSeverity the initial protection, by variant
 * @param remainingShares 0, then what remains after each of the first ticks
 */
record Immunity(
        Field acquisition,
        double[] againstInfection,
        double minAgainstInfection,
        double[] againstSeverity,
        double halfLifeTicks,
        double[] remainingShares) {
    private static final int TABULATED_TICK_COUNT = 4096;

    static Immunity[] parseAll(Configuration configuration, List<String> variantNames) {
        List<String> sources = listSources(configuration.stage());
        var immunities = new ArrayList<Immunity>();
        for (Parameter entry : configuration.stage().model().get("immunity").asList()) {
            double halfLifeTicks = entry.get("half_life").asDoubleIn(1e-3, Double.MAX_VALUE, Double.POSITIVE_INFINITY);
            double[] shares = IntStream.range(-1, TABULATED_TICK_COUNT)
                    .mapToDouble(ticks -> ticks < 0 ? 0 : computeShare(ticks, halfLifeTicks))
                    .toArray();
            double[] againstInfection =
                    parseProtection(entry.get(Parameters.requireExclusiveKey(entry, "protection")), variantNames);
            double[] againstSeverity = parseProtection(entry.get("severe_protection"), variantNames);
            Parameters.parseNames(entry.get("source"), sources).stream()
                    .forEach(source -> immunities.add(new Immunity(
                            declareField(configuration, sources.get(source)),
                            againstInfection,
                            Arrays.stream(againstInfection).min().orElseThrow(),
                            againstSeverity,
                            halfLifeTicks,
                            shares)));
        }
        return immunities.toArray(Immunity[]::new);
    }

    /** Returns the names of the variants, and of the vaccines of all stages. */
    static List<String> listSources(Stage stage) {
        List<String> vaccines = stage.computeInherited(
                Immunity.class,
                List.of(),
                (ancestor, earlier) -> Stream.concat(
                                earlier.stream(),
                                InterventionEntry.listEntries(ancestor, "vaccination").stream()
                                        .map(entry -> entry.table().get("vaccine"))
                                        .filter(Parameter::isPresent)
                                        .map(Parameter::asString))
                        .distinct()
                        .toList());
        return Stream.concat(Variants.parseNames(stage).stream(), vaccines.stream())
                .distinct()
                .toList();
    }

    static Field declareField(Configuration configuration, String source) {
        return configuration.declarations().declareField("immunity_" + source, FieldType.INT32);
    }

    /** Returns the field of the vaccine that {@code parameter} names, which must give some immunity. */
    static Field parseVaccine(Configuration configuration, Parameter parameter) {
        String name = parameter.asString();
        if (configuration.stage().model().get("immunity").asList().stream()
                .flatMap(entry -> Parameters.getElements(entry.get("source")).stream())
                .noneMatch(source -> source.asString().equals(name))) {
            throw parameter.createError("no element of model.immunity has source = '" + name + "'");
        }
        return declareField(configuration, name);
    }

    private static double[] parseProtection(Parameter parameter, List<String> variantNames) {
        return Parameters.parseByName(
                parameter, variantNames.isEmpty() ? List.of("") : variantNames, value -> value.asDoubleIn(0, 1, 0), 0);
    }

    private static double computeShare(int elapsedTicks, double halfLifeTicks) {
        return StrictMath.pow(0.5, elapsedTicks / halfLifeTicks);
    }

    /** Returns the share of the initial protection in {@code tick}, for a value of the field {@link #acquisition}. */
    double getShare(long acquisitionValue, int tick) {
        // Without an acquisition, the index is 0. A branch on that would be unpredictable.
        int index = (int) ((tick + 2 - acquisitionValue) & (-acquisitionValue >> (Long.SIZE - 1)));
        return index < remainingShares.length ? remainingShares[index] : computeShare(index - 1, halfLifeTicks);
    }

    double[] readShares(VertexBlock block) {
        long[] acquisitionValues = block.readLongs(acquisition);
        double[] shares = block.createDoubleColumn();
        int tick = block.getTick();
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            shares[row] = getShare(acquisitionValues[row], tick);
        }
        return shares;
    }
}
