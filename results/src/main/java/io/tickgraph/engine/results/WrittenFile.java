package io.tickgraph.engine.results;

import java.util.List;

/** What a manifest lists about a table's file. */
public record WrittenFile(List<TableColumn> columns, String sha256) {}
