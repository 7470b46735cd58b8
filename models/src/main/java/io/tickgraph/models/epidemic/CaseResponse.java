package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.VertexBlock;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Isolation of detected cases and tracing of their contacts.
 *
 * @param usesIsolation whether anyone can be isolated, by this stage or by an ancestor
 * @param livingFlags by state, 0 for those of {@link Demography#parseExcludedStates}, and otherwise 1
 */
record CaseResponse(
        PersonFields fields,
        boolean usesIsolation,
        boolean usesTracing,
        long[] detectedFlags,
        long[] livingFlags,
        TickCache<CaseRule[]> isolationRules,
        BySendingTick<TracingRules> tracing,
        BySendingTick<SignalType> tracingSignal,
        @Nullable Testing testing,
        CaseCounters counters) {
    record CaseCounters(
            Counting counting,
            @Nullable Counter detected,
            @Nullable Counter traced,
            @Nullable Counter isolated) {}

    static CaseResponse declareResponse(
            Configuration configuration,
            @Nullable Testing testing,
            CaseRule[] isolationRules,
            BySendingTick<TracingRules> tracing,
            BySendingTick<SignalType> tracingSignal) {
        List<CaseRule> rules = Stream.concat(
                        Stream.of(isolationRules),
                        Stream.of(tracing.current().rules()).map(TracingRules.Rule::detection))
                .toList();
        Counting counting = configuration.counting();
        if (counting.findCounter("detected") != null
                && Stream.of(isolationRules)
                        .anyMatch(rule ->
                                !rule.followsTests() && rule.members().filter().conditions().length > 0)) {
            configuration
                    .builder()
                    .requireCorrectedRule(
                            "'detected' with the 'where' of an isolation", ScenarioHistory.SECOND_VERSION);
        }
        int stateCount = configuration.stage().disease().states().size();
        BitSet excludedStates = Demography.parseExcludedStates(configuration.stage());
        return new CaseResponse(
                configuration.fields(),
                tracing.current().restrictions().usesIsolation(),
                tracing.current().rules().length + tracing.inherited().rules().length > 0,
                Columns.tabulateFlags(
                        stateCount, state -> rules.stream().anyMatch(rule -> rule.stateFlags()[state] != 0)),
                Columns.tabulateFlags(stateCount, state -> !excludedStates.get(state)),
                // A rule's waiting cases are dismissed in the tick after its last.
                new TickCache<>(tick -> Stream.of(isolationRules)
                        .filter(rule -> rule.activity().ticks().containsTick(tick)
                                || rule.activity().ticks().containsTick(tick - 1))
                        .toArray(CaseRule[]::new)),
                tracing,
                tracingSignal,
                testing,
                new CaseCounters(
                        counting,
                        counting.findCounter("detected"),
                        counting.findCounter("traced"),
                        counting.findCounter("isolated")));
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

    /** Isolates the people whom a tracing signal reached. */
    void receiveTracing(VertexBlock block) {
        int sendingTick = block.getTick() - 1;
        SignalType type = tracingSignal.getRules(sendingTick);
        VertexBlock reached = block.selectRows(block.countSignals(type));
        if (reached.getRowCount() == 0) {
            return;
        }
        TracingRules rules = tracing.getRules(sendingTick);
        var signals = ReceivedSignals.readSignals(reached, type);
        long[] durations = rules.findDurations(signals.recipients(), rules.combineRuleMasks(signals));
        VertexBlock traced = signals.recipients().selectRows(durations);
        counters.counting.countEvents(traced, counters.traced);
        isolatePeople(traced, traced.gatherColumn(durations));
    }

    /** Applies tests and rules to people who end the tick in {@code states}, after the {@link StateChange}s {@code changes}. */
    void respondToCases(VertexBlock block, long[] states, long[] changes) {
        if (!usesIsolation && testing == null) {
            return;
        }
        long[] conditions = StateChange.flagEntries(block, changes, states, detectedFlags);
        if (testing != null) {
            testing.flagAffected(block, conditions);
        }
        for (CaseRule rule : isolationRules.getValue(block.getTick())) {
            rule.flagWaiting(block, conditions);
        }
        for (TracingRules.Rule rule : tracing.current().rules()) {
            rule.detection().flagWaiting(block, conditions);
        }
        VertexBlock affected = block.selectRows(conditions);
        if (affected.getRowCount() > 0) {
            respondToRows(affected, affected.gatherColumn(states), affected.gatherColumn(changes));
        }
    }

    /** A person who is dying does not isolate, and is a case only of a rule that lists the dead state. */
    private void respondToRows(VertexBlock block, long[] states, long[] changes) {
        long[] living = Columns.lookUp(block, livingFlags, states);
        long[] positives = testing == null
                ? block.createColumn()
                : Columns.retainFlags(block, living, testing.testPeople(block, states));
        long[] detectedByAny = Columns.copyColumn(block, positives);
        for (CaseRule rule : isolationRules.getValue(block.getTick())) {
            long[] detected = rule.flagDetected(block, states, changes, positives);
            VertexBlock cases = block.selectRows(detected);
            if (counters.detected != null) {
                cases.scatterColumn(rule.members().filter().flagMatches(cases), detected);
                Columns.addConditions(block, detected, detectedByAny);
            }
            cases.scatterColumn(rule.members().flagMembers(cases), detected);
            VertexBlock isolating =
                    block.selectRows(Columns.retainFlags(block, living, rule.admitCases(block, detected)));
            isolatePeople(isolating, Columns.createConstant(isolating, rule.durationTicks()));
        }
        TracingRules.Rule[] tracingRules = tracing.current().rules();
        long[] ruleMasks = block.createColumn();
        for (int index = 0; index < tracingRules.length; index++) {
            CaseRule rule = tracingRules[index].detection();
            long[] detected = rule.flagDetected(block, states, changes, positives);
            Columns.addConditions(block, detected, detectedByAny);
            long[] admitted = rule.admitCases(block, detected);
            for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
                ruleMasks[row] |= (admitted[row] & (detected[row] | living[row])) << index;
            }
        }
        counters.counting.countEvents(block.selectRows(detectedByAny), counters.detected);
        VertexBlock senders = block.selectRows(ruleMasks);
        if (senders.getRowCount() > 0) {
            tracing.current().sendSignals(senders, tracingSignal.current(), senders.gatherColumn(ruleMasks));
        }
    }

    private void isolatePeople(VertexBlock block, long[] durations) {
        counters.counting.countEvents(fields.extendIsolations(block, durations), counters.isolated);
    }
}
