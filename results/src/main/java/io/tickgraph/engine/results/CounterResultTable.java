package io.tickgraph.engine.results;

import io.tickgraph.api.CounterTable;
import io.tickgraph.engine.results.TableColumn.SqlType;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.duckdb.DuckDBAppender;

/**
 * Accumulates the deltas of a {@link CounterTable}. A group has a row in every tick from the first in which one of its
 * counters is not zero, so the table of an unfinished run is a prefix of the final one.
 */
final class CounterResultTable implements ResultTable {
    private final ScratchDatabase database;
    private final CounterTable table;
    private final List<List<String>> encodedLabels;
    private final String sqlName;
    private final DuckDBAppender appender;

    CounterResultTable(ScratchDatabase database, CounterTable table) throws SQLException {
        this.database = database;
        this.table = table;
        encodedLabels = table.groupBy().stream()
                .map(attribute ->
                        attribute.labels().stream().map(CsvWriter::encodeText).toList())
                .toList();
        sqlName = database.createTable(Collections.nCopies(
                1 + table.groupBy().size() + table.counters().size(), SqlType.BIGINT));
        appender = database.createAppender(sqlName);
    }

    void addDeltas(int tick, long[] groupValues, long[] deltas) throws SQLException {
        appender.beginRow().append((long) tick);
        for (long value : groupValues) {
            appender.append(value);
        }
        for (long delta : deltas) {
            appender.append(delta);
        }
        appender.endRow();
    }

    @Override
    public List<TableColumn> listColumns() {
        var columns = new ArrayList<>(List.of(TableColumn.TICK));
        table.groupBy().forEach(attribute -> columns.add(TableColumn.of(attribute.name(), attribute.type())));
        table.counters().forEach(counter -> columns.add(TableColumn.ofLong(counter.name())));
        if (table.period().tickCount() > 1) {
            columns.add(TableColumn.ofLong("tick_count"));
        }
        return columns;
    }

    @Override
    public void writeCsv(Path file, int lastTick, DateColumn dates) throws IOException, SQLException {
        appender.flush();
        var groups = new TreeMap<long[], long[]>(Arrays::compare);
        try (var csv = new CsvWriter(file, TableColumn.listNames(dates.appendColumn(listColumns())));
                Statement statement = database.createStatement();
                ResultSet deltas = statement.executeQuery("SELECT * FROM " + sqlName + " ORDER BY c0")) {
            boolean hasRow = deltas.next();
            int lastWrittenTick = -1;
            for (int tick = 0; tick <= lastTick; tick++) {
                var newGroups = new TreeMap<long[], long[]>(Arrays::compare);
                for (; hasRow && deltas.getLong(1) == tick; hasRow = deltas.next()) {
                    applyDeltas(deltas, groups, newGroups);
                }
                // Whether deltas that cancel are reported at all depends on the sharding.
                newGroups.values().removeIf(counters -> Arrays.stream(counters).allMatch(value -> value == 0));
                groups.putAll(newGroups);
                if (tick < lastTick && !table.period().endsIn(tick)) {
                    continue;
                }
                for (var group : groups.entrySet()) {
                    writeCounters(csv, tick, group.getKey(), group.getValue());
                    if (table.period().tickCount() > 1) {
                        csv.writeLong(tick - lastWrittenTick);
                    }
                    dates.writeDate(csv, tick);
                    csv.endRow();
                    resetCounters(group.getValue());
                }
                lastWrittenTick = tick;
            }
        }
    }

    private void applyDeltas(ResultSet row, Map<long[], long[]> groups, Map<long[], long[]> newGroups)
            throws SQLException {
        int column = 2;
        long[] groupValues = new long[table.groupBy().size()];
        for (int index = 0; index < groupValues.length; index++) {
            groupValues[index] = row.getLong(column++);
        }
        long[] counters = groups.get(groupValues);
        if (counters == null) {
            counters = newGroups.computeIfAbsent(
                    groupValues, _ -> new long[table.counters().size()]);
        }
        for (int index = 0; index < counters.length; index++) {
            counters[index] += row.getLong(column++);
        }
    }

    private void writeCounters(CsvWriter csv, int tick, long[] groupValues, long[] counters) throws IOException {
        csv.writeLong(tick);
        for (int index = 0; index < groupValues.length; index++) {
            List<String> labels = encodedLabels.get(index);
            if (labels.isEmpty()) {
                csv.writeLong(groupValues[index]);
            } else {
                csv.writeEncoded(labels.get(Math.toIntExact(groupValues[index])));
            }
        }
        Arrays.stream(counters).forEach(csv::writeLong);
    }

    private void resetCounters(long[] counters) {
        Arrays.setAll(counters, index -> table.counters().get(index).gauge() ? counters[index] : 0);
    }
}
