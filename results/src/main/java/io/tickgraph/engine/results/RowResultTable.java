package io.tickgraph.engine.results;

import io.tickgraph.api.Column;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.ValueType;
import io.tickgraph.engine.results.TableColumn.SqlType;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.duckdb.DuckDBAppender;

/** Collects the rows of a {@link RowTable} and sorts them by tick, vertex id and order of arrival. */
final class RowResultTable implements ResultTable {
    private final ScratchDatabase database;
    private final RowTable table;
    private final List<List<String>> escapedLabels;
    private final String sqlName;
    private final DuckDBAppender appender;
    private long rowCount;

    RowResultTable(ScratchDatabase database, RowTable table) throws SQLException {
        this.database = database;
        this.table = table;
        escapedLabels = table.columns().stream()
                .map(column ->
                        column.labels().stream().map(CsvWriter::escapeFormula).toList())
                .toList();
        var types = new ArrayList<>(List.of(SqlType.INTEGER, SqlType.BIGINT));
        // Real numbers are stored as text, because their CSV form is defined by Double.toString.
        table.columns()
                .forEach(column -> types.add(column.type() == ValueType.INTEGER ? SqlType.BIGINT : SqlType.VARCHAR));
        types.add(SqlType.BIGINT);
        sqlName = database.createTable(types);
        appender = database.createAppender(sqlName);
    }

    void addRow(int tick, long vertexId, long[] values) throws SQLException {
        appender.beginRow().append(tick).append(vertexId);
        for (int index = 0; index < escapedLabels.size(); index++) {
            ValueType type = table.columns().get(index).type();
            long value = values[index];
            if (type == ValueType.REAL) {
                appender.append(Double.toString(Double.longBitsToDouble(value)));
            } else if (value == Column.NULL) {
                appender.appendNull();
            } else if (type == ValueType.CATEGORY) {
                appender.append(escapedLabels.get(index).get(Math.toIntExact(value)));
            } else {
                appender.append(value);
            }
        }
        appender.append(rowCount++).endRow();
    }

    RowTable getDeclaration() {
        return table;
    }

    /** Returns the name of the SQL table that holds all rows added so far. */
    String flushRows() throws SQLException {
        appender.flush();
        return sqlName;
    }

    @Override
    public List<TableColumn> listColumns() {
        var columns = new ArrayList<>(List.of(TableColumn.TICK, TableColumn.ofLong(table.idColumnName())));
        table.columns()
                .forEach(column ->
                        columns.add(TableColumn.of(column.name(), column.type()).toNullable()));
        return columns;
    }

    @Override
    public void writeCsv(Path file, int lastTick) throws SQLException {
        List<String> names = TableColumn.listNames(listColumns());
        String values = ScratchDatabase.joinColumns(
                names.size(),
                index -> "t.c" + index + " AS "
                        + ScratchDatabase.quoteIdentifier(CsvWriter.escapeFormula(names.get(index))));
        database.executeSql(
                "COPY (SELECT %s FROM %s t WHERE t.c0 <= %s ORDER BY t.c0, t.c1, t.c%s) TO %s (FORMAT csv, HEADER)"
                        .formatted(values, flushRows(), lastTick, names.size(), ScratchDatabase.quoteLiteral(file)));
    }
}
