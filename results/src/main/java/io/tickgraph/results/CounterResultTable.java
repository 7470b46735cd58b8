package io.tickgraph.results;

import io.tickgraph.api.CounterTable;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.ObjectOpenCustomHashSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Accumulates the deltas of a {@link CounterTable}. A group has a row in every tick from its registration, or else
 * from the first tick in which one of its counters is not zero, so the table of an unfinished run is a prefix of the final one.
 */
final class CounterResultTable implements ResultTable {
    /** Computed columns with more combinations of labels, such as a code of a county, depend on the other columns. */
    private static final int MAX_LABEL_COMBINATION_COUNT = 256;

    private final CounterTable table;
    private final int lastSelectedTick;
    private final IntPredicate isRecordedTick;
    private final int keyLength;
    private final int counterCount;
    private final int rowLength;

    /** The columns of the counters that are not gauges. */
    private final int[] summedColumns;

    /** The computed columns for each of whose labels a registered group has rows, since a vertex can move between them. */
    private final int[] expandedColumns;

    /** Each group's next row in the file, by the group's values. */
    private final Map<long[], long[]> rowsByKey = new Object2ObjectOpenCustomHashMap<>(LongArrays.HASH_STRATEGY);

    private final List<long[]> sortedRows = new ArrayList<>();

    /** A fork registers the groups again, which must not add rows that its parent lacks. */
    private boolean hasRegisteredGroups;

    private int nextTick;
    private int lastWrittenTick = -1;

    /** Rows after {@code lastSelectedTick} may be omitted. A fork's shared ticks are recorded only if they had the table. */
    CounterResultTable(CounterTable table, int lastSelectedTick, IntPredicate isRecordedTick) {
        this.isRecordedTick = isRecordedTick;
        this.table = table;
        this.lastSelectedTick = lastSelectedTick;
        keyLength = table.groupBy().size();
        counterCount = table.counters().size();
        rowLength = listColumns().size();
        summedColumns = IntStream.range(0, counterCount)
                .filter(index -> !table.counters().get(index).gauge())
                .map(index -> 1 + keyLength + index)
                .toArray();
        int[] labelledColumns = IntStream.range(0, keyLength)
                .filter(column -> table.groupBy().get(column).index() < 0 && countLabels(column) > 0)
                .toArray();
        double combinationCount =
                IntStream.of(labelledColumns).mapToDouble(this::countLabels).reduce(1, (left, right) -> left * right);
        expandedColumns = combinationCount <= MAX_LABEL_COMBINATION_COUNT ? labelledColumns : new int[0];
    }

    private int countLabels(int column) {
        return table.groupBy().get(column).labels().size();
    }

    @Override
    public String getSourceName() {
        return table.name();
    }

    @Override
    public List<ColumnFormat> listColumns() {
        var columns = new ArrayList<>(List.of(ColumnFormat.ofNumbers(TableColumn.TICK)));
        table.groupBy()
                .forEach(attribute -> columns.add(ColumnFormat.of(
                        TableColumn.of(attribute.name(), attribute.type()), attribute.type(), attribute.labels())));
        table.counters().forEach(counter -> columns.add(ColumnFormat.ofNumbers(TableColumn.ofLong(counter.name()))));
        if (table.period().tickCount() > 1) {
            columns.add(ColumnFormat.ofNumbers(TableColumn.ofLong("tick_count")));
        }
        return columns;
    }

    @Override
    public boolean dependsOnTicks(ResultSelection selection, int firstTick, int lastTick) {
        return firstTick <= selection.lastTick();
    }

    /** An incomplete period has rows only if the run ends in it. */
    @Override
    public int findLastSourceTick(ResultSelection selection, int lastTick) {
        return lastTick <= selection.lastTick()
                ? lastTick
                : selection.lastTick() + (table.period().tickCount() > 1 ? 1 : 0);
    }

    @Override
    public int findLastCompleteTick(int lastTick) {
        int tick = lastTick;
        while (tick >= 0 && !table.period().endsIn(tick)) {
            tick--;
        }
        return tick;
    }

