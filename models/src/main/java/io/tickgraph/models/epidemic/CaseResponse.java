package io.tickgraph.models.epidemic;

import io.tickgraph.api.Combiner;
import io.tickgraph.api.EdgeFunction;
import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Reduction;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Trigger;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexView;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Isolation of detected cases and tracing of their contacts. All rules share one detection draw, so that rules with
 * equal probabilities act on the same cases. Bit i of a tracing signal stands for tracing rule i.
 */
record CaseResponse(
        PersonFields fields,
        Rule[] isolationRules,
        TracingRule[] tracingRules,
        RandomStream detectionStream,
        SignalType tracingSignal) {
    private static final int MAX_TRACING_RULE_COUNT = Byte.SIZE;

    /** A person who enters one of {@code states} is detected with {@code probability}. {@code members} isolate. */
    record Rule(Trigger trigger, BitSet states, double probability, Predicate<VertexView> members, int durationTicks) {
        private static Rule declareRule(InterventionEntry entry) {
            Parameter table = entry.table();
            return new Rule(
                    entry.declareTrigger(TriggerRule.Wake.NEVER),
                    Parameters.parseNames(
                            table.get("states"), entry.configuration().disease().states()),
                    table.get("probability").asDoubleIn(0, 1, 1),
                    entry.declareMembers(),
                    table.get("duration").asIntIn(1, Integer.MAX_VALUE));
        }
    }

    /** Each edge of a detected case on one of {@code layers} is traced with {@code contactProbability}. */
    record TracingRule(Rule rule, BitSet layers, double contactProbability, RandomStream contactStream) {
        private static TracingRule declareRule(InterventionEntry entry) {
            return new TracingRule(
                    Rule.declareRule(entry),
                    entry.configuration().layers().parseSet(entry.table().get("layers")),
                    entry.table().get("contact_probability").asDoubleIn(0, 1, 1),
                    entry.declareStream("contact"));
        }
    }

    private record TracingFunction(TracingRule[] rules, Layers layers) implements EdgeFunction {
        @Override
        public boolean apply(EdgeSignal signal) {
            long tracedMask = 0;
            for (int index = 0; index < rules.length; index++) {
                TracingRule rule = rules[index];
                if ((signal.getPayload(0) & (1L << index)) != 0
                        && rule.layers().get(layers.getIndex(signal))
                        && signal.drawDouble(rule.contactStream()) < rule.contactProbability()) {
                    tracedMask |= 1L << index;
                }
            }
            signal.setWord(0, tracedMask);
            return tracedMask != 0;
        }
    }

    static CaseResponse declareResponse(Configuration configuration) {
        List<InterventionEntry> tracingEntries = InterventionEntry.listEntries(configuration, "tracing");
        if (tracingEntries.size() > MAX_TRACING_RULE_COUNT) {
            throw tracingEntries
                    .getLast()
                    .table()
                    .createError("expected at most " + MAX_TRACING_RULE_COUNT + " tracing interventions, found "
                            + tracingEntries.size());
        }
        TracingRule[] tracingRules =
                tracingEntries.stream().map(TracingRule::declareRule).toArray(TracingRule[]::new);
        ModelBuilder builder = configuration.builder();
        return new CaseResponse(
                configuration.fields(),
                InterventionEntry.listEntries(configuration, "isolation").stream()
                        .map(Rule::declareRule)
                        .toArray(Rule[]::new),
                tracingRules,
                builder.addRandomStream("detection"),
                builder.addSignalType("tracing", 1)
                        .withEdgeFunction(new TracingFunction(tracingRules, configuration.layers()))
                        .buildCombined(Combiner.ofBounded(Reduction.OR, (1 << MAX_TRACING_RULE_COUNT) - 1)));
    }

    boolean hasRules() {
        return isolationRules.length + tracingRules.length > 0;
    }

    /** Isolates a person whom a tracing signal reached. */
    void receiveTracing(Vertex person) {
        for (int index = 0; index < tracingRules.length; index++) {
            Rule rule = tracingRules[index].rule();
            if ((person.getCombined(tracingSignal, 0) & (1L << index)) != 0
                    && rule.members().test(person)) {
                fields.extendIsolation(person, rule.durationTicks());
            }
        }
    }

    /** Applies the rules to a person who enters {@code state}. */
    void handleEntry(Vertex person, int state) {
        for (Rule rule : isolationRules) {
            if (isDetected(person, state, rule) && rule.members().test(person)) {
                fields.extendIsolation(person, rule.durationTicks());
            }
        }
        long tracingMask = 0;
        for (int index = 0; index < tracingRules.length; index++) {
            if (isDetected(person, state, tracingRules[index].rule())) {
                tracingMask |= 1L << index;
            }
        }
        if (tracingMask != 0) {
            person.broadcast(tracingSignal, tracingMask);
        }
    }

    private boolean isDetected(Vertex person, int state, Rule rule) {
        return rule.states().get(state)
                && person.isActive(rule.trigger())
                && person.drawDouble(detectionStream) < rule.probability();
    }
}
