package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class EdgeListImportTest extends ImportFixture {
    private static final List<String> EXPECTED_EDGES = List.of("1>2", "2>100000");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "source,target\n1,2\n2,100000\n",
                "1 2\n2 100000",
                "  1   2 \n2\t100000\n",
                "1|2\n2|100000\n",
                "\uFEFF1,2\r\n2,100000\r\n",
                "Source ;TARGET \r1;2\r\r2;100000\r;\r",
                "target,source\n2,1\n100000,2\n",
                "a,b\n1,2\n2,100000\n",
                "\"\",\"from\",\"to\"\n\"1\",1,2\n\"2\",2,1e+05\n",
                "\"from\" \"to\"\n1 2\n2 1e+05\n",
                "source, target,\n1.0, \"2\",\n2.0, 100000.0,\n",
                "Contacts 2026\n\nsource,target\n1,2\n2,100000\n",
                "sep=;\nsource;target\n1;2\n2;100000\n",
                "# a \"comment\n1\t2\n% another\n2\t100000\n",
                "# target,source\n2,1\n100000,2\n",
                "source id\ttarget id\n1\t2\n2\t100000\n",
                "source,target,note\n1,2,\"a, \"\"b\"\"\"\n2,100000,5'10\"\n",
                "note,source,target\n#1,1,2\n#2,2,100000\n",
                "note,source,target\n7,1,2\n\"#2\",2,100000\n",
                "#,source,target\n1,1,2\n2,2,100000\n",
                "1,2,\n2,100000,\n"
            })
    void readsEquivalentSpellings(String content) throws IOException {
        ImportOptions options = createOptions("edges.csv", content);
        options.directed = true;
        assertEquals(EXPECTED_EDGES, importEdges(options));
    }

    @Test
    void readsMultilineFieldsWithTheOption() throws IOException {
        ImportOptions options =
                createOptions("edges.csv", "source,target,note\n1,2,\"a, \"\"b\"\"\n3,4,c\"\n2,100000,5'10\"\n");
        options.directed = true;
        options.hasMultilineFields = true;
        assertEquals(EXPECTED_EDGES, importEdges(options));
        writeFile("edges.csv", "source,target,note\n1,2,\"a\r\nb\"\n3,,c\n");
        assertRejected(options, "line 4", "target id");
    }

    static Stream<Arguments> listInvalidFiles() {
        return Stream.of(
                Arguments.of("x,2\n3,4\n", "line 1", "\"x\""),
                Arguments.of("1;2\n3,4\n5,6\n", "line 1", "--delimiter"),
                Arguments.of("1,2\n3.5,4\n", "line 2", "0..2^63-1"),
                Arguments.of("1,9.007199254740992e+15\n", "line 1", "lost digits"),
                Arguments.of("1;2\n2;3.000\n", "line 2", "3 or 3000"),
                Arguments.of("1,1.23457E+11\n", "line 1", "lost digits"),
                Arguments.of("1,2\n#N/A,4\n", "line 2", "#N/A"),
                Arguments.of("#N/A,4\n1,2\n", "line 1", "#N/A"),
                Arguments.of("1,2\n3\n4,5\n", "line 2", "expected 2"),
                Arguments.of("1,2\n3,4,5\n", "line 2", "expected 2"),
                Arguments.of("source,target,note\n1,2,\"a\r\nb\"\n3,,c\n", "line 2", "--multiline-fields"),
                Arguments.of("source,target,note\n1,2,\"a\n3,4,b\n", "line 2", "not closed"),
                Arguments.of("source,target,note\n1,2,\"a\"b\n3,4,c\n", "line 2", "quoting"),
                Arguments.of("source,target,weight\n1,2,NaN\n", "line 2", "--weight-column"),
                Arguments.of("source,target,weight\n1,2,-1\n", "line 2", "at least 0"),
                Arguments.of("source;target;weight\n1;2;0,5\n", "line 2", "--decimal-comma"),
                Arguments.of("20 1 2\n40 1 3\n", "--source-column", "--format sociopatterns"),
                Arguments.of("source,from,to\n1,2,3\n", "--source-column", "several"),
                Arguments.of("source,target\n", "edges.csv", "no edges"),
                Arguments.of("", "edges.csv", "empty"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidFiles")
    void rejectsInvalidFileAndLeavesNoFiles(String content, String expectedPosition, String expectedCause)
            throws IOException {
        ImportOptions options = createOptions("edges.csv", content);
        assertRejected(options, expectedPosition, expectedCause);
        try (Stream<Path> files = Files.list(directory)) {
            assertEquals(options.edgePaths, files.toList());
        }
    }

    static Stream<Arguments> listFilesWithTextIds() {
        return Stream.of(
                Arguments.of("source,target\n1,2\n\n3,x\n", "line 4", "\"x\""),
                Arguments.of("1,2\n-3,4\n", "line 2", "0..2^63-1"),
                Arguments.of("1,9223372036854775808\n", "line 1", "0..2^63-1"),
                Arguments.of("1,1e999999999\n", "line 1", "0..2^63-1"));
    }

    @ParameterizedTest
    @MethodSource("listFilesWithTextIds")
    void rejectsTextIdIfIdsAreDeclaredIntegers(String content, String expectedPosition, String expectedCause)
            throws IOException {
        ImportOptions options = createOptions("edges.csv", content);
        options.idType = IdType.INTEGER;
        assertRejected(options, expectedPosition, expectedCause);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 256})
    void keepsSparseIdsRepeatedRowsAndSelfLoops(int shardCount) throws IOException {
        ImportOptions options =
                createOptions("edges.csv", "0,9223372036854775807\n5,5\n0,9007199254740993\n0,9007199254740993\n");
        options.shardCount = shardCount;
        assertEquals(
                List.of(
                        "0>9007199254740993",
                        "0>9007199254740993",
                        "0>9223372036854775807",
                        "5>5",
                        "9007199254740993>0",
                        "9007199254740993>0",
                        "9223372036854775807>0"),
                importEdges(options));
        GraphManifest manifest = GraphDirectory.readManifest(options.outputDirectory);
        assertEquals(4, manifest.edgeCount());
        assertEquals(shardCount, manifest.shardCount());
    }

    @Test
    void selectsColumnsByNameOrPosition() throws IOException {
        ImportOptions options = createOptions("edges.csv", "setting;hours;x;y\nwork;1,5;2;1\nhome;8;3;2\n");
        options.directed = true;
        options.sourceColumn = "4";
        options.targetColumn = "X";
        options.weightColumn = "hours";
        options.layerColumn = "1";
        options.usesDecimalComma = true;
        options.weightScale = 0.5;
        assertEquals(List.of("1>2 weight=0.75 layer='work'", "2>3 weight=4.0 layer='home'"), importEdges(options));
        options.sourceColumn = "0";
        assertRejected(options, "--source-column", "\"hours\"");
        options.sourceColumn = "x";
        assertRejected(options, "different columns");
    }

    @Test
    void readsGzippedPartsFromDirectoryPrefixOrPattern() throws IOException {
        writeFile("parts/edges.0.gz", "target,source\n2,1\n");
        writeFile("parts/edges.1", "100000,2\n");
        writeFile("parts/edges.2", "source,target\n7,8\n");
        writeFile("parts/edges.3", "");
        writeFile("parts/_SUCCESS", "done");
        for (String path : List.of("parts", "parts/edges", "parts/edges.*")) {
            ImportOptions options = createOptions(directory.resolve(path));
            options.directed = true;
            assertEquals(List.of("1>2", "2>100000", "7>8"), importEdges(options), path);
        }
        writeFile("parts/people.csv", "id,age\n1,30\n");
        assertRejected(createOptions(directory.resolve("parts")), "people.csv", "other columns");
    }

    @Test
    void reportsFirstInvalidLineAcrossChunks() throws IOException {
        String rows = "1,2,\"a\r\nb\"\r\n3,4,c\r\n".repeat(120_000);
        ImportOptions options = createOptions("edges.csv", "source,target,note\r\n" + rows);
        options.hasMultilineFields = true;
        assertEquals(240_000, runImport(options).manifest().edgeCount());
        writeFile("edges.csv", "source,target,note\r\n" + rows + "NA,1,a\r\n".repeat(400_000));
        assertRejected(options, "line 360002:");
        assertEquals(
                240_000, GraphDirectory.readManifest(options.outputDirectory).edgeCount(), "previous graph");
    }

    @Test
    void rejectsTruncatedGzip() throws IOException {
        Path file = writeFile("edges.gz", "1,2\n".repeat(1000));
        byte[] bytes = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(bytes, bytes.length - 9));
        assertRejected(createOptions(file), "truncated");
        Files.write(file, bytes);
        Files.write(file, bytes, StandardOpenOption.APPEND);
        assertEquals(2000, runImport(createOptions(file)).manifest().edgeCount());
        Files.write(file, Arrays.copyOf(bytes, 5), StandardOpenOption.APPEND);
        assertRejected(createOptions(file), "truncated");
    }

    @Test
    void derivesShardCountFromSize() {
        assertEquals(1, GraphImporter.deriveShardCount(4_000, 90_000));
        assertEquals(16, GraphImporter.deriveShardCount(1_000_000, 15_000_000));
        assertEquals(256, GraphImporter.deriveShardCount(400_000_000, 6_000_000_000L));
    }
}
