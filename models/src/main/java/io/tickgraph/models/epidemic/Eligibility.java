package io.tickgraph.models.epidemic;

import io.tickgraph.api.Field;
import io.tickgraph.api.Selection;
import io.tickgraph.api.Timer;
import io.tickgraph.api.VertexBlock;
import io.tickgraph.api.VertexState;
import io.tickgraph.api.bulk.BulkClassifier;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The classifier of the people who compete for tests, doses or seeds.
 *
 * @param classesByState {@link Selection#NO_CLASS} for a state that is not eligible
 * @param pendingTimer excludes the people for whom it is not 0
 * @param priorities if there are any, a person must match one, and the index of the first is added to the class
 */
record Eligibility(
        Field state,
        long[] classesByState,
        List<Exclusion> exclusions,
        @Nullable Timer pendingTimer,
        List<PersonFilter> priorities,
        Members members)
        implements BulkClassifier {
    /** Excludes the people whose {@code field}, which is never negative, is at least {@code minValue}. */
    record Exclusion(Field field, int minValue) {
        boolean excludesPerson(VertexState person) {
            return person.getLong(field) >= minValue;
        }

        /** Returns all ones for the excluded rows, and 0 for the others. */
        long[] maskExcluded(VertexBlock block) {
            long[] masks = block.readLongs(field);
            long maxValue = minValue - 1L;
            for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
                masks[row] = (maxValue - masks[row]) >> (Long.SIZE - 1);
            }
            return masks;
        }
    }

    /** Returns {@link #classesByState} for one class of {@code states}. */
    static long[] tabulateStates(Stage stage, BitSet states) {
        return IntStream.range(0, stage.disease().states().size())
                .mapToLong(state -> states.get(state) ? 0 : Selection.NO_CLASS)
                .toArray();
    }

    @Override
    public int applyAsInt(VertexState person) {
        int classIndex = (int) classesByState[(int) person.getLong(state)];
        if (classIndex == Selection.NO_CLASS || (pendingTimer != null && person.getTimer(pendingTimer) != 0)) {
            return Selection.NO_CLASS;
        }
        for (Exclusion exclusion : exclusions) {
            if (exclusion.excludesPerson(person)) {
                return Selection.NO_CLASS;
            }
        }
        int priority = 0;
        while (priority < priorities.size() && !priorities.get(priority).test(person)) {
            priority++;
        }
        return (priorities.isEmpty() || priority < priorities.size()) && members.test(person)
                ? classIndex + priority
                : Selection.NO_CLASS;
    }

    /** {@link Selection#NO_CLASS} has all bits set, so a mask excludes a row. */
    @Override
    public long[] classifyRows(VertexBlock block) {
        long[] classes = Columns.lookUp(block, classesByState, block.readLongs(state));
        int rowCount = block.getRowCount();
        if (pendingTimer != null) {
            long[] dueTicks = block.readTimers(pendingTimer);
            for (int row = 0; row < rowCount; row++) {
                classes[row] |= -dueTicks[row] >> (Long.SIZE - 1);
            }
        }
        for (Exclusion exclusion : exclusions) {
            Columns.addConditions(block, exclusion.maskExcluded(block), classes);
        }
        if (!priorities.isEmpty() || !members.includesEveryone()) {
            VertexBlock candidates = Columns.selectUnequal(block, classes, Selection.NO_CLASS);
            long[] rowClasses = candidates.gatherColumn(classes);
            applyPriorities(candidates, rowClasses);
            excludeUnflagged(candidates, members.flagMembers(candidates), rowClasses);
            candidates.scatterColumn(rowClasses, classes);
        }
        return classes;
    }

    private void applyPriorities(VertexBlock block, long[] classes) {
        long[] matched = block.createColumn();
        int rowCount = block.getRowCount();
        for (PersonFilter priority : priorities) {
            Columns.addConditions(block, priority.flagMatches(block), matched);
            for (int row = 0; row < rowCount; row++) {
                classes[row] += 1 - matched[row];
            }
        }
        if (!priorities.isEmpty()) {
            excludeUnflagged(block, matched, classes);
        }
    }

    private static void excludeUnflagged(VertexBlock block, long[] flags, long[] classes) {
        for (int row = 0, rowCount = block.getRowCount(); row < rowCount; row++) {
            classes[row] |= flags[row] - 1;
        }
    }
}
