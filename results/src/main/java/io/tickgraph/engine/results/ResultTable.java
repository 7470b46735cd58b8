package io.tickgraph.engine.results;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;

/** An output table whose rows are in a {@link ScratchDatabase}. */
interface ResultTable {
    /** Returns the columns before the date. */
    List<TableColumn> listColumns();

    /** Writes the rows of the ticks {@code 0..lastTick} in canonical order. */
    void writeCsv(Path file, int lastTick, DateColumn dates) throws IOException, SQLException;
}
