package io.tickgraph.engine.results;

import io.tickgraph.api.Column;
import io.tickgraph.api.RowTable;
import io.tickgraph.graph.IdDictionary;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The file of a {@link RowTable}. */
record RowResultTable(RowTable table, IdDictionary ids) implements ResultTable {
    @Override
    public String getSourceName() {
        return table.name();
    }

    @Override
    public List<ColumnFormat> listColumns() {
        var columns = new ArrayList<>(List.of(ColumnFormat.ofNumbers(TableColumn.TICK)));
        if (hasIdColumn()) {
            columns.add(new ColumnFormat(TableColumn.ofVertexId(table.idColumnName(), ids), ids::formatId));
        }
        for (Column column : table.columns()) {
            columns.add(
                    column.holdsVertexId()
                            ? new ColumnFormat(
                                    TableColumn.ofVertexId(column.name(), ids).toNullable(), ids::findText)
                            : ColumnFormat.of(
                                    TableColumn.of(column.name(), column.type()).toNullable(),
                                    column.type(),
                                    column.labels()));
        }
        return columns;
    }

    @Override
    public boolean dependsOnTicks(ResultSelection selection, int firstTick, int lastTick) {
        return firstTick <= selection.lastTick() && lastTick >= selection.firstTick();
    }

    @Override
    public void appendTick(int tick, RowList rows, RowSink sink) throws IOException {
        int firstColumn = hasIdColumn() ? 0 : 1;
        long[] values = new long[2 - firstColumn + table.columns().size()];
        values[0] = tick;
        for (int row = 0; row < rows.getRowCount(); row++) {
            rows.copyValues(row, firstColumn, values, 1);
            sink.acceptRow(values);
        }
    }

    @Override
    public void finishTable(int lastTick, RowSink sink) {}

    private boolean hasIdColumn() {
        return !table.idColumnName().isEmpty();
    }
}
