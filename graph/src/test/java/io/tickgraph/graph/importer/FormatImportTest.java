package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class FormatImportTest extends ImportFixture {
    static final String MATRIX_MARKET =
            "%%MatrixMarket matrix coordinate real symmetric\n% comment\n4 4 2\n2 1 0.5\n3 3 2\n";
    static final String METIS = "% comment\n4 2 011 2\n9 9 2 5 4 7\n9 9 1 5\n9 9\n9 9 1 7\n";
    static final String SOCIOPATTERNS = "20\t7\t8\t1A\t2B\n40\t8\t7\t2B\t1A\n40\t7\t9\t1A\t1A\n";
    static final String SNAP = "# Directed graph\r\n# Nodes: 2 Edges: 2\r\n# FromNodeId\tToNodeId\r\n3\t9\r\n9\t3\r\n";
    static final String EPIHIPER = """
            {"encoding":"text","timeResolution":100,"numberOfEdges":3,\
            "activityEncoding":{"features":[{"enums":[{"id":"work"},{"id":"school"}]}]}}
            targetPID,targetActivity,sourcePID,sourceActivity,duration,LID,active,weight
            1,1:1,2,1:1,50,77,1,1
            1,1:2,2,1:1,25,77,1,3
            2,1:2,3,1:2,25,78,0,1
            """;

    @Test
    void readsMatrixMarket() throws IOException {
        ImportOptions options = createOptions("matrix.txt", MATRIX_MARKET);
        assertEquals(List.of("1>2 weight=0.5", "2>1 weight=0.5", "3>3 weight=2.0"), importEdges(options));
        assertEquals(List.of("1", "2", "3", "4"), importPeople(options));
        assertEquals(
                List.of("2>1"),
                importEdges(createOptions("a.mtx", "%%MatrixMarket matrix coordinate pattern general\n2 2 1\n2 1\n")));
        options.format = ImportFormat.SNAP;
        assertRejected(options, "--format", "matrix-market");
    }

    @ParameterizedTest
    @CsvSource({
        "4 4 2,4 4 3,declares 3 entries",
        "4 4 2,4 5 2,square",
        "2 1 0.5,0 1 0.5,line 4",
        "coordinate,array,line 1",
        "4 4 2,999999999999 999999999999 2,heap"
    })
    void rejectsInvalidMatrixMarket(String original, String replacement, String expectedCause) throws IOException {
        assertRejected(createOptions("a.mtx", MATRIX_MARKET.replace(original, replacement)), expectedCause);
    }

    @Test
    void readsMetis() throws IOException {
        assertEquals(
                List.of("1>2 weight=5.0", "1>4 weight=7.0", "2>1 weight=5.0", "4>1 weight=7.0"),
                importEdges(createOptions("a.graph", METIS)));
        ImportOptions options = createOptions("a.graph", "4 1\n3\n\n1\n\n\n");
        assertEquals(List.of("1>3", "3>1"), importEdges(options));
        assertEquals(List.of("1", "2", "3", "4"), importPeople(options));
    }

    @ParameterizedTest
    @CsvSource({
        "4 2 011,4 3 011,declares 3 edges",
        "4 2 011,9 2 011,declares 9 vertices",
        "1 7,1 8,not symmetric",
        "4 7,5 7,line 3",
        "011,2,fmt"
    })
    void rejectsInvalidMetis(String original, String replacement, String expectedCause) throws IOException {
        assertRejected(createOptions("a.graph", METIS.replace(original, replacement)), expectedCause);
    }

    @Test
    void readsEpiHiper() throws IOException {
        assertEquals(
                List.of(
                        "2>1 weight=0.5 layer='work'",
                        "2>1 weight=0.75 layer='school_work'",
                        "3>2 weight=0.0 layer='school'"),
                importEdges(createOptions("network.txt", EPIHIPER)));
        writeFile("network.0", EPIHIPER);
        writeFile("network.1", EPIHIPER);
        assertEquals(
                6,
                runImport(createOptions(directory.resolve("network")))
                        .manifest()
                        .edgeCount());
    }

    @ParameterizedTest
    @CsvSource({
        ":3,:4,numberOfEdges is 4",
        "text,binary,encoding",
        "1:2,1:3,line 4",
        "timeResolution,resolution,timeResolution"
    })
    void rejectsInvalidEpiHiper(String original, String replacement, String expectedCause) throws IOException {
        assertRejected(createOptions("network.txt", EPIHIPER.replace(original, replacement)), expectedCause);
    }

    @Test
    void sumsSocioPatternsRows() throws IOException {
        ImportOptions options = createOptions("school.csv", SOCIOPATTERNS);
        assertRejected(options, "--format sociopatterns");
        options.format = ImportFormat.SOCIOPATTERNS;
        assertEquals(
                List.of("7>8 weight=40.0", "7>9 weight=20.0", "8>7 weight=40.0", "9>7 weight=20.0"),
                importEdges(options));
        assertEquals(List.of("7 class='1A'", "8 class='2B'", "9 class='1A'"), importPeople(options));
        options.peoplePaths = List.of(writeFile("metadata.txt", "7\t1A\tF\n8\t2B\tM\n9\t1A\tM\n"));
        assertEquals("7 class='1A' gender='F'", importPeople(options).getFirst());
    }

    @Test
    void skipsLinesOfAnEpiHiperNetwork() throws IOException {
        List<String> expected = importEdges(createOptions("network.txt", EPIHIPER));
        ImportOptions options =
                createOptions("network.txt", EPIHIPER.replace("targetPID", "9,1:1,8,1:1,50,77,1,1\ntargetPID"));
        options.skippedLineCount = 2;
        assertEquals(expected, importEdges(options));
    }

    @ParameterizedTest
    @CsvSource({"1:2,1:2|2:1", "1:2|2:2,2:2|1:2", "'',1:1|2:1"})
    void rejectsTwoLayersForOneEpiHiperActivity(String first, String second) throws IOException {
        String network = """
                {"timeResolution":1,"activityEncoding":{"features":[\
                {"default":"work","enums":[{"id":"work"},{"id":"school"}]},\
                {"default":"indoor","enums":[{"id":"indoor"},{"id":"outdoor"}]}]}}
                targetPID,targetActivity,sourcePID,sourceActivity,duration
                1,%1$s,2,%1$s,1
                2,%2$s,1,%2$s,1
                """;
        assertEquals(
                List.of("1>2 weight=1.0 layer='school.outdoor'", "2>1 weight=1.0 layer='school'"),
                importEdges(createOptions("network.txt", network.formatted("1:2", "1:2|2:2"))));
        ImportOptions options = createOptions("network.txt", network.formatted(first, second));
        assertRejected(options, "line 4", "same activity");
        options.layerColumn = ImportOptions.NO_COLUMN;
        assertEquals(2, importEdges(options).size());
    }

    @Test
    void takesNoEpiHiperColumnFromAnEnclosingDirectory() throws IOException {
        String unweighted = EPIHIPER.replace(",weight", ",other");
        assertRejected(createOptions("weight=0.5/network.txt", unweighted), "directory weight=", "--weight-column");
        assertRejected(createOptions("layer=all/network.txt", EPIHIPER), "directory layer=", "--layer-column");
    }

    @Test
    void takesNoSocioPatternsIdFromAnEnclosingDirectory() throws IOException {
        ImportOptions options = createOptions("source=survey/tij.dat", "20 1 2\n");
        options.format = ImportFormat.SOCIOPATTERNS;
        assertEquals(List.of("1>2 weight=20.0", "2>1 weight=20.0"), importEdges(options));
    }

    @Test
    void readsGraphalyticsVerticesInAnEnclosingDirectory() throws IOException {
        writeFile("scale=22/road.v", "1\n2\n3\n");
        assertEquals(List.of("1", "2", "3"), importPeople(createOptions("scale=22/road.e", "1 2\n")));
    }

    @Test
    void requiresDirectionForAmbiguousSnap() throws IOException {
        ImportOptions options = createOptions("snap.txt", SNAP);
        assertRejected(options, "--directed", "--undirected");
        options.directed = true;
        assertEquals(List.of("3>9", "9>3"), importEdges(options));
        options = createOptions("snap.txt", "3 9\n9 3\n");
        assertContains(runImport(options).formatText(), "counts twice");
        options.format = ImportFormat.SNAP;
        assertRejected(options, "both directions", "--directed");
    }

    @Test
    void readsGraphalyticsSiblingFiles() throws IOException {
        ImportOptions options = createOptions("g.e", "2 1 0.5\n");
        writeFile("g.v", "1\n2\n3\n");
        assertRejected(options, "--directed");
        writeFile("g.properties", "graph.g.directed = true\ngraph.g.meta.edges = 1\n");
        assertEquals(List.of("2>1 weight=0.5"), importEdges(options));
        assertEquals(List.of("1", "2", "3"), importPeople(options));
        writeFile("g.properties", "graph.g.directed = true\ngraph.g.meta.edges = 2\n");
        assertRejected(options, "meta.edges");
    }
}
