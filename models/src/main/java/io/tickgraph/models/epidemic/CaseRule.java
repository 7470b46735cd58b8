package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.FieldType;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.RandomStream;
import io.tickgraph.api.Selection;
import io.tickgraph.api.TriggerRule;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import io.tickgraph.api.bulk.BulkClassifier;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An isolation or tracing intervention. A person who enters a state with one of {@code stateFlags}, or who gets a positive result if
 * {@code followsTests}, is detected with {@code probability}. All rules share one detection draw, so that rules with
 * equal probabilities act on the same cases.
 */
record CaseRule(
        InterventionEntry entry,
        Activity activity,
        long[] stateFlags,
        boolean followsTests,
        double probability,
        RandomStream detectionStream,
        Members members,
        int durationTicks,
        @Nullable Capacity capacity) {
    private static final String CAPACITY_KEY = "cases_per_day";

    /** The cases of one tick are {@code waiting}, and compete for the capacity of the next. */
    record Capacity(Selection selection, Field waiting) {}

    /** {@code waiting} is 1 or 0, which gives class 0 or {@link Selection#NO_CLASS}. */
    private record WaitingClassifier(Field waiting) implements BulkClassifier {
        @Override
        public int applyAsInt(VertexState person) {
            return (int) person.getLong(waiting) - 1;
        }

        @Override
        public long[] classifyRows(VertexBlock block) {
            long[] classes = block.readLongs(waiting);
            for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
                classes[row]--;
            }
            return classes;
        }
    }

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
        List<String> stateNames = entry.stage().disease().states();
        BitSet states = followsTests ? new BitSet() : Parameters.parseNames(table.get("states"), stateNames);
        return new CaseRule(
                entry,
                activity,
                Columns.tabulateFlags(stateNames.size(), states::get),
                followsTests,
                table.get("probability").asDoubleIn(0, 1, 1),
                configuration.declarations().declareStream("detection"),
                Members.declareMembers(configuration, entry),
                table.get("duration").asIntIn(1, Integer.MAX_VALUE),
                waiting == null
                        ? null
                        : new Capacity(
                                new DailyCapacity(configuration, entry, CAPACITY_KEY, 1, List.of())
                                        .declareSelection(new WaitingClassifier(waiting)),
                                waiting));
    }

    static @Nullable Field declareWaitingField(Configuration configuration, InterventionEntry entry) {
        if (!entry.table().get(CAPACITY_KEY).isPresent()) {
            return null;
        }
        // A rule that a fork removes leaves its field set, so a later rule at its index needs another.
        int firstTick = entry.findAdditionTick(CAPACITY_KEY);
        return configuration
                .declarations()
                .declareField(
                        "waiting_" + entry.index() + (firstTick == 0 ? "" : "_from_" + firstTick), FieldType.UINT8);
    }

    /** Returns 1 for each detected row, and 0 for the others. {@code positives} has 1 for a positive result. */
    long[] flagDetected(VertexBlock block, long[] states, long[] changes, long[] positives) {
        long[] flags = followsTests
                ? Columns.copyColumn(block, positives)
                : StateChange.flagEntries(block, changes, states, stateFlags);
        if (probability < 1) {
            Columns.retainFlags(
                    block, Columns.flagSuccesses(block, block.drawLongs(detectionStream), probability), flags);
        }
        return activity.retainActive(block, flags);
    }

    /** Sets the {@code conditions} of the rows for which {@link #admitCases} has an effect without a detection. */
    void flagWaiting(VertexBlock block, long[] conditions) {
        if (capacity != null) {
            Columns.addConditions(block, block.readLongs(capacity.waiting), conditions);
        }
    }

    /** Returns 1 for each row on which the rule acts in this tick, and 0 for the others. The result may be {@code detected}. */
    long[] admitCases(VertexBlock block, long[] detected) {
        if (capacity == null) {
            return detected;
        }
        block.writeLongs(capacity.waiting, detected);
        Columns.visitVertices(block.selectRows(detected), Vertex::stayActive);
        return activity.flagSelected(block, capacity.selection);
    }
}
