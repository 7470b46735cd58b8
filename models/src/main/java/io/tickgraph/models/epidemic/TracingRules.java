package io.tickgraph.models.epidemic;

import io.tickgraph.api.EdgeSignal;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.VertexBlock;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tracing interventions of one stage. They follow the edges on which a contact takes place: no self-loop, none that {@link EdgeTimes#isTraceable} excludes, and none
 * whose strength is 0 in the tick in which the case is handled. Isolation does not count, since it begins with the detection.
 *
 * <p>A signal is encoded as an {@link Exposure} whose index has bit i for rule i. If no closure depends on the sender,
 * the payload is that index alone.
 */
record TracingRules(
        Rule[] rules,
        ContactStrength strength,
        @Nullable EdgeTimes times,
        Restrictions restrictions,
        boolean describesSender) {
    private static final int MAX_RULE_COUNT = Byte.SIZE;

    /** Each contact of a detected case on one of {@code layers} is traced with {@code contactProbability}. */
    record Rule(CaseRule detection, BitSet layers, double contactProbability, RandomStream contactStream) {}

    static TracingRules declareRules(Configuration configuration, Restrictions restrictions) {
        Stage stage = configuration.stage();
        Rule[] rules = Stream.of(CaseRule.declareRules(configuration, "tracing"))
                .map(rule -> new Rule(
                        rule,
                        stage.layers().parseSet(rule.entry().table().get("layers")),
                        rule.entry().table().get("contact_probability").asDoubleIn(0, 1, 1),
                        rule.entry().declareStream(configuration, "contact")))
                .toArray(Rule[]::new);
        if (rules.length > MAX_RULE_COUNT) {
            throw rules[MAX_RULE_COUNT]
                    .detection()
                    .entry()
                    .table()
                    .createError(
                            "expected at most " + MAX_RULE_COUNT + " tracing interventions, found " + rules.length);
        }
        if (rules.length > 0) {
            configuration.builder().requireCorrectedRule("tracing along closed edges and self-loops");
        }
        return new TracingRules(
                rules,
                ContactStrength.parseStrength(stage, configuration.builder().getGraph()),
                EdgeTimesParser.parseTimes(stage, configuration.builder().getGraph()),
                restrictions,
                computePayloadBytes(stage, restrictions.format()) > 1);
    }

    static int computePayloadBytes(Stage stage, ExposureFormat format) {
        boolean dependsOnSender = format.isExtended()
                || InterventionEntry.listEntries(stage, "closure").stream().anyMatch(InterventionEntry::isTargeted);
        return dependsOnSender
                        && !InterventionEntry.listEntries(stage, "tracing").isEmpty()
                ? format.payloadBytes()
                : 1;
    }

    void sendSignals(VertexBlock senders, SignalType type, long[] ruleMasks) {
        if (describesSender) {
            senders.broadcast(
                    type, restrictions.format().addProfiles(senders, restrictions.encodePayloads(senders, ruleMasks)));
        } else {
            senders.broadcast(type, ruleMasks);
        }
    }

    boolean traceEdge(EdgeSignal signal) {
        long payload = signal.getPayload(0);
        int ruleMask = describesSender ? Exposure.getIndex(payload) : (int) payload;
        int layer = restrictions.layers().getIndex(signal);
        int tracedMask = 0;
        for (int index = 0; index < rules.length; index++) {
            Rule rule = rules[index];
            if ((ruleMask & (1 << index)) != 0
                    && rule.layers().get(layer)
                    && signal.drawDouble(rule.contactStream()) < rule.contactProbability()) {
                tracedMask |= 1 << index;
            }
        }
        if (tracedMask == 0
                || signal.getSourceId() == signal.getTargetId()
                || (times != null && !times.isTraceable(signal, signal.getTick()))) {
            return false;
        }
        return restrictions.restrictSignal(signal, layer, strength.computeStrength(signal, layer), tracedMask, true);
    }

    /** Returns the rules by which {@code signals} reach each of their recipients. */
    long[] combineRuleMasks(ReceivedSignals signals) {
        double[] factors = new double[signals.getCount()];
        Arrays.fill(factors, 1);
        signals.applyRestrictions(restrictions, true, factors);
        long[] ruleMasks = signals.recipients().createColumn();
        for (int position = 0; position < factors.length; position++) {
            ruleMasks[signals.getRow(position)] |=
                    factors[position] > 0 ? Exposure.getIndex(signals.getWord(position)) : 0;
        }
        return ruleMasks;
    }

    /** Returns for each row the longest duration for which the rules in its element of {@code ruleMasks} make it isolate; 0 if none. */
    long[] findDurations(VertexBlock block, long[] ruleMasks) {
        long[] durations = block.createColumn();
        for (int index = 0; index < rules.length; index++) {
            CaseRule rule = rules[index].detection();
            long[] members = rule.members().flagMembers(block);
            for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
                durations[row] =
                        Math.max(durations[row], ((ruleMasks[row] >>> index) & members[row]) * rule.durationTicks());
            }
        }
        return durations;
    }
}
