package io.tickgraph.graph.table;

import io.tickgraph.api.InvalidInputException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One input file of rows and columns. */
public interface Table {
    Path getFile();

    /** Returns the column names, or an empty list if no column has a name. An unnamed column has an empty name. */
    List<String> getColumnNames();

    default boolean hasHeader() {
        return !getColumnNames().isEmpty();
    }

    default int getColumnCount() {
        return getColumnNames().size();
    }

    /** Returns the number of columns in the file itself. Partition columns follow them. */
    default int getStoredColumnCount() {
        return getColumnCount();
    }

    /** Returns the name of {@code column}, or an empty string if it has none. */
    default String getColumnName(int column) {
        return column < getColumnNames().size() ? getColumnNames().get(column) : "";
    }

    ColumnType getColumnType(int column);

    /** Returns the type of a column that becomes a weight or an attribute. Rejects one whose numbers lack a known unit. */
    default ColumnType getValueType(int column) {
        if (getColumnType(column) == ColumnType.ENCODED_TIME) {
            throw new InvalidInputException(getFile() + ": the column " + Row.quoteText(getColumnName(column))
                    + " holds durations or periods in another unit than seconds."
                    + " Export it as numbers, for example with dt.total_seconds() in pandas.");
        }
        checkLabelColumn(column);
        return getColumnType(column);
    }

    /** Rejects a column whose bytes could be numbers as well as text. */
    default void checkLabelColumn(int column) {}

    /** Returns whether {@code column} is an index of pandas, which it shows first but stores last. */
    default boolean isIndexColumn(int column) {
        return false;
    }

    /** Rejects a file that lacks the values of a named index of pandas. Call it before guessing which columns hold ids. */
    default void checkIndexIsStored() {}

    /** Returns this table for a reader whose first column holds no id, so that nothing there refuses a leading # or %. */
    default Table withoutIdsInFirstColumn() {
        return this;
    }

    /** Returns this part for a table in which another part has rows that start without # or %. */
    default Table withUncommentedRowsInOtherPart() {
        return this;
    }

    /** Returns the layout of a delimited text file. */
    default Optional<TextLayout> findLayout() {
        return Optional.empty();
    }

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
