package io.tickgraph.results;

import static io.tickgraph.results.TableWriterTest.queryFile;
import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.Column;
import io.tickgraph.results.TableColumn.SqlType;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** DuckDB, an independent reader, compares each Parquet file with the CSV file of the same rows. */
class ParquetEncoderTest {
    private static final int PAGE_ROW_COUNT = 1 << 16;

    /** One row group of three pages, of which the last ends within a group of packed values. */
    private static final int ROW_COUNT = 2 * PAGE_ROW_COUNT + 1003;

    @TempDir
    Path directory;

    @ParameterizedTest
    @EnumSource
    void keepsValuesAndStatisticsInEveryEncoding(SqlType type) throws IOException, SQLException {
        List<IntToLongFunction> columns = createColumns(new Random(1));
        var formats = new ArrayList<ColumnFormat>();
        for (int index = 0; index < columns.size(); index++) {
            formats.add(ColumnFormat.ofTexts(
                    new TableColumn("c" + index, type, true), value -> value == -1 ? null : "é" + value / 2));
        }
        Path csvFile = directory.resolve("t.csv");
        Path parquetFile = directory.resolve("t.parquet");
        try (var writer = new TableWriter(List.of(csvFile, parquetFile), formats)) {
            long[] values = new long[columns.size()];
            for (int row = 0; row < ROW_COUNT; row++) {
                for (int index = 0; index < values.length; index++) {
                    values[index] = convertValue(columns.get(index).applyAsLong(row), type);
                }
                writer.appendRow(values);
            }
            writer.commitFiles();
        }

        String csvTable = formats.stream()
                .map(format -> format.column().name() + ": " + "'" + type + "'")
                .collect(Collectors.joining(", ", "read_csv('" + csvFile + "', header = true, columns = {", "})"));
        assertEquals(
                List.of(ROW_COUNT + ",0"),
                queryFile(
                        "SELECT count(*), count(*) FILTER (p IS DISTINCT FROM t) FROM %s p POSITIONAL JOIN " + csvTable
                                + " t",
                        parquetFile));
        assertEquals(
                queryFile(
                        "SELECT min(value), max(value), count(*) - count(value) FROM " + csvTable
                                + " UNPIVOT INCLUDE NULLS (value FOR name IN (COLUMNS(*))) GROUP BY name ORDER BY name",
                        csvFile),
                queryFile(
                        "SELECT stats_min_value::" + type + ", stats_max_value::" + type
                                + ", stats_null_count FROM parquet_metadata(%s) ORDER BY path_in_schema",
                        parquetFile));
    }

    @Test
    void statisticsCountEveryNan() throws IOException {
        var output = new ByteArrayOutputStream();
        var encoder = new ParquetEncoder(List.of(ColumnFormat.ofNumbers(new TableColumn("x", SqlType.DOUBLE))), output);
        long[] values = DoubleStream.of(Double.NaN, 1, Double.NaN, Double.NaN)
                .mapToLong(Double::doubleToLongBits)
                .toArray();
        encoder.encodeBlock(values, values.length).run();
        encoder.writeFooter();

        // The file ends with the footer, its length and a magic number.
        byte[] bytes = output.toByteArray();
        int footerEnd = bytes.length - 2 * Integer.BYTES;
        int footerLength = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt(footerEnd);
        FileMetaData footer =
                Util.readFileMetaData(new ByteArrayInputStream(bytes, footerEnd - footerLength, footerLength));
        ColumnChunk chunk = footer.getRow_groups().getFirst().getColumns().getFirst();
        assertEquals(3, chunk.getMeta_data().getStatistics().getNan_count());
    }

    private static List<IntToLongFunction> createColumns(Random random) {
        return List.of(
                _ -> 7,
                _ -> Column.NULL,
                row -> row / 50_000 + 1,
                _ -> random.nextInt(5) - 2,
                _ -> random.nextInt(3) == 0 ? Column.NULL : random.nextInt(300),
                _ -> random.nextInt(8192) + 1,
                _ -> random.nextInt(),
                _ -> random.nextInt(3) == 0 ? Column.NULL : random.nextInt(),
                row -> random.nextInt(row / 100 + 1) + 1, // The indexes widen from page to page.
                row -> row < PAGE_ROW_COUNT ? row % 3 + 1 : row, // The dictionary overflows after one page.
                row -> row < PAGE_ROW_COUNT ? Column.NULL : row % 3 + 1,
                row -> row / PAGE_ROW_COUNT == 1 ? Column.NULL : row % 3 + 1);
    }

    private static long convertValue(long value, SqlType type) {
        if (type == SqlType.DOUBLE) {
            return Double.doubleToLongBits(value == Column.NULL ? -Double.MAX_VALUE : value / 8.0);
        }
        return type == SqlType.BOOLEAN && value != Column.NULL ? value & 1 : value;
    }
}
