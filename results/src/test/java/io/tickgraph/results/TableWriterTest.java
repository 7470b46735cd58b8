package io.tickgraph.results;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.Column;
import io.tickgraph.results.TableColumn.SqlType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableWriterTest {
    @TempDir
    Path directory;

    /** Executes {@code query} in DuckDB, with {@code file} for {@code %s}, and returns comma-separated rows. */
    static List<String> queryFile(String query, Path file) throws SQLException {
        var lines = new ArrayList<String>();
        try (var connection = DriverManager.getConnection("jdbc:duckdb:");
                var statement = connection.createStatement();
                var rows = statement.executeQuery(query.replace("%s", "'" + file + "'"))) {
            while (rows.next()) {
                var values = new ArrayList<String>();
                for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
                    values.add(String.valueOf(rows.getObject(column)));
                }
                lines.add(String.join(",", values));
            }
        }
        return lines;
    }

    @Test
    void everyTypeKeepsItsValuesInAPathWithSpecialCharacters() throws IOException, SQLException {
        List<ColumnFormat> formats = Stream.of(SqlType.values())
                .map(type -> ColumnFormat.ofLabels(new TableColumn(type + ".x", type, true), List.of("", "é,")))
                .toList();
        Path output = directory.resolve("a\\b[c]*'");
        try (var writer = new TableWriter(List.of(output.resolve("t.csv"), output.resolve("t.parquet")), formats)) {
            writer.appendRow(new long[] {1, -7, Long.MAX_VALUE, -1, Double.doubleToLongBits(Double.NaN), 1});
            writer.appendRow(new long[] {0, 0, -Long.MAX_VALUE, 0, Double.doubleToLongBits(1e-5), 0});
            writer.appendRow(formats.stream().mapToLong(_ -> Column.NULL).toArray());
            writer.commitFiles();
        }

        assertEquals(
                List.of(
                        "BOOLEAN.x,INTEGER.x,BIGINT.x,UBIGINT.x,DOUBLE.x,VARCHAR.x",
                        "true,-7,9223372036854775807,18446744073709551615,NaN,\"é,\"",
                        "false,0,-9223372036854775807,0,1.0E-5,\"\"",
                        ",,,,-0.0,"),
                Files.readAllLines(output.resolve("t.csv")));
        Path parquetFile = Files.move(output.resolve("t.parquet"), directory.resolve("t.parquet"));
        assertEquals(
                List.of(
                        "true,-7,9223372036854775807,18446744073709551615,NaN,é,",
                        "false,0,-9223372036854775807,0,1.0E-5,",
                        "null,null,null,null,-0.0,null"),
                queryFile("FROM %s", parquetFile));
        assertEquals(
                Stream.of(SqlType.values()).map(type -> type + ".x," + type).toList(),
                queryFile("SELECT column_name, column_type FROM (DESCRIBE FROM %s)", parquetFile));
    }

    @Test
    void blocksAreWrittenInOrderWithIntegersOfEveryLength() throws IOException, SQLException {
        var formats = Stream.of("a", "b", "c", "d", "e")
                .map(name -> ColumnFormat.ofNumbers(TableColumn.ofLong(name)))
                .toList();
        Path csvFile = directory.resolve("t.csv");
        Path parquetFile = directory.resolve("t.parquet");
        var expectedCsv = new StringBuilder("a,b,c,d,e\n");
        var random = new Random(1);
        int rowCount = 900_000;
        Map<String, WrittenFile> files;
        try (var writer = new TableWriter(List.of(csvFile, parquetFile), formats)) {
            for (int row = 0; row < rowCount; row++) {
                long power = Math.powExact(10L, row % 19);
                long[] values = {row, random.nextLong() >> row, power, power - 1, Long.MIN_VALUE};
                writer.appendRow(values);
                for (int column = 0; column < values.length; column++) {
                    expectedCsv.append(values[column]).append(column == values.length - 1 ? '\n' : ',');
                }
            }
            files = writer.commitFiles();
        }

        assertEquals(DigestUtils.sha256Hex(expectedCsv.toString()), DigestUtils.sha256Hex(Files.readAllBytes(csvFile)));
        assertEquals(
                new WrittenFile(
                        formats.stream().map(ColumnFormat::column).toList(),
                        DigestUtils.sha256Hex(Files.readAllBytes(parquetFile))),
                files.get("t.parquet"));
        assertEquals(List.of("3"), queryFile("SELECT num_row_groups FROM parquet_file_metadata(%s)", parquetFile));
        assertEquals(
                List.of(Integer.toString(rowCount)),
                queryFile("SELECT count(*) FROM %s p POSITIONAL JOIN '" + csvFile + "' t WHERE p = t", parquetFile));
    }

    @Test
    void failedBlockLeavesNoFile() throws IOException {
        Path file = directory.resolve("t.parquet");
        var format = ColumnFormat.ofLabels(new TableColumn("label", SqlType.VARCHAR), List.of("a"));
        try (var writer = new TableWriter(List.of(file), List.of(format))) {
            writer.appendRow(new long[] {1});
            assertThrows(IndexOutOfBoundsException.class, writer::commitFiles);
        }
        try (var files = Files.list(directory)) {
            assertFalse(files.findAny().isPresent());
        }
    }
}
