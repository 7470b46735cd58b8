package io.tickgraph.results;

import io.tickgraph.api.CaseDefinition;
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
            columns.add(ColumnFormat.ofVertexIds(table.idColumnName(), ids));
        }
        for (Column column : table.columns()) {
            columns.add(
                    column.holdsVertexId()
                            ? ColumnFormat.ofOptionalVertexIds(column.name(), ids)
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
    public int findLastSourceTick(ResultSelection selection, int lastTick) {
        return Math.min(lastTick, selection.lastTick());
    }

    @Override
    public void appendTick(int tick, RowSpool spool, RowSink sink) throws IOException {
        spool.forEachBatch(rows -> sink.acceptRows(
                tick,
                table.cases() == null
                        ? rows
                        : rows.replaceValue(ReproductionTable.INFECTOR_COLUMN, CaseDefinition.SEED_INFECTOR_ID, -1),
                hasIdColumn() ? 0 : 1));
    }

    @Override
    public void finishTable(int lastTick, RowSink sink) {}

    private boolean hasIdColumn() {
        return !table.idColumnName().isEmpty();
    }
}
