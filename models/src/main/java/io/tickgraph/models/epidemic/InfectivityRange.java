package io.tickgraph.models.epidemic;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.VertexBlock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the product of {@code infectivity} and one of {@code transmissibilities} within what an {@link ExposureFormat} holds.
 *
 * @param checkedVariants omits those whose product is unchanged since a run that was stored with clamped products
 */
record InfectivityRange(
        PersonFactor infectivity, double[] transmissibilities, BitSet checkedVariants, double otherScale) {
    /** Returns null if every product is 1, or if no variant is checked. */
    static @Nullable InfectivityRange createRange(
            Stage stage, PersonFactor infectivity, PersonFactor susceptibility, ContactStrength strength) {
        double[] transmissibilities = parseTransmissibilities(stage.model());
        var checkedVariants = new BitSet();
        IntStream.range(0, transmissibilities.length)
                .filter(variant ->
                        stage.hasFourthVersionIn(stage.findChangeTick(model -> describeProduct(model, variant))))
                .forEach(checkedVariants::set);
        return !checkedVariants.isEmpty() && ExposureFormat.hasSource(stage)
                ? new InfectivityRange(
                        infectivity,
                        transmissibilities,
                        checkedVariants,
                        susceptibility.getScale()
                                * Arrays.stream(strength.layerFactors()).max().orElse(1))
                : null;
    }

    private static double[] parseTransmissibilities(Parameter model) {
        double[] transmissibilities = model.get("variants").asList().stream()
                .mapToDouble(variant -> Parameters.parseMultiplier(variant.get("transmissibility")))
                .toArray();
        return transmissibilities.length == 0 ? new double[] {1} : transmissibilities;
    }

    private static Object describeProduct(Parameter model, int variant) {
        return List.of(
                Parameters.describeKeys(model, "infectivity"),
                Arrays.stream(parseTransmissibilities(model)).skip(variant).findFirst());
    }

    /** Fails a run in its first tick instead of when the person first sends a signal. */
    void checkPeople(VertexBlock block) {
        double[] infectivities = infectivity.readValues(block);
        for (int row = 0; row < block.getRowCount(); row++) {
            for (int variant = 0; variant < transmissibilities.length; variant++) {
                computeProduct(block, row, infectivities[row], variant);
            }
        }
    }

    /** Rounds the lower tail of a drawn factor up to the smallest product, and throws for any other outside the range. */
    double computeProduct(VertexBlock block, int row, double rowInfectivity, int variant) {
        double product = rowInfectivity * transmissibilities[variant];
        if (!checkedVariants.get(variant)
                || product == 0
                || (product >= ExposureFormat.MIN_INFECTIVITY && product <= ExposureFormat.MAX_INFECTIVITY)) {
            return product;
        }
        if (product < ExposureFormat.MIN_INFECTIVITY
                && infectivity.getResolution(block.getVertex(row), otherScale) * transmissibilities[variant]
                        >= ExposureFormat.MIN_INFECTIVITY) {
            return ExposureFormat.MIN_INFECTIVITY;
        }
        throw new InvalidInputException("The product of 'infectivity' and 'transmissibility' is " + product
                + " for the person with id=" + block.getVertex(row).getId()
                + ", expected 0 or 2.4e-10..4.2e9. Move its scale into 'weight_scale' or 'probability'");
    }
}
