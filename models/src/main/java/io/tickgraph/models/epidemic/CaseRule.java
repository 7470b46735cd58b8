package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Selection;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An isolation or tracing intervention. A person who enters one of {@code states}, or who gets a positive result if
 * {@code followsTests}, is detected with {@code probability}. All rules share one detection draw, so that rules with
 * equal probabilities act on the same cases.
 */
record CaseRule(
        InterventionEntry entry,
        Activity activity,
        BitSet states,
        boolean followsTests,
        double probability,
        RandomStream detectionStream,
        Members members,
        int durationTicks,
        @Nullable Capacity capacity) {
    private static final String CAPACITY_KEY = "cases_per_day";

    /** The cases of one tick are {@code waiting}, and compete for the capacity of the next. */
    record Capacity(Selection selection, Field waiting) {}

    static void declareFields(Configuration configuration) {
        CaseResponse.listEntries(configuration.stage()).forEach(entry -> declareWaitingField(configuration, entry));
    }

    static CaseRule[] declareRules(Configuration configuration, String type) {
        return InterventionEntry.listEntries(configuration.stage(), type).stream()
                .map(entry -> declareRule(configuration, entry))
                .toArray(CaseRule[]::new);
    }

    private static CaseRule declareRule(Configuration configuration, InterventionEntry entry) {
        Parameter table = entry.table();
        boolean followsTests =
                Parameters.requireExclusiveKey(table, "states", "source").equals("source");
        if (followsTests) {
            Parameters.parseKeyword(table.get("source"), List.of("testing"));
            if (!Testing.isUsedIn(entry.stage())) {
                throw table.get("source").createError("the scenario has no intervention of type 'testing'");
            }
        }
        // An ancestor detects nobody; its rules only receive the signals in transit.
        Activity activity = configuration.isAncestor()
                ? new Activity(entry.parseTicks())
                : Activity.declareActivity(configuration, entry, TriggerRule.Wake.NEVER);
        Field waiting = configuration.isAncestor() ? null : declareWaitingField(configuration, entry);
        return new CaseRule(
                entry,
                activity,
                followsTests
                        ? new BitSet()
                        : Parameters.parseNames(
                                table.get("states"), entry.stage().disease().states()),
                followsTests,
                table.get("probability").asDoubleIn(0, 1, 1),
                configuration.declarations().declareStream("detection"),
                Members.declareMembers(configuration, entry),
                table.get("duration").asIntIn(1, Integer.MAX_VALUE),
                waiting == null
                        ? null
                        : new Capacity(
                                entry.declareSelection(
                                        configuration,
                                        CAPACITY_KEY,
                                        1,
                                        List.of(),
                                        person -> person.getLong(waiting) != 0 ? 0 : Selection.NO_CLASS),
                                waiting));
    }

    static @Nullable Field declareWaitingField(Configuration configuration, InterventionEntry entry) {
        if (!entry.table().get(CAPACITY_KEY).isPresent()) {
            return null;
        }
        // A rule that a fork removes leaves its field set, so a later rule at its index needs another.
        int firstTick = entry.findChangeTick(
                table -> Boolean.toString(table.get(CAPACITY_KEY).isPresent()));
        return configuration
                .declarations()
                .declareField(
                        "waiting_" + entry.index() + (firstTick == 0 ? "" : "_from_" + firstTick), FieldType.UINT8);
    }

    /** {@code enteredState} is {@link StateChange#NONE} if the person's state did not change. */
    boolean detectsCase(Vertex person, int enteredState, boolean hasPositiveResult) {
        return (followsTests ? hasPositiveResult : enteredState != StateChange.NONE && states.get(enteredState))
                && activity.isActiveFor(person)
                && person.drawDouble(detectionStream) < probability;
    }

    /** Sets the {@code conditions} of the rows for which {@link #admitCase} has an effect without a detection. */
    void flagWaiting(VertexBlock block, long[] conditions) {
        if (capacity != null) {
            Columns.addConditions(block, block.readLongs(capacity.waiting), conditions);
        }
    }

    /** Returns whether the rule acts on {@code person} in this tick. */
    boolean admitCase(Vertex person, boolean isDetected) {
        if (capacity == null) {
            return isDetected;
        }
        if (isDetected) {
            person.setLong(capacity.waiting, 1);
            person.stayActive();
        } else if (person.getLong(capacity.waiting) != 0) {
            person.setLong(capacity.waiting, 0);
        }
        return person.isSelected(capacity.selection) && activity.isActiveFor(person);
    }
}
