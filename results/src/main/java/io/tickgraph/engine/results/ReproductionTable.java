package io.tickgraph.engine.results;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.Column;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.results.TableColumn.SqlType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The case reproduction number: for each tick, the mean number of people infected by those infected in that tick. A
 * {@link CaseDefinition} selects the cases, and each infection counts for the infector's latest case in an earlier tick.
 */
final class ReproductionTable implements ResultTable {
    static final String NAME = "rt";
    static final String SOURCE_NAME = "transitions";

    private static final int ID_COLUMN = 0;
    private static final int STATE_COLUMN = 1;
    private static final int INFECTOR_COLUMN = 2;

    private final PersonCases people;

    /** By state, its number among the states from which a progression starts, from 1 on; 0 for other states. */
    private final char[] sourceNumbers;

    /** By infected state, the source numbers of its progressions; null for other states. */
    private final @Nullable BitSet[] progressionSources;

    // One element per tick that has cases. A person's case is stored as an index into them.
    private final LongArrayList ticks = new LongArrayList();
    private final LongArrayList caseCounts = new LongArrayList();
    private final LongArrayList secondaryCaseCounts = new LongArrayList();

    ReproductionTable(RowTable transitions, long personCount) {
        CaseDefinition cases = Objects.requireNonNull(transitions.cases());
        List<String> states = transitions.columns().getFirst().labels();
        List<String> sources = cases.progressions().stream()
                .map(CaseDefinition.Progression::from)
                .distinct()
                .toList();
        if (sources.size() > Character.MAX_VALUE) {
            throw new InvalidInputException("Progressions may start from 65535 states, found " + sources.size());
        }
        people = new PersonCases(personCount);
        sourceNumbers = new char[states.size()];
        progressionSources = new BitSet[states.size()];
        for (int state = 0; state < states.size(); state++) {
            String label = states.get(state);
            sourceNumbers[state] = (char) (sources.indexOf(label) + 1);
            if (cases.infectedStates().contains(label)) {
                var numbers = new BitSet();
                cases.progressions().stream()
                        .filter(progression -> progression.to().equals(label))
                        .forEach(progression -> numbers.set(sources.indexOf(progression.from()) + 1));
                progressionSources[state] = numbers;
            }
        }
    }

    @Override
    public String getSourceName() {
        return SOURCE_NAME;
    }

    @Override
    public List<ColumnFormat> listColumns() {
        return Stream.of(
                        TableColumn.TICK,
                        TableColumn.ofLong("cases"),
                        TableColumn.ofLong("secondary_cases"),
                        new TableColumn("rt", SqlType.DOUBLE))
                .map(ColumnFormat::ofNumbers)
                .toList();
    }

    /** Earlier ticks tell cases from progressions, and later ones have the secondary cases. */
    @Override
    public boolean dependsOnTicks(ResultSelection selection, int firstTick, int lastTick) {
        return true;
    }

    @Override
    public void appendTick(int tick, RowList rows, RowSink sink) {
        countSecondaryCases(rows);
        long caseCount = 0;
        for (int row = 0; row < rows.getRowCount(); row++) {
            long person = people.addPerson(rows.getValue(row, ID_COLUMN));
            long state = rows.getValue(row, STATE_COLUMN);
            char previous = people.replaceState(person, state == Column.NULL ? '\0' : sourceNumbers[(int) state]);
            BitSet sources = state == Column.NULL ? null : progressionSources[(int) state];
            if (rows.getValue(row, INFECTOR_COLUMN) >= 0 || (sources != null && !sources.get(previous))) {
                people.setCaseIndex(person, ticks.size());
                caseCount++;
            }
        }
        if (caseCount > 0) {
            ticks.add(tick);
            caseCounts.add(caseCount);
            secondaryCaseCounts.add(0);
        }
    }

    @Override
    public void finishTable(int lastTick, RowSink sink) throws IOException {
        for (int index = 0; index < ticks.size(); index++) {
            long caseCount = caseCounts.getLong(index);
            long secondaryCount = secondaryCaseCounts.getLong(index);
            sink.acceptRow(new long[] {
                ticks.getLong(index),
                caseCount,
                secondaryCount,
                Double.doubleToLongBits((double) secondaryCount / caseCount)
            });
        }
    }

    private void countSecondaryCases(RowList rows) {
        long[] counts = secondaryCaseCounts.elements();
        for (int row = 0; row < rows.getRowCount(); row++) {
            long infectorId = rows.getValue(row, INFECTOR_COLUMN);
            int caseIndex = infectorId < 0 ? PersonCases.NO_CASE : people.findCaseIndex(infectorId);
            if (caseIndex != PersonCases.NO_CASE) {
                counts[caseIndex]++;
            }
        }
    }
}
