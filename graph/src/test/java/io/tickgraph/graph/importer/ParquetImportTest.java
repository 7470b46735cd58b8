package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class ParquetImportTest extends ImportFixture {
    @Test
    void keepsStringColumnsAsText() throws IOException, SQLException {
        ImportOptions options = createOptions(writeParquet(
                "edges.parquet", "SELECT '007' AS src, '007' AS dst, encode('école') AS layer, 0.5 AS weight"));
        options.peoplePaths =
                List.of(writeParquet("people.parquet", "SELECT '007' AS id, '250.10' AS code, '1E2' AS ward"));
        options.usesDecimalComma = true;
        assertEquals(List.of("007>007 weight=0.5 layer='école'"), importEdges(options));
        assertEquals(List.of("007 code='250.10' ward='1E2'"), importPeople(options));
    }

    @Test
    void readsDecimalIdsExactly() throws IOException, SQLException {
        assertEquals(
                List.of("3", "9007199254740993"),
                importPeople(createOptions(writeParquet(
                        "edges.parquet", "SELECT 3::DECIMAL(9, 3) AS src, 9007199254740993::DECIMAL(38, 10) AS dst"))));
    }

    @Test
    void readsPartitionColumns() throws IOException, SQLException {
        List<Path> parts = List.of(
                writeParquet("edges/day=1/layer=%C3%A9cole 6+/0.parquet", "SELECT 1 AS a, 1 AS b"),
                writeParquet("edges/day=2/layer=__HIVE_DEFAULT_PARTITION__/0.parquet", "SELECT 2 AS a, 2 AS b"));
        List<String> expectedEdges = List.of("1>1 layer='école 6+'", "2>2 layer=''");
        assertEquals(expectedEdges, importEdges(new ImportOptions(parts, directory.resolve("graph"))));
        ImportOptions options = createOptions(directory.resolve("edges"));
        assertEquals(expectedEdges, importEdges(options));

        options.peoplePaths = List.of(
                writeParquet("run=3/county=01/0.parquet", "SELECT 1 AS id"),
                writeParquet("run=3/county=12/0.parquet", "SELECT 2 AS id"));
        assertEquals(List.of("1 county='01'", "2 county='12'"), importPeople(options));
    }

    @Test
    void readsPartitionColumnsOfTextParts() throws IOException {
        writeFile("edges/layer=home/part-0.csv", "1,1\n");
        writeFile("edges/layer=work/part-0.csv", "2,2,\n");
        ImportOptions options = createOptions(directory.resolve("edges"));
        assertEquals(List.of("1>1 layer='home'", "2>2 layer='work'"), importEdges(options));
        writeFile("edges/week=1/part-0.csv", "3,3\n");
        assertRejected(options, "other columns");
        writeFile("edges/school/part-0.csv", "3,3\n");
        assertRejected(options, "NAME=VALUE");
        writeFile("edges/_delta_log/0.json", "{}");
        assertRejected(options, "Delta Lake");
    }

    @Test
    void readsParquet() throws IOException, SQLException {
        ImportOptions options = createOptions(writeParquet(
                "it's a\\b [1]*.parquet",
                "SELECT 9007199254740993 AS dst, 1.0::DOUBLE AS src, 0.1::DOUBLE AS weight, 'home' AS layer"));
        options.directed = true;
        options.peoplePaths =
                List.of(writeParquet("people.parquet", "SELECT unnest([1, 9007199254740993]) AS id, 30 AS age"));
        assertEquals(List.of("1>9007199254740993 weight=0.1 layer='home'"), importEdges(options));
        assertEquals(List.of("1 age=30", "9007199254740993 age=30"), importPeople(options));
    }

    @Test
    void rejectsInvalidParquet() throws IOException, SQLException {
        assertRejected(
                createOptions(
                        writeParquet("a.parquet", "SELECT nullif(range, 290000) AS src, 1 AS dst FROM range(300000)")),
                "row 290001:");
        assertRejected(
                createOptions(writeParquet("b.parquet", "SELECT 9007199254740993::DOUBLE AS src, 1 AS dst")),
                "lost digits");
        assertRejected(createOptions(writeParquet("c.parquet", "SELECT 16777217::FLOAT AS src, 1 AS dst")), "32-bit");
        assertRejected(createOptions("d.parquet", "PAR1 truncated"), "not a readable Parquet file");
    }

    @Test
    void rejectsPartOfDeltaTable() throws IOException, SQLException {
        Path part = writeParquet("table/year=2020/0.parquet", "SELECT 1 AS src, 2 AS dst");
        writeParquet("table/1.parquet", "SELECT 1 AS src, 2 AS dst");
        writeFile("table/_delta_log/0.json", "{}");
        assertRejected(createOptions(part), "Delta Lake");
        assertRejected(createOptions(directory.resolve("table/year=2020")), "Delta Lake");
        assertRejected(createOptions(directory.resolve("table/*.parquet")), "Delta Lake");
    }

    @Test
    void rejectsHudiTable() throws IOException, SQLException {
        writeParquet("table/1.parquet", "SELECT 1 AS src, 2 AS dst");
        writeFile("table/.hoodie/hoodie.properties", "");
        assertRejected(createOptions(directory.resolve("table")), "Hudi");
    }

    @Test
    void readsNamedRangeIndexOfPandas() throws IOException, SQLException {
        String options = "(KV_METADATA {pandas: '{\"index_columns\": [{\"kind\": \"range\", \"name\": \"source\","
                + " \"start\": 5, \"stop\": 9, \"step\": 2}]}'})";
        ImportOptions complete = createOptions(
                writeParquet("a.parquet", "SELECT range AS target, 60 AS duration FROM range(2)", options));
        complete.directed = true;
        assertEquals(List.of("5>0", "7>1"), importEdges(complete));
        assertRejected(
                createOptions(writeParquet("b.parquet", "SELECT 1 AS target, 60 AS duration", options)), "index=True");
    }

    @Test
    void takesIndexOfPandasAsTheFirstColumn() throws IOException, SQLException {
        ImportOptions options = createOptions(writeParquet(
                "edges.parquet",
                "SELECT 2 AS infectee, 1 AS infector",
                "(KV_METADATA {pandas: '{\"index_columns\": [\"infector\"]}'})"));
        options.directed = true;
        assertEquals(List.of("1>2"), importEdges(options));
    }

    @Test
    void keepsOrderOfUnnamedIndexLevels() throws IOException, SQLException {
        ImportOptions options = createOptions(writeParquet(
                "edges.parquet",
                "SELECT 0.5 AS weight, 1 AS __index_level_0__, 2 AS __index_level_1__",
                "(KV_METADATA {pandas: '{\"index_columns\": [\"__index_level_0__\", \"__index_level_1__\"]}'})"));
        options.directed = true;
        assertEquals(List.of("1>2 weight=0.5"), importEdges(options));
    }

    @Test
    void ignoresUnusedMetadataOfPandas() throws IOException, SQLException {
        ImportOptions options = createOptions(writeParquet(
                "edges.parquet",
                "SELECT 1 AS source, 2 AS target",
                "(KV_METADATA {pandas: '{\"attributes\": {\"mean\": NaN}, \"index_columns\": [{\"kind\": \"range\","
                        + " \"name\": \"edge_id\", \"start\": 0, \"stop\": 9, \"step\": 1}]}'})"));
        options.directed = true;
        assertEquals(List.of("1>2"), importEdges(options));
    }

    /** pyarrow wrote the ages 40 and 66 as Polars stores an Int128: 16 little-endian bytes without an annotation. */
    @Test
    void rejectsInt128AsLabelUnlessOmitted() throws IOException {
        Path file = writeFile("table.parquet", readResource("int128.parquet"));
        ImportOptions options = createOptions(file);
        options.sourceColumn = "id";
        options.targetColumn = "contact";
        options.peoplePaths = List.of(file);
        assertRejected(options, "age", "Int128");
        options.attributeColumns = List.of("contact");
        assertEquals(List.of("1 contact=2", "2 contact=1"), importPeople(options));
        options.layerColumn = "age";
        assertRejected(options, "age", "Int128");
    }

    @ParameterizedTest
    @ValueSource(strings = {"01000000", "00000001", "00000041"})
    void rejectsBinaryIntegerAsLabel(String hexBytes) throws IOException, SQLException {
        ImportOptions options = createOptions("edges.csv", "1,1\n");
        options.peoplePaths =
                List.of(writeParquet("people.parquet", "SELECT 1 AS id, unhex('" + hexBytes + "') AS ward"));
        assertRejected(options, "ward", "control character");
    }

    @ParameterizedTest
    @CsvSource({"41420000, AB", "00000000, ''"})
    void readsBinaryTextWithNulPadding(String hexBytes, String label) throws IOException, SQLException {
        ImportOptions options = createOptions("edges.csv", "1,1\n");
        options.peoplePaths =
                List.of(writeParquet("people.parquet", "SELECT 1 AS id, unhex('" + hexBytes + "') AS ward"));
        assertEquals(List.of("1 ward='" + label + "'"), importPeople(options));
    }

    /** pyarrow wrote ten minutes as duration("s") in the column seconds, and as duration("ns") in weight. */
    @Test
    void rejectsDurationsInFractionsOfASecond() throws IOException {
        ImportOptions options = createOptions(writeFile("edges.parquet", readResource("durations.parquet")));
        options.directed = true;
        assertRejected(options, "weight", "durations");
        options.weightColumn = "seconds";
        assertEquals(List.of("1>2 weight=600.0"), importEdges(options));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            org.apache.spark.sql.parquet.row.metadata | {"fields": [{"name": "stay", "type": "interval day to second"}]}
            org.apache.spark.sql.parquet.row.metadata | {"fields": [{"name": "stay", "type": "interval year"}]}
            pandas | {"columns": [{"field_name": "stay", "numpy_type": "timedelta64[ns]"}]}
            pandas | {"columns": [{"field_name": "stay", "numpy_type": "period[M]"}]}
            """)
    void rejectsTimeWhoseUnitIsOnlyInTheMetadata(String key, String metadata) throws IOException, SQLException {
        Path file = writeParquet(
                "table.parquet",
                "SELECT 1 AS id, 1 AS contact, 600000000 AS stay",
                "(KV_METADATA {'" + key + "': '" + metadata + "'})");
        ImportOptions options = createOptions(file);
        options.weightColumn = "stay";
        assertRejected(options, "stay", "durations");

        options = createOptions("edges.csv", "1,1\n");
        options.peoplePaths = List.of(file);
        assertRejected(options, "stay", "durations");
        options.attributeColumns = List.of("contact");
        assertEquals(List.of("1 contact=1"), importPeople(options));
    }

    @Test
    void keepsNamesThatDifferOnlyInLetterCase() throws IOException, SQLException {
        Path file = writeParquet(
                "table.parquet",
                "SELECT 1 AS id, {'a': [1], 'b': 2} AS nested, 1 AS contact, 30 AS Duration, 0.5 AS xuration");
        // DuckDB cannot write both names.
        String content = Files.readString(file, StandardCharsets.ISO_8859_1);
        Files.writeString(file, content.replace("xuration", "duration"), StandardCharsets.ISO_8859_1);
        ImportOptions options = createOptions(file);
        options.sourceColumn = "id";
        options.targetColumn = "contact";
        options.weightColumn = "duration";
        assertEquals(List.of("1>1 weight=0.5"), importEdges(options));

        options.peoplePaths = List.of(file);
        assertRejected(options, "several columns are named");
    }

    @ParameterizedTest
    @ValueSource(strings = {"file_row_number", "FILE_ROW_NUMBER"})
    void numbersRangeIndexByRowDespiteStoredRowNumbers(String name) throws IOException, SQLException {
        ImportOptions options = createOptions("edges.csv", "1,2\n");
        options.peoplePaths = List.of(writeParquet(
                "people.parquet",
                "SELECT unnest([5, 30, 70]) AS age, unnest([1, 2, 0]) AS " + name,
                "(KV_METADATA {pandas: '{\"index_columns\": [{\"kind\": \"range\", \"name\": \"id\","
                        + " \"start\": 0, \"stop\": 3, \"step\": 1}]}'})"));
        assertEquals(
                List.of("0 age=5 file_row_number=1", "1 age=30 file_row_number=2", "2 age=70 file_row_number=0"),
                importPeople(options));
    }

    @Test
    void readsLargeSinglePrecisionNumberExactly() throws IOException, SQLException {
        ImportOptions options = createOptions("edges.csv", "1,1\n");
        options.peoplePaths = List.of(writeParquet("people.parquet", "SELECT 1 AS id, 123456792::FLOAT AS income"));
        assertEquals(List.of("1 income=123456792"), importPeople(options));
    }

    /** pyarrow wrote the file, with the weight 1.50 as decimal256(40, 2). */
    @Test
    void rejectsDecimalsOfOver38Digits() throws IOException {
        assertRejected(
                createOptions(writeFile("edges.parquet", readResource("decimal-40-digits.parquet"))), "weight", "38");
    }

    /** pyarrow wrote the file without compression and with write_page_checksum. */
    @Test
    void verifiesPageChecksums() throws IOException {
        byte[] content = readResource("page-checksums.parquet");
        ImportOptions options = createOptions(writeFile("edges.parquet", content));
        options.directed = true;
        assertEquals(List.of("1>" + 0x1122334455L, "3>4"), importEdges(options));
        content[new String(content, StandardCharsets.ISO_8859_1).indexOf("UD3")] ^= 1;
        writeFile("edges.parquet", content);
        assertRejected(options, "checksum", "target");
    }

    private static byte[] readResource(String name) throws IOException {
        return IOUtils.resourceToByteArray("/parquet/" + name);
    }

    private Path writeParquet(String name, String query) throws IOException, SQLException {
        return writeParquet(name, query, "");
    }

    private Path writeParquet(String name, String query, String copyOptions) throws IOException, SQLException {
        Path file = directory.resolve("output.parquet");
        try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
                var statement = connection.createStatement()) {
            statement.execute("COPY (" + query + ") TO '" + file + "' " + copyOptions);
        }
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.move(file, directory.resolve(name));
    }
}
