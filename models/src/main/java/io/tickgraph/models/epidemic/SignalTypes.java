package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.WakeFunction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The signal types of a stage and of its parent. Every scenario declares {@code tracing}, {@code contact} and
 * {@code exposure}. A type with a larger payload follows once a stage needs it, since a fork can only append types.
 */
record SignalTypes(SignalType counted, BySendingTick<SignalType> detailed, BySendingTick<SignalType> tracing) {
    private record TracingFunction(BySendingTick<TracingRules> rules) implements EdgeFunction {
        @Override
        public boolean apply(EdgeSignal signal) {
            return rules.getRules(signal.getTick()).traceEdge(signal);
        }
    }

    static SignalTypes declareTypes(
            Configuration configuration,
            TransmissionTable table,
            InfectionTrial trial,
            ExposureFunction function,
            BySendingTick<TracingRules> tracingRules,
            @Nullable Variants variants) {
        RecipientBound scale = RecipientBound.createBound(trial, variants);
        ModelBuilder builder = configuration.builder();
        WakeFunction bound = HazardBound.computeBound(function, table, trial);
        var tracingBySize = new HashMap<Integer, SignalType>();
        var detailedBySize = new HashMap<Integer, SignalType>();
        IntFunction<SignalType> declareTracing = sizeBytes -> tracingBySize.computeIfAbsent(
                sizeBytes,
                _ -> builder.addSignalType(sizeBytes == 1 ? "tracing" : "tracing_" + sizeBytes, sizeBytes)
                        .withEdgeFunction(new TracingFunction(tracingRules))
                        .buildUncombined(countWords(sizeBytes)));
        IntFunction<SignalType> declareDetailed = sizeBytes -> detailedBySize.computeIfAbsent(sizeBytes, _ -> {
            SignalType.Builder type = builder.addSignalType(
                            sizeBytes == Exposure.PAYLOAD_BYTES ? "exposure" : "exposure_" + sizeBytes, sizeBytes)
                    .withEdgeFunction(function, bound)
                    .deliverToWakingOnly()
                    .wakeWithProbability(trial.stream(), 1)
                    .dropUnlessWoken();
            return (scale == null ? type : type.scaleWakeBy(scale)).buildUncombined(countWords(sizeBytes));
        });
        var tracing = new ArrayList<>(List.of(declareTracing.apply(1)));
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
            tracing.add(declareTracing.apply(TracingRules.computePayloadBytes(stage, format)));
        }
        int firstTick = configuration.stage().firstTick();
        return new SignalTypes(
                counted,
                new BySendingTick<>(firstTick, detailed.getLast(), detailed.get(detailed.size() - 2)),
                new BySendingTick<>(firstTick, tracing.getLast(), tracing.get(tracing.size() - 2)));
    }

    private static int countWords(int payloadBytes) {
        return payloadBytes > Exposure.PAYLOAD_BYTES ? 2 : 1;
    }
}
