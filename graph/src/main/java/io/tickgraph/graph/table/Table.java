package io.tickgraph.graph.table;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One input file of rows and columns. */
public interface Table {
    Path getFile();

    /** Returns the names in the header, or an empty list if the file has no header. */
    List<String> getColumnNames();

    int getColumnCount();

    BatchReader openReader() throws IOException;

    /** Splits a file into batches. Not thread-safe; the batches that it returns can be parsed concurrently. */
    interface BatchReader extends Closeable {
        /** Returns the next batch, or null at the end of the file. */
        @Nullable
        Batch readBatch() throws IOException;
    }

    /** Consecutive rows that have not been parsed yet. */
    interface Batch {
        void parseRows(Consumer<Row> consumer);
    }
}
