package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.ShardMerger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class TextIdImportTest extends ImportFixture {
    /** The SHA-256 digests of these two texts agree in their first 63 bits. */
    private static final String LOWER_COLLIDING_ID = "385d838fc9853154";

    private static final String HIGHER_COLLIDING_ID = "69d44029211f77eb";
    private static final long COLLIDING_HASH = 7233370050766507134L;

    static Stream<Arguments> listValidFiles() {
        return Stream.of(
                Arguments.of("source,target\nP001,P002\nP002,P003\n", "P001>P002|P002>P003"),
                Arguments.of("P001,P002\nP003,P004\n", "P001>P002|P003>P004"),
                Arguments.of("p1, p2\nP3, P4\n", "P3>P4|p1>p2"),
                Arguments.of("alice bob\nbob carol\n", "alice>bob|bob>carol"),
                Arguments.of("case,contact\nP1,P2\nP3,P4\n", "P1>P2|P3>P4"),
                Arguments.of("0,1\nP1,P2\n", "P1>P2"),
                Arguments.of("\"V1\",\"V2\"\n\"a\",\"b\"\n", "a>b"),
                Arguments.of("\"\",\"V1\",\"V2\"\n\"1\",\"a\",\"b\"\n", "a>b"),
                Arguments.of("\"V1\" \"V2\"\n\"1\" \"a\" \"b\"\n", "a>b"),
                Arguments.of("# source target\na b\n# a comment\nc d\n", "a>b|c>d"),
                Arguments.of("abcdef01,12345e67\n00ff00ff,deadbeef\n", "00ff00ff>deadbeef|abcdef01>12345e67"),
                Arguments.of("source,target\nPerson 1,Person 2\n", "Person 1>Person 2"),
                Arguments.of("source,target\n\"Ward, \"\"A\"\"\",=A1+1\n", "Ward, \"A\">=A1+1"),
                Arguments.of("source,target\ne\u0301,A\né,a\n", "é>A|é>a"),
                Arguments.of("1,2\n-3,2.0\n", "-3>2|1>2"),
                Arguments.of("1,18446744073709551615\n", "1>18446744073709551615"),
                Arguments.of("007,7\n07,8\n", "007>7|07>8"),
                Arguments.of("100,1E2\n", "100>1E2"),
                Arguments.of("007,008\n008,009\n", "7>8|8>9"));
    }

    @ParameterizedTest
    @MethodSource("listValidFiles")
    void keepsIds(String content, String expectedEdges) throws IOException {
        assertEquals(expectedEdges, String.join("|", importEdges(createDirectedOptions(content))));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"NA", "None", "inf", "Total", "#REF!", "?", "(1", "1 200", "1.5", "1.200.300", "a\u200b", "１２"})
    void requiresOptionForIdThatMayBeAnError(String id) throws IOException {
        ImportOptions options = createDirectedOptions("source,target\na,b\n" + id + ",b\n");
        assertRejected(options, "line 3", "--ids text");
        options.idType = IdType.TEXT;
        assertEquals(Stream.of("a>b", id + ">b").sorted().toList(), importEdges(options));
    }

    @ParameterizedTest
    @ValueSource(strings = {"alice,bob\ncarol,dave\n", "node1,node2\nnode3,node4\n", "u,v\nv,w\n", "1st,2nd\n1,2\n"})
    void requiresOptionForAmbiguousHeader(String content) throws IOException {
        ImportOptions options = createDirectedOptions(content);
        assertRejected(options, "line 1", "--header or --no-header");
        options.hasHeader = true;
        assertEquals(1, importEdges(options).size());
        options.hasHeader = false;
        assertEquals(2, importEdges(options).size());
    }

    @Test
    void rejectsOtherAmbiguousLines() throws IOException {
        assertRejected(createDirectedOptions("node1,node2,0.5,3\nnode2,node7,1,4\n"), "line 1", "--no-header");
        assertRejected(createDirectedOptions("1,200\t3,400\n5,600\t7,800\n"), "line 1", "tab or comma");
        assertRejected(createDirectedOptions("a,b\nfrom,to\nc,d\n"), "line 1", "title");
        assertRejected(createDirectedOptions("source,target\na,b\nsource,target\n"), "line 3", "repeated header");
        assertRejected(createDirectedOptions("#a,b\nb,c\nc,d\n"), "line 1", "comment or data");
        assertRejected(createDirectedOptions("1,2\n#a,b\n2,c\n"), "line 2", "comment or data");
        assertRejected(createDirectedOptions("A1,Ward 1\nA2,Ward 2\n"), "line 1", "--delimiter");
    }

    @Test
    void numbersIdsBySha256() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\nabc,abc\n");
        runImport(options);
        // The digest of "abc" is a test vector of FIPS 180.
        visitVertices(
                options, (_, shard, vertex) -> assertEquals(0xba7816bf8f01cfeaL >>> 1, shard.getVertexId(vertex)));
    }

    @Test
    void resolvesCollisionIndependentlyOfRowOrder() throws IOException {
        List<String> rows = List.of(LOWER_COLLIDING_ID + ",a\n", HIGHER_COLLIDING_ID + ",b\n");
        ImportOptions options = createDirectedOptions("source,target\n" + String.join("", rows));
        options.peoplePaths = List.of(writeFile(
                "people.csv", "id,age\na,1\nb,2\n" + HIGHER_COLLIDING_ID + ",3\n" + LOWER_COLLIDING_ID + ",4\n"));
        assertEquals(List.of(LOWER_COLLIDING_ID + ">a", HIGHER_COLLIDING_ID + ">b"), importEdges(options));
        GraphManifest manifest = GraphDirectory.readManifest(options.outputDirectory);
        assertEquals(
                Map.of(HIGHER_COLLIDING_ID, COLLIDING_HASH + 1),
                manifest.textIds().reassignedNumbers());

        writeFile("edges.csv", "source,target\n" + String.join("", rows.reversed()));
        writeFile("people.csv", "id,age\n" + LOWER_COLLIDING_ID + ",4\n" + HIGHER_COLLIDING_ID + ",3\nb,2\na,1\n");
        assertEquals(manifest, runImport(options).manifest().withOrigin(manifest.origin()));
    }

    @Test
    void detectsTextIdOrSecondSpellingInLastChunk() throws IOException {
        String rows = "7,8\n".repeat(300_000);
        assertRejected(createDirectedOptions(rows + "8,x\n"), "line 300001", "--ids text");
        assertEquals(List.of("-1", "7", "8"), importPeople(createDirectedOptions(rows + "8,-1\n")));
        assertEquals(List.of("007", "7", "8"), importPeople(createDirectedOptions(rows + "8,007\n")));
    }

    @Test
    void requiresOptionIfPeopleAndEdgesSpellNumbersDifferently() throws IOException {
        ImportOptions options = createDirectedOptions("007,100\n");
        options.peoplePaths = List.of(writeFile("people.csv", "id,sex\n7,f\n100,m\n"));
        assertRejected(options, "\"007\"", "--ids integer");
        options.idType = IdType.INTEGER;
        assertEquals(List.of("100 sex='m'", "7 sex='f'"), importPeople(options));
        options.idType = IdType.TEXT;
        assertEquals(List.of("007 sex=''", "100 sex='m'", "7 sex='f'"), importPeople(options));
    }

    @Test
    void readsPeopleWithTextIds() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\nP1,P2\n");
        options.peoplePaths = List.of(writeFile("people.csv", "P1,f\nP2,m\nP3,f\n"));
        assertEquals(List.of("P1 column_2='f'", "P2 column_2='m'", "P3 column_2='f'"), importPeople(options));
        writeFile("people.csv", "id\nP1\nP2\nWard A\n");
        assertEquals(List.of("P1", "P2", "Ward A"), importPeople(options));
        writeFile("people.csv", "id,age\nP1,3\nP2,4\nP1,5\n");
        assertRejected(options, "line 4", "duplicate id \"P1\"");
        writeFile("people.csv", "id,age\nP1,3\n");
        assertRejected(options, "such as \"P2\"");
        writeFile("people.csv", "id,sex\np1,f\np2,m\n");
        assertRejected(options, "none of the ids");
    }

    @Test
    void sumsSocioPatternsRowsWithTextIds() throws IOException {
        ImportOptions options = createOptions("school.txt", "20 a b 1A 2B\n40 b a 2B 1A\n");
        options.format = ImportFormat.SOCIOPATTERNS;
        assertEquals(List.of("a>b weight=40.0", "b>a weight=40.0"), importEdges(options));
        assertEquals(List.of("a class='1A'", "b class='2B'"), importPeople(options));
    }

    @Test
    void splitsLargeIdSetIntoFilesThatDoNotDependOnSharding() throws IOException {
        List<String> ids = IntStream.range(0, 36_000)
                .mapToObj(index -> "x".repeat(990) + index)
                .sorted()
                .toList();
        ImportOptions options = createDirectedOptions(IntStream.range(0, ids.size() / 2)
                .mapToObj(row -> ids.get(2 * row) + "," + ids.get(2 * row + 1))
                .collect(Collectors.joining("\n", "source,target\n", "")));
        options.shardCount = 3;
        assertEquals(ids, importPeople(options));
        try (Graph graph = Graph.open(options.outputDirectory)) {
            assertEquals(2, graph.getManifest().textIds().files().size());
            GraphManifest merged = ShardMerger.writeMergedGraph(graph, directory.resolve("merged"));
            options.shardCount = 1;
            assertEquals(merged, runImport(options).manifest());
        }
    }

    @Test
    void verifiesAndReplacesIdFiles() throws IOException {
        ImportOptions options = createDirectedOptions("1,2\n");
        options.idType = IdType.TEXT;
        String textHash = runImport(options).manifest().contentHash();
        Path idFile = GraphDirectory.getIdFilePath(options.outputDirectory, 0);
        Files.writeString(idFile, "damaged");
        assertContains(
                assertThrows(InvalidInputException.class, () -> Graph.open(options.outputDirectory))
                        .toString(),
                "ids-0000.bin has SHA-256");
        options.idType = null;
        assertNotEquals(textHash, runImport(options).manifest().contentHash());
        assertFalse(Files.exists(idFile));
    }
}