    @Override
    public void appendTick(int tick, RowSpool deltas, RowSink sink) throws IOException {
        writePeriodsBefore(tick, sink);
        var newKeys = new ArrayList<long[]>();
        Set<long[]> registeredKeys = new ObjectOpenCustomHashSet<>(LongArrays.HASH_STRATEGY);
        deltas.forEachBatch(batch -> addDeltas(batch, newKeys, registeredKeys));
        hasRegisteredGroups |= !registeredKeys.isEmpty();
        addGroups(newKeys, registeredKeys);
    }

    private void addDeltas(RowList deltas, List<long[]> newKeys, Set<long[]> registeredKeys) {
        long[] key = new long[keyLength];
        for (int index = 0; index < deltas.getRowCount(); index++) {
            for (int column = 0; column < keyLength; column++) {
                key[column] = deltas.getValue(index, column);
            }
            if (deltas.getValue(index, keyLength + counterCount) == 0) {
                long[] row = findOrAddRow(key, newKeys);
                for (int column = keyLength; column < keyLength + counterCount; column++) {
                    row[1 + column] += deltas.getValue(index, column);
                }
            } else if (!hasRegisteredGroups && !registeredKeys.contains(key)) {
                expandKey(key, 0, expandedKey -> {
                    registeredKeys.add(expandedKey.clone());
                    findOrAddRow(expandedKey, newKeys);
                });
            }
        }
    }

    /** Passes {@code key} with each combination of labels in the {@link #expandedColumns} from {@code position} on. */
    private void expandKey(long[] key, int position, Consumer<long[]> consumer) {
        if (position == expandedColumns.length) {
            consumer.accept(key);
            return;
        }
        for (int label = 0; label < countLabels(expandedColumns[position]); label++) {
            key[expandedColumns[position]] = label;
            expandKey(key, position + 1, consumer);
        }
    }

    private long[] findOrAddRow(long[] key, List<long[]> newKeys) {
        long[] row = rowsByKey.get(key);
        if (row == null) {
            row = new long[rowLength];
            System.arraycopy(key, 0, row, 1, keyLength);
            newKeys.add(key.clone());
            rowsByKey.put(newKeys.getLast(), row);
        }
        return row;
    }

    @Override
    public void finishTable(int lastTick, RowSink sink) throws IOException {
        if (lastTick > lastSelectedTick) {
            writePeriodsBefore(lastSelectedTick + 1, sink);
        } else if (lastTick >= nextTick) {
            writePeriodsBefore(lastTick, sink);
            writeRows(lastTick, sink);
        }
    }

    private void addGroups(List<long[]> newKeys, Set<long[]> registeredKeys) {
        int previousCount = sortedRows.size();
        for (long[] key : newKeys) {
            long[] row = rowsByKey.getOrDefault(key, LongArrays.EMPTY_ARRAY);
            // Whether deltas that cancel are reported at all depends on the sharding.
            if (!registeredKeys.contains(key)
                    && Arrays.stream(row, 1 + keyLength, rowLength).allMatch(value -> value == 0)) {
                rowsByKey.remove(key);
            } else {
                sortedRows.add(row);
            }
        }
        if (sortedRows.size() > previousCount) {
            sortedRows.sort((left, right) -> Arrays.compare(left, 1, 1 + keyLength, right, 1, 1 + keyLength));
        }
    }

    private void writePeriodsBefore(int endTick, RowSink sink) throws IOException {
        for (; nextTick < endTick; nextTick++) {
            if (table.period().endsIn(nextTick)) {
                writeRows(nextTick, sink);
            }
        }
    }

    private void writeRows(int tick, RowSink sink) throws IOException {
        boolean hasTickCount = table.period().tickCount() > 1;
        long tickCount = hasTickCount
                ? IntStream.rangeClosed(lastWrittenTick + 1, tick)
                        .filter(isRecordedTick)
                        .count()
                : 1;
        for (long[] row : sortedRows) {
            row[0] = tick;
            if (hasTickCount) {
                row[rowLength - 1] = tickCount;
            }
            sink.acceptRow(row);
            for (int column : summedColumns) {
                row[column] = 0;
            }
        }
        lastWrittenTick = tick;
    }
}
