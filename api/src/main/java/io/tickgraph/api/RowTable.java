package io.tickgraph.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An output with the columns {@code tick}, {@code idColumnName} (the emitting vertex) and {@code columns}. Rows are
 * ordered by tick, vertex id and order of emission.
 *
 * @param cases null unless {@link ModelBuilder#addTransitionList} declared the table
 */
public record RowTable(
        int index,
        String name,
        String idColumnName,
        List<Column> columns,
        @Nullable CaseDefinition cases) {
    public RowTable(int index, String name, String idColumnName, List<Column> columns) {
        this(index, name, idColumnName, columns, null);
    }
}
