package io.tickgraph.engine.results;

import io.tickgraph.api.Column;
import io.tickgraph.api.RowTable;
import io.tickgraph.api.ValueType;
import io.tickgraph.engine.results.TableColumn.SqlType;
import io.tickgraph.graph.IdDictionary;
import io.tickgraph.graph.table.FormulaEscape;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.duckdb.DuckDBAppender;

/**
 * Collects the rows of a {@link RowTable} and sorts them by tick, vertex id and order of arrival. The SQL table has the
 * file's columns with ids as numbers, the order of arrival, and then the text of each text id.
 */
final class RowResultTable implements ResultTable {
    private static final int ID_COLUMN = 1;
    private static final int FIRST_VALUE_COLUMN = 2;

    private final ScratchDatabase database;
    private final RowTable table;
    private final List<List<String>> escapedLabels;
    private final IdDictionary ids;

    /** The indexes of the file's columns that hold text ids. */
    private final List<Integer> textIdColumns = new ArrayList<>();

    private final String sqlName;
    private final DuckDBAppender appender;
    private long rowCount;

    RowResultTable(ScratchDatabase database, RowTable table, IdDictionary ids) throws SQLException {
        this.database = database;
        this.table = table;
        this.ids = ids;
        escapedLabels = table.columns().stream()
                .map(column ->
                        column.labels().stream().map(FormulaEscape::escapeText).toList())
                .toList();
        var types = new ArrayList<>(List.of(SqlType.INTEGER, SqlType.BIGINT));
        // Real numbers are stored as text, because their CSV form is defined by Double.toString.
        table.columns()
                .forEach(column -> types.add(column.type() == ValueType.INTEGER ? SqlType.BIGINT : SqlType.VARCHAR));
        types.add(SqlType.BIGINT);
        for (int column = ID_COLUMN; ids.hasTextIds() && column < countColumns(); column++) {
            if (column == ID_COLUMN
                    || table.columns().get(column - FIRST_VALUE_COLUMN).holdsVertexId()) {
                textIdColumns.add(column);
                types.add(SqlType.VARCHAR);
            }
        }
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
        appender.append(rowCount++);
        for (int column : textIdColumns) {
            String text =
                    column == ID_COLUMN ? ids.formatId(vertexId) : ids.findText(values[column - FIRST_VALUE_COLUMN]);
            if (text == null) {
                appender.appendNull();
            } else {
                appender.append(text);
            }
        }
        appender.endRow();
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
        return listAllColumns().stream()
                .filter(column -> !column.name().isEmpty())
                .toList();
    }

    /** Includes the id, whose name is empty if the file omits it. */
    private List<TableColumn> listAllColumns() {
        var columns = new ArrayList<>(List.of(TableColumn.TICK, TableColumn.ofLong(table.idColumnName())));
        table.columns()
                .forEach(column ->
                        columns.add(TableColumn.of(column.name(), column.type()).toNullable()));
        for (int index : textIdColumns) {
            TableColumn column = columns.get(index);
            columns.set(index, new TableColumn(column.name(), SqlType.VARCHAR, column.nullable()));
        }
        return columns;
    }

    @Override
    public void writeCsv(Path file, int lastTick, DateColumn dates) throws SQLException {
        List<String> names = TableColumn.listNames(listAllColumns());
        String values = IntStream.range(0, names.size())
                .filter(index -> !names.get(index).isEmpty())
                .mapToObj(index -> (textIdColumns.contains(index)
                                ? ScratchDatabase.escapeFormula(getSqlColumn(index))
                                : getSqlColumn(index))
                        + " AS " + ScratchDatabase.quoteIdentifier(FormulaEscape.escapeText(names.get(index))))
                .collect(Collectors.joining(", "));
        database.executeSql(
                "COPY (SELECT %s FROM %s t WHERE t.c0 <= %s ORDER BY t.c0, %s, t.c%s) TO %s (FORMAT csv, HEADER)"
                        .formatted(
                                values + dates.formatSql("t.c0"),
                                flushRows(),
                                lastTick,
                                getSqlColumn(ID_COLUMN),
                                names.size(),
                                ScratchDatabase.quoteLiteral(file)));
    }

    private String getSqlColumn(int column) {
        int textIndex = textIdColumns.indexOf(column);
        return "t.c" + (textIndex < 0 ? column : countColumns() + 1 + textIndex);
    }

    private int countColumns() {
        return FIRST_VALUE_COLUMN + table.columns().size();
    }
}
