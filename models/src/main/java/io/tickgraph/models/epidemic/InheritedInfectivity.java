package io.tickgraph.models.epidemic;

import io.tickgraph.api.Parameter;
import io.tickgraph.api.ScenarioHistory;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies a fork's {@code infectivity} and {@code transmissibility} to the signals in transit, whose payloads have the
 * product of the parent's. By variant, the new product is the old one times {@code scales}, plus {@code constants}.
 */
record InheritedInfectivity(double[] scales, double[] constants) {
    private static final String KEY = "infectivity";

    /** The numbers of a stage, multiplied out by variant, and its factors that differ between people. */
    private record Factors(double[] constantsByVariant, List<Parameter> individual) {
        static Factors parseFactors(Stage stage) {
            List<Parameter> factors = List.copyOf(
                    PersonFactor.mapFactors(stage.model().get(KEY), KEY).values());
            double constant = factors.stream()
                    .filter(factor -> factor.getKind() != Parameter.Kind.TABLE)
                    .mapToDouble(Parameters::parseMultiplier)
                    .reduce(1, (left, right) -> left * right);
            List<Parameter> variants = stage.model().get("variants").asList();
            return new Factors(
                    variants.isEmpty()
                            ? new double[] {constant}
                            : variants.stream()
                                    .mapToDouble(variant ->
                                            constant * Parameters.parseMultiplier(variant.get("transmissibility")))
                                    .toArray(),
                    factors.stream()
                            .filter(factor -> factor.getKind() == Parameter.Kind.TABLE)
                            .toList());
        }
    }

    /** Returns null unless the stage is a fork that changes the product for a variant of its parent. */
    static @Nullable InheritedInfectivity parseChange(Configuration configuration) {
        Stage stage = configuration.stage();
        if (stage.parent() == null) {
            return null;
        }
        Factors before = Factors.parseFactors(stage.parent());
        Factors after = Factors.parseFactors(stage);
        int variantCount = before.constantsByVariant.length;
        boolean hasSameIndividual = stage.hasFourthVersion()
                ? Parameters.areEqual(sortFactors(before.individual), sortFactors(after.individual))
                : Parameters.areEqual(before.individual, after.individual);
        if ((hasSameIndividual
                        && IntStream.range(0, variantCount)
                                .allMatch(variant ->
                                        before.constantsByVariant[variant] == after.constantsByVariant[variant]))
                || !configuration
                        .builder()
                        .requireCorrectedRule(
                                "a fork's change of 'infectivity' or 'transmissibility'",
                                ScenarioHistory.SECOND_VERSION)) {
            return null;
        }
        var change = new InheritedInfectivity(new double[variantCount], new double[variantCount]);
        for (int variant = 0; variant < variantCount; variant++) {
            double constant = after.constantsByVariant[variant];
            if (after.individual.isEmpty() || constant == 0) {
                change.constants[variant] = ExposureFormat.getInfectivity(ExposureFormat.encodeSource(0, constant));
            } else if (hasSameIndividual && before.constantsByVariant[variant] > 0) {
                change.scales[variant] = constant / before.constantsByVariant[variant];
            } else {
                throw stage.model()
                        .get(KEY)
                        .createError(
                                "the signals in transit at a fork have only the product of the parent's 'infectivity' and"
                                        + " 'transmissibility', so a fork cannot add or change a factor that differs between people, nor"
                                        + " raise a product of 0 that has such a factor. Change the numbers in the product, or add a"
                                        + " closure with 'where' and 'factor'");
            }
        }
        return change;
    }

    private static List<Parameter> sortFactors(List<Parameter> factors) {
        return factors.stream()
                .sorted(Comparator.comparing(Parameters::describeNode))
                .toList();
    }

    /** {@code payload} is 0 for a signal without one. A variant that the fork added has no signal in transit. */
    double computeInfectivity(long payload) {
        int variant = ExposureFormat.getPayloadVariant(payload);
        return variant < scales.length
                ? ExposureFormat.getInfectivity(payload) * scales[variant] + constants[variant]
                : 0;
    }
}
