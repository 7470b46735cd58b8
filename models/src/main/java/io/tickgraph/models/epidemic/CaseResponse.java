package io.tickgraph.models.epidemic;

import io.tickgraph.api.Counter;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Isolation of detected cases and tracing of their contacts.
 *
 * @param usesIsolation whether anyone can be isolated, by this stage or by an ancestor
 * @param excludedStates see {@link Demography#parseExcludedStates}
 */
record CaseResponse(
        PersonFields fields,
        boolean usesIsolation,
        boolean usesTracing,
        long[] detectedFlags,
        BitSet excludedStates,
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
        return new CaseResponse(
                configuration.fields(),
                tracing.current().restrictions().usesIsolation(),
                tracing.current().rules().length + tracing.inherited().rules().length > 0,
                Columns.tabulateFlags(
                        configuration.stage().disease().states().size(),
                        state -> rules.stream().anyMatch(rule -> rule.states().get(state))),
                Demography.parseExcludedStates(configuration.stage()),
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
        TracingRules rules = tracing.getRules(sendingTick);
        var signals = ReceivedSignals.readSignals(block, tracingSignal.getRules(sendingTick));
        long[] ruleMasks = rules.combineRuleMasks(signals);
        for (int row = 0; row < signals.recipients().getRowCount(); row++) {
            Vertex person = signals.recipients().getVertex(row);
            int durationTicks = rules.findDuration(person, (int) ruleMasks[row]);
            if (durationTicks > 0) {
                counters.counting.countEvent(person, counters.traced);
                isolatePerson(person, durationTicks);
            }
        }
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
        respondToRows(affected, affected.gatherColumn(states), affected.gatherColumn(changes));
    }

    private void respondToRows(VertexBlock block, long[] states, long[] changes) {
        long[] ruleMasks = block.createColumn();
        for (int row = 0; row < block.getRowCount(); row++) {
            Vertex person = block.getVertex(row);
            int state = (int) states[row];
            boolean isDying = excludedStates.get(state);
            ruleMasks[row] = applyRules(
                    person,
                    changes[row] == StateChange.NONE ? StateChange.NONE : state,
                    testing != null && testing.testPerson(person, state) && !isDying,
                    isDying);
        }
        VertexBlock senders = block.selectRows(ruleMasks);
        tracing.current().sendSignals(senders, tracingSignal.current(), senders.gatherColumn(ruleMasks));
    }

    /**
     * Returns the mask of the tracing rules that act on {@code person}. One who {@code isDying} does not isolate, and is a case
     * only of a rule that lists the dead state.
     */
    private int applyRules(Vertex person, int enteredState, boolean hasPositiveResult, boolean isDying) {
        boolean isDetectedByAny = hasPositiveResult;
        for (CaseRule rule : isolationRules.getValue(person.getTick())) {
            boolean isDetected = rule.detectsCase(person, enteredState, hasPositiveResult);
            isDetectedByAny |= isDetected && rule.members().filter().test(person);
            if (rule.admitCase(person, isDetected && rule.members().test(person)) && !isDying) {
                isolatePerson(person, rule.durationTicks());
            }
        }
        TracingRules.Rule[] tracingRules = tracing.current().rules();
        int ruleMask = 0;
        for (int index = 0; index < tracingRules.length; index++) {
            CaseRule rule = tracingRules[index].detection();
            boolean isDetected = rule.detectsCase(person, enteredState, hasPositiveResult);
            isDetectedByAny |= isDetected;
            ruleMask |= rule.admitCase(person, isDetected) && (isDetected || !isDying) ? 1 << index : 0;
        }
        if (isDetectedByAny) {
            counters.counting.countEvent(person, counters.detected);
        }
        return ruleMask;
    }

    private void isolatePerson(Vertex person, int durationTicks) {
        if (fields.extendIsolation(person, durationTicks)) {
            counters.counting.countEvent(person, counters.isolated);
        }
    }
}
