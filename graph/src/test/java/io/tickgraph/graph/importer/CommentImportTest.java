package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In every format, a line with # or % that could be data is neither skipped nor imported silently. */
final class CommentImportTest extends ImportFixture {
    @ParameterizedTest
    @ValueSource(strings = {"#", "%"})
    void rejectsLeadingRowWhoseIdIsACommentSign(String sign) throws IOException {
        ImportOptions options = createDirectedOptions(sign + " b\na b\nb c\n");
        options.idType = IdType.TEXT;
        options.hasHeader = false;
        assertRejected(options, "line 1", "comment or data", "--skip-lines 1", "quote");

        options.skippedLineCount = 1;
        assertEquals(List.of("a>b", "b>c"), importEdges(options));

        options.skippedLineCount = 0;
        writeFile("edges.csv", '"' + sign + "\" b\na b\nb c\n");
        assertEquals(List.of(sign + ">b", "a>b", "b>c"), importEdges(options));
    }

    @Test
    void rejectsLeadingPersonWhoseIdIsACommentSign() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\nP1,P2\n");
        options.peoplePaths = List.of(writeFile("people.txt", "# 40\nP1 20\nP2 30\n"));
        assertRejected(options, "people.txt, line 1", "comment or data");
    }

    @Test
    void skipsLeadingCommentsOfKonectAndSnapAboveTextIds() throws IOException {
        assertEquals(
                List.of("left:1>right:1 weight=5.0", "right:1>left:1 weight=5.0"),
                importEdges(createOptions("out.visits", "% bip positive\n% 1 1\n1 1 5\n")));
        assertEquals(
                List.of("P1>P2", "P2>P1", "P2>P3", "P3>P2"),
                importEdges(createOptions("edges.txt", "# Undirected\nP1 P2\nP2 P3\n")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"# 10\n20 3\n30 5\n# 20\n30 7\n", "# 10\n20\t3\n30\t5\n", "#10\n20 3\n"})
    void rejectsLglContent(String content) throws IOException {
        assertRejected(createOptions("contacts.txt", content), "line 1", "LGL", "--skip-lines 1");
    }

    @Test
    void rejectsLglExtension() throws IOException {
        assertRejected(createOptions("contacts.lgl", "# hub\n20 3\n30 5\n"), "LGL", "--format");
    }

    @Test
    void rejectsTgfExtension() throws IOException {
        assertRejected(createOptions("contacts.tgf", "1 101\n2 102\n#\n1 2\n"), "TGF", "--format");
    }

    @Test
    void skipsNumericCommentThatIsNoLglVertex() throws IOException {
        for (String content : List.of("# 2020\n1,2\n", "# 2020\nsource target\n1 2\n", "% 2020\n1 2\n")) {
            assertEquals(List.of("1>2"), importEdges(createDirectedOptions(content)));
        }
    }

    @Test
    void rejectsEpiHiperPartWhoseRowsAreAllCommentedOut() throws IOException {
        String header = """
                {"timeResolution":100,"activityEncoding":{"features":[{"enums":[{"id":"home"}]}]}}
                targetPID,targetActivity,sourcePID,sourceActivity,duration
                """;
        assertRejected(
                createTextIdParts(header + "P1,1:1,P2,1:1,50\n", header + "#P3,1:1,P4,1:1,50\n"),
                "part-1, line 3",
                "comment or data");
    }

    @Test
    void rejectsSocioPatternsPartWhoseRowsAreAllCommentedOut() throws IOException {
        ImportOptions options = createTextIdParts("i,j,t\nP1,P2,20\n", "i,j,t\n#P3,P4,40\n");
        options.format = ImportFormat.SOCIOPATTERNS;
        assertRejected(options, "part-1, line 2", "comment or data");
    }

    @Test
    void rejectsCommentedSocioPatternsRowWithoutALeadingId() throws IOException {
        ImportOptions options = createOptions("contacts.csv", "day,t,a,b\nMon,20,1,2\n#Tue,40,3,4\n");
        options.format = ImportFormat.SOCIOPATTERNS;
        options.sourceColumn = "3";
        options.targetColumn = "4";
        assertRejected(options, "line 3", "comment or data");
    }

    @Test
    void rejectsGraphalyticsVertexPartWhoseRowsAreAllCommentedOut() throws IOException {
        ImportOptions options = createOptions("town.e", "P1 P2\nP2 P1\n");
        writeFile("town.v.0", "P1\nP2\n");
        writeFile("town.v.1", "#P3\n");
        options.directed = true;
        options.peoplePaths = List.of(writeFile("people.csv", "id,risk\nP1,high\nP2,low\n"));
        assertRejected(options, "town.v.1, line 1", "comment or data");
    }

    @ParameterizedTest
    @ValueSource(strings = {"#P3 P4 {}\nP4 P5 {}\n", "#P3 P4 {}\n"})
    void rejectsCommentedNetworkXRow(String content) throws IOException {
        assertRejected(createTextIdParts("P1 P2 {}\n", content), "part-1, line 1", "comment or data");
    }

    @Test
    void importsQuotedNetworkXIdWithACommentSign() throws IOException {
        ImportOptions options = createTextIdParts("# contacts\n\"#P3\" P4 {}\n");
        options.directed = true;
        assertEquals(List.of("#P3>P4"), importEdges(options));
    }

    private ImportOptions createTextIdParts(String... contents) throws IOException {
        ImportOptions options = createPartOptions(contents);
        options.idType = IdType.TEXT;
        return options;
    }
}
