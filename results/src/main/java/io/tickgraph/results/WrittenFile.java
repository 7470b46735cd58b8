package io.tickgraph.results;

import java.util.List;
import java.util.OptionalInt;

/**
 * What a manifest lists about a table's file.
 *
 * @param lastSourceTick for an output table, the last tick on whose output the rows depend
 */
public record WrittenFile(List<TableColumn> columns, String sha256, OptionalInt lastSourceTick) {
    public WrittenFile(List<TableColumn> columns, String sha256) {
        this(columns, sha256, OptionalInt.empty());
    }

    WrittenFile withLastSourceTick(int tick) {
        return new WrittenFile(columns, sha256, OptionalInt.of(tick));
    }
}
