package io.tickgraph.graph.table;

import static io.tickgraph.graph.InputChecks.checkInput;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.duckdb.DuckDBConnection;
import org.jspecify.annotations.Nullable;

/** A Parquet file, read with DuckDB. Values are converted to text, so they pass the same checks as CSV fields. */
public final class ParquetTable implements Table {
    private static final int BATCH_ROW_COUNT = 1 << 18;

    private final Path file;
    private final List<String> columnNames = new ArrayList<>();
    private final List<String> selectExpressions = new ArrayList<>();
    private final List<ColumnType> columnTypes = new ArrayList<>();

    /** Columns of bytes. Some writers store text without marking it as such. */
    private final BitSet binaryColumns = new BitSet();

    private final List<String> int128Names;
    private final List<String> unstoredIndexNames = new ArrayList<>();
    private final BitSet indexColumns = new BitSet();
    private final Charset binaryEncoding;
    private final long rowCount;

    /** Replaces the stored names in queries, since one could hide DuckDB's virtual column file_row_number. */
    private final String columnAliases;

    public ParquetTable(Path file, Charset binaryEncoding) {
        this.binaryEncoding = binaryEncoding;
        this.file = file;
        try (Connection connection = openConnection();
                PreparedStatement describe = prepareQuery(connection, "SELECT * FROM %s LIMIT 0");
                ResultSet empty = describe.executeQuery()) {
            var metadata = empty.getMetaData();
            for (int position = 1; position <= metadata.getColumnCount(); position++) {
                String typeName = metadata.getColumnTypeName(position);
                binaryColumns.set(position - 1, typeName.equals("BLOB"));
                selectExpressions.add(formatExpression("#" + position, typeName));
                columnTypes.add(convertType(typeName));
            }
            try (PreparedStatement count = prepareQuery(connection, "SELECT count(*) FROM %s");
                    ResultSet result = count.executeQuery()) {
                result.next();
                rowCount = result.getLong(1);
            }
        } catch (SQLException exception) {
            throw createError(exception);
        }
        ParquetFooter footer = ParquetFooter.inspectFile(file);
        columnNames.addAll(footer.columnNames());
        int128Names = footer.int128Names();
        checkInput(
                columnNames.size() == columnTypes.size(),
                "%s is not a readable Parquet file: its schema has %d names for %d columns.",
                file,
                columnNames.size(),
                columnTypes.size());
        columnAliases = IntStream.range(0, columnNames.size())
                .mapToObj(column -> "column_" + column)
                .collect(Collectors.joining(", ", "(", ")"));
        for (int column = 0; column < columnNames.size(); column++) {
            indexColumns.set(column, footer.indexNames().contains(columnNames.get(column)));
            if (footer.encodedTimeNames().contains(columnNames.get(column))) {
                columnTypes.set(column, ColumnType.ENCODED_TIME);
            }
        }
        for (ParquetFooter.RangeIndex index : footer.rangeIndexes()) {
            if (columnNames.contains(index.name())) {
                continue;
            }
            if (!index.hasLength(rowCount)) {
                unstoredIndexNames.add(index.name());
            } else {
                indexColumns.set(columnNames.size());
                columnNames.add(index.name());
                selectExpressions.add(formatExpression(
                        "(" + index.start() + ") + (" + index.step() + ") * file_row_number", "BIGINT"));
                columnTypes.add(ColumnType.OTHER);
            }
        }
    }

    private static String formatExpression(String value, String typeName) {
        return switch (typeName) {
            case "BLOB" -> value;
            // The shortest text of a FLOAT from 2^24 upward is that of another integer.
            case "FLOAT" ->
                "CASE WHEN abs(V) < 16777216 THEN CAST(V AS VARCHAR) ELSE CAST(CAST(V AS DOUBLE) AS VARCHAR) END"
                        .replace("(V", "(" + value);
            default -> "CAST(" + value + " AS VARCHAR)";
        };
    }

    private static ColumnType convertType(String typeName) {
        return switch (typeName) {
            case "VARCHAR", "BLOB" -> ColumnType.STRING;
            case "FLOAT" -> ColumnType.FLOAT32;
            default -> typeName.startsWith("DECIMAL") ? ColumnType.DECIMAL : ColumnType.OTHER;
        };
    }

    @Override
    public ColumnType getColumnType(int column) {
        return columnTypes.get(column);
    }

    @Override
    public void checkLabelColumn(int column) {
        if (binaryColumns.get(column) && int128Names.contains(columnNames.get(column))) {
            throw new InvalidInputException(file + ": the column " + Row.quoteText(columnNames.get(column))
                    + " has 16 bytes per value and no type, so it could hold text or an Int128 of Polars."
                    + " Export it as Int64 or as a string.");
        }
    }

    @Override
    public boolean isIndexColumn(int column) {
        return indexColumns.get(column);
    }

    @Override
    public void checkIndexIsStored() {
        if (!unstoredIndexNames.isEmpty()) {
            throw new InvalidInputException(file + " does not store the values of the pandas index "
                    + Row.quoteText(unstoredIndexNames.getFirst())
                    + ". Write it with to_parquet(index=True), or name the id columns in the options.");
        }
    }

    @Override
    public Path getFile() {
        return file;
    }

    @Override
    public List<String> getColumnNames() {
        return columnNames;
    }

