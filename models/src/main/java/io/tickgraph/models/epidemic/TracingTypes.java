package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.SignalType;
import java.util.HashMap;
import java.util.Map;

/**
 * Declares the signal types of tracing. Every scenario has {@code tracing}. A type with a larger payload follows once a
 * stage needs it, since a fork can only append types.
 */
final class TracingTypes {
    private record TracingFunction(BySendingTick<TracingRules> rules) implements EdgeFunction {
        @Override
        public boolean apply(EdgeSignal signal) {
            return rules.getRules(signal.getTick()).traceEdge(signal);
        }
    }

    private final Configuration configuration;
    private final BySendingTick<TracingRules> rules;
    private final Map<Integer, SignalType> typesBySize = new HashMap<>();
    private SignalType current;
    private SignalType inherited;

    TracingTypes(Configuration configuration, BySendingTick<TracingRules> rules) {
        this.configuration = configuration;
        this.rules = rules;
        current = declareType(1);
        inherited = current;
    }

    /** Must be called for each stage of the lineage, earliest first. */
    void addStage(Stage stage) {
        inherited = current;
        current = declareType(
                TracingRules.computePayloadBytes(stage, ExposureFormat.selectFormat(configuration.withStage(stage))));
    }

    BySendingTick<SignalType> getTypes() {
        return new BySendingTick<>(configuration.stage().firstTick(), current, inherited);
    }

    private SignalType declareType(int sizeBytes) {
        return typesBySize.computeIfAbsent(
                sizeBytes,
                _ -> configuration
                        .builder()
                        .addSignalType(sizeBytes == 1 ? "tracing" : "tracing_" + sizeBytes, sizeBytes)
                        .withEdgeFunction(new TracingFunction(rules))
                        .buildUncombined(ExposureFormat.countWords(sizeBytes)));
    }
}
