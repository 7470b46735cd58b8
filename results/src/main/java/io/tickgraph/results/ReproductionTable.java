package io.tickgraph.results;

import io.tickgraph.api.CaseDefinition;
import io.tickgraph.api.Column;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.RowTable;
import io.tickgraph.results.TableColumn.SqlType;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * The case reproduction number: for each tick, the mean number of people infected by those infected in that tick. The
 * {@link CaseDefinition} of each tick's scenario selects its cases, and each infection counts for the infector's latest case in an earlier tick.
 */
final class ReproductionTable implements ResultTable {
    static final String NAME = "rt";
    static final String SOURCE_NAME = "transitions";

    private static final int ID_COLUMN = 0;
    private static final int STATE_COLUMN = 1;
    static final int INFECTOR_COLUMN = 2;

    private final PersonCases people;

    /** By state index, its number among the states from which a progression starts, from 1 on; 0 for other states. */
    private final char[] sourceNumbers;

    /** By state index, a bit per source number: whether a change from that source to the state starts a case. */
    private final Map<CaseDefinition, long[][]> caseStartBitsByDefinition = new HashMap<>();

    /** Applies to the rows of an ancestor that defined no cases. */
    private final CaseDefinition ownCases;

    /** Temporary values of some rows of one chunk. */
    private final long[] selected = new long[RowList.CHUNK_ROW_COUNT];

    // One element per tick that has cases. A person's case is stored as an index into them.
    private final LongArrayList ticks = new LongArrayList();
    private final LongArrayList caseCounts = new LongArrayList();
    private final LongArrayList secondaryCaseCounts = new LongArrayList();

    /** @param lineage the transition lists of a fork's ancestors, then the run's own */
    ReproductionTable(List<RowTable> lineage, long personCount) {
        ownCases = Objects.requireNonNull(lineage.getLast().cases());
        List<String> states = lineage.getLast().columns().getFirst().labels();
        List<CaseDefinition> definitions = lineage.stream()
                .flatMap(table -> Stream.ofNullable(table.cases()))
                .toList();
        List<String> sources = definitions.stream()
                .flatMap(cases -> cases.progressions().stream())
                .map(CaseDefinition.Progression::from)
                .distinct()
                .toList();
        if (sources.size() > Character.MAX_VALUE) {
            throw new InvalidInputException("Progressions may start from 65535 states, found " + sources.size());
        }
        people = new PersonCases(personCount);
        sourceNumbers = new char[1 + states.size()];
        for (int state = 0; state < states.size(); state++) {
            sourceNumbers[getStateIndex(state)] = (char) (sources.indexOf(states.get(state)) + 1);
        }
        definitions.forEach(cases ->
                caseStartBitsByDefinition.computeIfAbsent(cases, _ -> tabulateCaseStarts(cases, states, sources)));
    }

    private static long[][] tabulateCaseStarts(CaseDefinition cases, List<String> states, List<String> sources) {
        int wordCount = sources.size() / Long.SIZE + 1;
        long[][] caseStartBits = new long[1 + states.size()][];
        Arrays.fill(caseStartBits, new long[wordCount]);
        for (int state = 0; state < states.size(); state++) {
            String label = states.get(state);
            if (cases.infectedStates().contains(label)) {
                var numbers = new BitSet();
                numbers.set(0, sources.size() + 1);
                cases.progressions().stream()
                        .filter(progression -> progression.to().equals(label))
                        .forEach(progression -> numbers.clear(sources.indexOf(progression.from()) + 1));
                caseStartBits[getStateIndex(state)] = Arrays.copyOf(numbers.toLongArray(), wordCount);
            }
        }
        return caseStartBits;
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
    public int findLastSourceTick(ResultSelection selection, int lastTick) {
        return lastTick;
    }

    @Override
    public void appendTick(int tick, RowSpool spool, RowSink sink) throws IOException {
        spool.forEachBatch(rows -> {
            for (int chunk = 0; chunk < rows.getChunkCount(); chunk++) {
                countSecondaryCases(rows.getChunk(chunk), rows.getChunkLength(chunk), rows.getRowLength());
            }
        });
        long[][] caseStartBits = Objects.requireNonNull(
                caseStartBitsByDefinition.get(Objects.requireNonNullElse(spool.getCases(), ownCases)));
        var caseCount = new LongAdder();
        spool.forEachBatch(rows -> {
            for (int chunk = 0; chunk < rows.getChunkCount(); chunk++) {
                caseCount.add(recordCases(
                        rows.getChunk(chunk), rows.getChunkLength(chunk), rows.getRowLength(), caseStartBits));
            }
        });
        if (caseCount.sum() > 0) {
            ticks.add(tick);
            caseCounts.add(caseCount.sum());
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

    /** Rows are selected without a branch, whose mispredictions would serialize the cache misses of the lookups. */
    private void countSecondaryCases(long[] values, int valueCount, int rowLength) {
        int infectorCount = 0;
        for (int offset = 0; offset < valueCount; offset += rowLength) {
            selected[infectorCount] = values[offset + INFECTOR_COLUMN];
            infectorCount += getInfectorBit(values, offset);
        }
        long[] counts = secondaryCaseCounts.elements();
        for (int index = 0; index < infectorCount; index++) {
            selected[index] = people.findCaseIndex(selected[index]);
        }
        for (int index = 0; index < infectorCount; index++) {
            if (selected[index] != PersonCases.NO_CASE) {
                counts[(int) selected[index]]++;
            }
        }
    }

    /** Returns the number of rows that start a case. */
    private int recordCases(long[] values, int valueCount, int rowLength, long[][] caseStartBits) {
        int caseCount = 0;
        for (int offset = 0; offset < valueCount; offset += rowLength) {
            long person = people.addPerson(values[offset + ID_COLUMN]);
            int state = getStateIndex(values[offset + STATE_COLUMN]);
            char previousSource = people.replaceState(person, sourceNumbers[state]);
            int source = values[offset + INFECTOR_COLUMN] == CaseDefinition.SEED_INFECTOR_ID ? 0 : previousSource;
            selected[caseCount] = person;
            caseCount +=
                    (int) (caseStartBits[state][source / Long.SIZE] >>> source & 1) | getInfectorBit(values, offset);
        }
        for (int index = 0; index < caseCount; index++) {
            people.setCaseIndex(selected[index], ticks.size());
        }
        return caseCount;
    }

    /** Returns 1 if the row at {@code offset} has an infector, otherwise 0. */
    private static int getInfectorBit(long[] values, int offset) {
        return (int) (~values[offset + INFECTOR_COLUMN] >>> (Long.SIZE - 1));
    }

    /** Index 0 stands for a missing state. */
    private static int getStateIndex(long state) {
        return state == Column.NULL ? 0 : 1 + (int) state;
    }
}
