package io.tickgraph.models.epidemic;

import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.WakeFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The signal types of the per-tick method, for a stage and its parent. Every scenario declares {@code contact} and {@code
 * exposure}. A type with a larger payload follows once a stage needs it, since a fork can only append types.
 */
record SignalTypes(SignalType counted, BySendingTick<SignalType> detailed) {
    /** Also adds the stages to {@code tracingTypes}, in the order on which stored runs depend. */
    static SignalTypes declareTypes(
            Configuration configuration, Recipients recipients, ExposureFunction function, TracingTypes tracingTypes) {
        TransmissionTable table = recipients.table();
        InfectionTrial trial = recipients.trial();
        RecipientBound scale = RecipientBound.createBound(trial, recipients.variants());
        ModelBuilder builder = configuration.builder();
        WakeFunction bound = HazardBound.computeBound(function, table, trial);
        var detailedBySize = new HashMap<Integer, SignalType>();
        IntFunction<SignalType> declareDetailed = sizeBytes -> detailedBySize.computeIfAbsent(sizeBytes, _ -> {
            SignalType.Builder type = builder.addSignalType(
                            sizeBytes == Exposure.PAYLOAD_BYTES ? "exposure" : "exposure_" + sizeBytes, sizeBytes)
                    .withEdgeFunction(function, bound)
                    .deliverToWakingOnly()
                    .wakeWithProbability(trial.stream(), 1)
                    .dropUnlessWoken();
            return (scale == null ? type : type.scaleWakeBy(scale))
                    .buildUncombined(ExposureFormat.countWords(sizeBytes));
        });
        // A fork applies its weight_scale and infectivity to the signals that its parent counted.
        double countedStrength = Math.max(
                function.restrictions().current().minStrength(),
                function.strength().layerFactors()[0] * Math.max(1, function.computeCountedInfectivity()));
        SignalType counted = builder.addSignalType("contact", 0)
                .deliverToWakingOnly()
                .wakeWithProbability(
                        trial.stream(),
                        countedStrength
                                * IntStream.range(0, table.classCount())
                                        .mapToDouble(contactClass -> trial.computeHazardBound(table, contactClass))
                                        .max()
                                        .orElse(0))
                .buildCombined();
        var detailed = new ArrayList<>(List.of(declareDetailed.apply(Exposure.PAYLOAD_BYTES)));
        for (Stage stage : configuration.stage().listLineage()) {
            var format = ExposureFormat.selectFormat(configuration.withStage(stage));
            detailed.add(declareDetailed.apply(format.payloadBytes()));
            tracingTypes.addStage(stage);
        }
        return new SignalTypes(
                counted,
                new BySendingTick<>(
                        configuration.stage().firstTick(), detailed.getLast(), detailed.get(detailed.size() - 2)));
    }
}
