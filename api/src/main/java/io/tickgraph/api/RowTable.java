package io.tickgraph.api;

import java.util.List;

/**
 * An output with the columns {@code tick}, {@code idColumnName} (the emitting vertex) and {@code columns}. Rows are
 * ordered by tick, vertex id and order of emission.
 */
public record RowTable(int index, String name, String idColumnName, List<Column> columns) {}
