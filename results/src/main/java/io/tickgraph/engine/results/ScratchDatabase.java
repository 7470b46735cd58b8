package io.tickgraph.engine.results;

import io.tickgraph.graph.table.FormulaEscape;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Comparator;
import java.util.List;
import java.util.Properties;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBAppender;
import org.duckdb.DuckDBConnection;
import org.duckdb.DuckDBDriver;

/** A temporary on-disk DuckDB database that sorts and converts tables of any size in bounded memory. */
final class ScratchDatabase implements AutoCloseable {
    private static final long MEMORY_MIB_PER_THREAD = 512;
    private static final int MAX_THREAD_COUNT = 8;

    private final Path directory;
    private final DuckDBConnection connection;
    private final int threadCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREAD_COUNT);
    private int tableCount;

    /** Creates the database below {@code parentDirectory}; the system's temporary directory is often too small. */
    ScratchDatabase(Path parentDirectory) throws IOException {
        directory = Files.createTempDirectory(
                Files.createDirectories(parentDirectory.toAbsolutePath()), "tickgraph-scratch-");
        var settings = new Properties();
        settings.setProperty(DuckDBDriver.JDBC_STREAM_RESULTS, "true");
        settings.setProperty("autoinstall_known_extensions", "false");
        settings.setProperty("threads", Integer.toString(threadCount));
        settings.setProperty("memory_limit", threadCount * MEMORY_MIB_PER_THREAD + "MiB");
        settings.setProperty("temp_directory", directory.resolve("spill").toString());
        try {
            // ATTACH accepts any path, whereas a JDBC URL gives a meaning to ';'.
            connection = DriverManager.getConnection("jdbc:duckdb:", settings).unwrap(DuckDBConnection.class);
            executeSql("ATTACH " + quoteLiteral(directory.resolve("rows.duckdb"))
                    + " AS scratch (RECOVERY_MODE no_wal_writes); USE scratch");
            // After an underestimate of a row count, an ASOF join would run as a nested loop, in quadratic time.
            executeSql("SET asof_loop_join_threshold = 0");
        } catch (SQLException exception) {
            deleteDirectory();
            throw convertException(exception);
        }
    }

    static String quoteLiteral(Object text) {
        return "'" + text.toString().replace("'", "''") + "'";
    }

    static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    /** Returns the SQL form of {@link FormulaEscape#escapeText}. */
    static String escapeFormula(String expression) {
        return "if(regexp_matches(%1$s, %2$s), '''' || %1$s, %1$s)"
                .formatted(expression, quoteLiteral(FormulaEscape.FORMULA));
    }

    /** Returns a comma-separated list with an element per column index. */
    static String joinColumns(int columnCount, IntFunction<String> element) {
        return IntStream.range(0, columnCount).mapToObj(element).collect(Collectors.joining(", "));
    }

    static IOException convertException(SQLException cause) {
        return new IOException("Cannot write the output tables: " + cause.getMessage(), cause);
    }

    /** Creates a table with the columns c0, c1, ... and returns its name. */
    String createTable(List<TableColumn.SqlType> types) throws SQLException {
        String name = "table" + tableCount++;
        executeSql("CREATE TABLE " + name + " ("
                + joinColumns(types.size(), index -> "c" + index + " " + types.get(index)) + ")");
        return name;
    }

    DuckDBAppender createAppender(String tableName) throws SQLException {
        return connection.createAppender("scratch", DuckDBConnection.DEFAULT_SCHEMA, tableName);
    }

    Statement createStatement() throws SQLException {
        return connection.createStatement();
    }

    void executeSql(String sql) throws SQLException {
        try (Statement statement = createStatement()) {
            statement.execute(sql);
        }
    }

    /** Converts a CSV file on one thread, which makes row groups and bytes a function of the CSV's content. */
    void convertToParquet(Path csvFile, List<TableColumn> columns, Path parquetFile) throws IOException, SQLException {
        String values = joinColumns(columns.size(), index -> {
            String expression = columns.get(index).type() == TableColumn.SqlType.VARCHAR
                    ? "if(regexp_matches(c%1$s, %2$s), c%1$s[2:], c%1$s)"
                            .formatted(index, quoteLiteral(FormulaEscape.FORMULA))
                    : "c" + index;
            return expression + " AS " + quoteIdentifier(columns.get(index).name());
        });
        String types = joinColumns(
                columns.size(),
                index -> "c" + index + ": '" + columns.get(index).type() + "'");
        try (var file = new PendingFile(parquetFile)) {
            executeSql("SET threads = 1");
            executeSql("""
                    COPY (SELECT %s FROM read_csv(%s, columns = {%s}, header = true, auto_detect = false, delim = ',',
                        quote = '"', escape = '"', new_line = '\\n', allow_quoted_nulls = false, parallel = false,
                        hive_partitioning = false))
                    TO %s (FORMAT parquet)
                    """.formatted(
                            values,
                            quoteLiteral(csvFile.toString().replaceAll("[\\[*?]", "[$0]")),
                            types,
                            quoteLiteral(file.getPartialPath())));
            executeSql("SET threads = " + threadCount);
            file.commitFile();
        }
    }

    @Override
    public void close() throws IOException {
        try {
            connection.close();
        } catch (SQLException exception) {
            throw convertException(exception);
        } finally {
            deleteDirectory();
        }
    }

    private void deleteDirectory() throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