    @Override
    public int getColumnCount() {
        return columnNames.size();
    }

    @Override
    public BatchReader openReader() {
        DuckDBConnection database = openConnection();
        return new BatchReader() {
            private long nextRowIndex;

            @Override
            public @Nullable Batch readBatch() {
                long firstRowIndex = nextRowIndex;
                nextRowIndex += BATCH_ROW_COUNT;
                return firstRowIndex >= rowCount ? null : consumer -> readRows(database, firstRowIndex, consumer);
            }

            @Override
            public void close() throws IOException {
                try {
                    database.close();
                } catch (SQLException exception) {
                    throw new IOException("Cannot close " + file, exception);
                }
            }
        };
    }

    /** Returns the column names and then each row, with its whitespace and with null for a missing value. */
    public Stream<List<String>> streamExactRows() {
        return LongStream.range(-1, Math.ceilDiv(rowCount, BATCH_ROW_COUNT))
                .mapToObj(batch -> batch < 0 ? List.of(columnNames) : readExactRows(batch * BATCH_ROW_COUNT))
                .flatMap(List::stream);
    }

    private List<List<String>> readExactRows(long firstRowIndex) {
        var rows = new ArrayList<List<String>>();
        try (DuckDBConnection database = openConnection()) {
            queryBatch(database, firstRowIndex, (result, _) -> {
                var fields = new ArrayList<String>(columnNames.size());
                for (int position = 1; position <= columnNames.size(); position++) {
                    fields.add(result.getString(position));
                }
                rows.add(fields);
            });
        } catch (SQLException exception) {
            throw createError(exception);
        }
        return rows;
    }

    private void readRows(DuckDBConnection database, long firstRowIndex, Consumer<Row> consumer) {
        String positionPrefix = file + ", row ";
        queryBatch(database, firstRowIndex, (result, rowNumber) -> {
            String[] fields = new String[columnNames.size()];
            for (int column = 0; column < fields.length; column++) {
                fields[column] = readField(result, column).strip();
            }
            consumer.accept(new Row(positionPrefix, rowNumber, fields));
        });
    }

    private interface RowHandler {
        /** Reads the current row of {@code result}. {@code rowNumber} counts from 1. */
        void handleRow(ResultSet result, long rowNumber) throws SQLException;
    }

    private void queryBatch(DuckDBConnection database, long firstRowIndex, RowHandler handler) {
        String query = "SELECT " + String.join(", ", selectExpressions) + " FROM %s AS stored" + columnAliases
                + " WHERE file_row_number >= " + firstRowIndex + " AND file_row_number < "
                + (firstRowIndex + BATCH_ROW_COUNT);
        long rowNumber = firstRowIndex;
        try (Connection connection = database.duplicate();
                PreparedStatement statement = prepareQuery(connection, query);
                ResultSet result = statement.executeQuery()) {
            while (result.next()) {
                handler.handleRow(result, ++rowNumber);
            }
        } catch (SQLException exception) {
            throw createError(exception);
        }
        if (rowNumber != Math.min(rowCount, firstRowIndex + BATCH_ROW_COUNT)) {
            throw new InvalidInputException(file + ", row " + rowNumber
                    + ": the rows do not match the file's row count " + rowCount + ". The file is corrupt.");
        }
    }

    private String readField(ResultSet result, int column) throws SQLException {
        if (binaryColumns.get(column)) {
            byte[] bytes = result.getBytes(column + 1);
            return bytes == null ? "" : new String(bytes, binaryEncoding);
        }
        return Objects.requireNonNullElse(result.getString(column + 1), "");
    }

    /** Prepares {@code query} with this file in place of its {@code %s}. */
    private PreparedStatement prepareQuery(Connection connection, String query) throws SQLException {
        PreparedStatement statement =
                connection.prepareStatement(query.replace("%s", "read_parquet(?, hive_partitioning = false)"));
        statement.setString(1, escapeGlob(file.toAbsolutePath().toString()));
        return statement;
    }

    /** DuckDB expands glob patterns; a character class matches each metacharacter literally. */
    private static String escapeGlob(String path) {
        String pattern = path.replaceAll("[*?\\[]", "[$0]");
        // DuckDB splits a pattern at each backslash, so its class excludes all other ASCII characters instead.
        return pattern.equals(path) ? path : pattern.replace("\\", "[!]-\177\1-[]");
    }

    private static DuckDBConnection openConnection() {
        var properties = new Properties();
        properties.setProperty("threads", "1"); // Each query runs on the thread that parses its batch.
        properties.setProperty("autoinstall_known_extensions", "false");
        try {
            Connection connection = DriverManager.getConnection("jdbc:duckdb:", properties);
            try (Statement statement = connection.createStatement()) {
                // By default, the text of a TIMESTAMPTZ follows the time zone and locale of the machine.
                statement.execute("SET GLOBAL TimeZone = 'UTC'; SET GLOBAL Calendar = 'gregorian'");
            }
            return connection.unwrap(DuckDBConnection.class);
        } catch (SQLException exception) {
            throw new IllegalStateException("Cannot start DuckDB to read Parquet", exception);
        }
    }

    private InvalidInputException createError(SQLException cause) {
        return new InvalidInputException(
                file + " is not a readable Parquet file: "
                        + String.valueOf(cause.getMessage()).lines().findFirst().orElse(""),
                cause);
    }
}
