package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import java.util.List;
import java.util.stream.Stream;

/**
 * Isolation of detected cases and tracing of their contacts.
 *
 * @param usesIsolation whether anyone can be isolated, by this stage or by an ancestor
 */
record CaseResponse(
        PersonFields fields,
        boolean usesIsolation,
        boolean usesTracing,
        boolean[] detectedStates,
        TickCache<CaseRule[]> isolationRules,
        BySendingTick<TracingRules> tracing,
        BySendingTick<SignalType> tracingSignal) {
    private record TracingFunction(BySendingTick<TracingRules> tracing) implements EdgeFunction {
        @Override
        public boolean apply(EdgeSignal signal) {
            return tracing.getRules(signal.getTick()).traceEdge(signal);
        }
    }

    static CaseResponse declareResponse(
            Configuration configuration,
            CaseRule[] isolationRules,
            BySendingTick<TracingRules> tracing,
            BySendingTick<SignalType> tracingSignal) {
        var detectedStates =
                new boolean[configuration.stage().disease().states().size()];
        Stream.concat(
                        Stream.of(isolationRules),
                        Stream.of(tracing.current().rules()).map(TracingRules.Rule::detection))
                .flatMapToInt(rule -> rule.states().stream())
                .forEach(state -> detectedStates[state] = true);
        return new CaseResponse(
                configuration.fields(),
                tracing.current().restrictions().usesIsolation(),
                tracing.current().rules().length + tracing.inherited().rules().length > 0,
                detectedStates,
                TickCache.indexByTick(isolationRules, CaseRule::activity),
                tracing,
                tracingSignal);
    }

    static SignalType declareSignal(SignalType.Builder signal, BySendingTick<TracingRules> tracing) {
        return signal.withEdgeFunction(new TracingFunction(tracing)).buildUncombined(1);
    }

    static List<InterventionEntry> listEntries(Stage stage) {
        return Stream.of("isolation", "tracing")
                .flatMap(type -> InterventionEntry.listEntries(stage, type).stream())
                .toList();
    }

    /** Returns a lower bound on the first tick in which someone isolates; the largest tick if nobody does. */
    static int findFirstIsolationTick(Stage stage) {
        return stage.listLineage().stream()
                .flatMap(ancestor -> listEntries(ancestor).stream())
                .mapToInt(entry -> entry.parseTicks().firstTick())
                .min()
                .orElse(Integer.MAX_VALUE);
    }

    /** Isolates a person whom a tracing signal reached. */
    void receiveTracing(Vertex person) {
        int sendingTick = person.getTick() - 1;
        int durationTicks = tracing.getRules(sendingTick).receiveSignals(person, tracingSignal.getRules(sendingTick));
        if (durationTicks > 0) {
            fields.extendIsolation(person, durationTicks);
        }
    }

    /** Applies the rules to a person who enters {@code state}. */
    void handleEntry(Vertex person, int state) {
        if (!detectedStates[state]) {
            return;
        }
        for (CaseRule rule : isolationRules.getValue(person.getTick())) {
            if (rule.detectsEntry(person, state) && rule.members().test(person)) {
                fields.extendIsolation(person, rule.durationTicks());
            }
        }
        TracingRules.Rule[] tracingRules = tracing.current().rules();
        int ruleMask = 0;
        for (int index = 0; index < tracingRules.length; index++) {
            ruleMask |= tracingRules[index].detection().detectsEntry(person, state) ? 1 << index : 0;
        }
        if (ruleMask != 0) {
            tracing.current().sendSignal(person, tracingSignal.current(), ruleMask);
        }
    }
}
