package io.tickgraph.engine.results;

import io.tickgraph.api.CounterTable;
import io.tickgraph.api.RowTable;
import io.tickgraph.engine.scenario.OutputSink;
import io.tickgraph.graph.IdDictionary;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the output of one tick. A row of a row table is the vertex id and the values; one of a counter table is the
 * group's values and the deltas.
 */
final class TickRows implements OutputSink {
    private final Set<String> requiredNames;
    private final Map<String, RowList> rowsByName = new HashMap<>();
    private final Map<String, RowTable> rowTablesByName = new HashMap<>();

    // Rows arrive in long sequences of one table.
    private String currentName = "";
    private @Nullable RowList currentRows;

    /** Tables other than {@code requiredNames} are dropped. */
    TickRows(Set<String> requiredNames) {
        this.requiredNames = requiredNames;
    }

    @Override
    public void acceptRow(int tick, RowTable table, long vertexId, long[] values) {
        if (switchTable(table.name(), 1 + values.length)) {
            rowTablesByName.put(table.name(), table);
        }
        if (currentRows != null) {
            currentRows.appendValue(vertexId);
            currentRows.appendValues(values, 0, values.length);
        }
    }

    @Override
    public void acceptCounterDeltas(int tick, CounterTable table, long[] groupValues, long[] deltas) {
        switchTable(table.name(), groupValues.length + deltas.length);
        if (currentRows != null) {
            currentRows.appendValues(groupValues, 0, groupValues.length);
            currentRows.appendValues(deltas, 0, deltas.length);
        }
    }

    /** Returns the tables that have rows by name, with those of row tables in the order of their files. */
    Map<String, RowList> sortRows(IdDictionary ids) {
        rowTablesByName.forEach((name, table) -> rowsByName.computeIfPresent(name, (_, rows) -> {
            RowList sorted = rows.sortByVertexId(ids);
            sorted.setCases(table.cases());
            return sorted;
        }));
        return rowsByName;
    }

    /** Returns false if {@code name} is already the current table. */
    private boolean switchTable(String name, int rowLength) {
        if (name.equals(currentName)) {
            return false;
        }
        currentName = name;
        currentRows =
                requiredNames.contains(name) ? rowsByName.computeIfAbsent(name, _ -> new RowList(rowLength)) : null;
        return true;
    }
}
