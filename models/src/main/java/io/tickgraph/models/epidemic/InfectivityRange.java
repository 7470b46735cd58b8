package io.tickgraph.models.epidemic;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.VertexBlock;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Keeps the product of {@code infectivity} and one of {@code transmissibilities} within what an {@link ExposureFormat} holds. */
record InfectivityRange(PersonFactor infectivity, double[] transmissibilities, double otherScale) {
    /** Returns null if every product is 1, or if they are unchanged since a run that was stored with clamped products. */
    static @Nullable InfectivityRange createRange(
            Stage stage, PersonFactor infectivity, PersonFactor susceptibility, ContactStrength strength) {
        double[] transmissibilities = stage.model().get("variants").asList().stream()
                .mapToDouble(variant -> Parameters.parseMultiplier(variant.get("transmissibility")))
                .toArray();
        int changeTick = stage.findChangeTick(model -> Parameters.describeKeys(model, "infectivity", "variants"));
        return stage.hasFourthVersionIn(changeTick) && ExposureFormat.hasSource(stage)
                ? new InfectivityRange(
                        infectivity,
                        transmissibilities.length == 0 ? new double[] {1} : transmissibilities,
                        susceptibility.getScale()
                                * Arrays.stream(strength.layerFactors()).max().orElse(1))
                : null;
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
        if (product == 0 || (product >= ExposureFormat.MIN_INFECTIVITY && product <= ExposureFormat.MAX_INFECTIVITY)) {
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
