package io.tickgraph.engine.results;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.file.PathUtils;
import org.apache.commons.io.function.IOConsumer;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/** Sorts any number of rows by the bytes of a text key, in bounded memory, in a temporary DuckDB database. */
final class TextSorter implements AutoCloseable {
    private static final long MEMORY_MIB_PER_THREAD = 512;
    private static final int MAX_THREAD_COUNT = 8;

    private final Path directory;
    private final int rowLength;
    private final LongFunction<String> keys;
    private final DuckDBConnection connection;
    private final DuckDBAppender appender;

    /**
     * Creates the database below {@code parentDirectory}; the system's temporary directory is often too small.
     *
     * @param keys converts the first value of a row to its key
     */
    TextSorter(Path parentDirectory, int rowLength, LongFunction<String> keys) throws IOException {
        this.keys = keys;
        this.rowLength = rowLength;
        directory = Files.createTempDirectory(
                Files.createDirectories(parentDirectory.toAbsolutePath()), "tickgraph-scratch-");
        int threadCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREAD_COUNT);
        var settings = new Properties();
        settings.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "true");
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("force_compression", "uncompressed"); // The appending thread would compress.
        settings.setProperty("threads", Integer.toString(threadCount));
        settings.setProperty("memory_limit", threadCount * MEMORY_MIB_PER_THREAD + "MiB");
        settings.setProperty("temp_directory", directory.resolve("spill").toString());
        try {
            connection = DriverManager.getConnection("jdbc:duckdb:", settings).unwrap(DuckDBConnection.class);
            try (Statement statement = connection.createStatement()) {
                // A table in memory is moved to temp_directory when it exceeds memory_limit.
                statement.execute(IntStream.range(0, rowLength)
                        .mapToObj(index -> ", c" + index + " BIGINT")
                        .collect(Collectors.joining("", "CREATE TABLE unsorted (text VARCHAR", ")")));
            }
            appender = connection.createAppender("unsorted");
        } catch (SQLException exception) {
            PathUtils.deleteDirectory(directory);
            throw convertException(exception);
        }
    }

    /** Adds the rows in {@code values[start..end)}. */
    void addRows(long[] values, int start, int end) throws IOException {
        try {
            for (int offset = start; offset < end; offset += rowLength) {
                appender.beginRow().append(keys.apply(values[offset]));
                for (int column = 0; column < rowLength; column++) {
                    appender.append(values[offset + column]);
                }
                appender.endRow();
            }
        } catch (SQLException exception) {
            throw convertException(exception);
        }
    }

    /** Passes the rows to {@code consumer} in an array that the next row overwrites. */
    void readSortedRows(IOConsumer<long[]> consumer) throws IOException {
        long[] row = new long[rowLength];
        try (Statement statement = connection.createStatement()) {
            appender.flush();
            ResultSet rows = statement.executeQuery("SELECT * EXCLUDE (text) FROM unsorted ORDER BY text");
            while (rows.next()) {
                for (int index = 0; index < rowLength; index++) {
                    row[index] = rows.getLong(index + 1);
                }
                consumer.accept(row);
            }
        } catch (SQLException exception) {
            throw convertException(exception);
        }
    }

    @Override
    public void close() throws IOException {
        try (connection) {
            appender.close();
        } catch (SQLException exception) {
            throw convertException(exception);
        } finally {
            PathUtils.deleteDirectory(directory);
        }
    }

    private static IOException convertException(SQLException cause) {
        return new IOException("Cannot sort the rows by id: " + cause.getMessage(), cause);
    }
}
