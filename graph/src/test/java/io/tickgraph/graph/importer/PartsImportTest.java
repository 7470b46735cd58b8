package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A table in several files gives the graph of the whole table, or an error. */
final class PartsImportTest extends ImportFixture {
    @Test
    void comparesEachDeclaredEdgeCountWithItsOwnRows() throws IOException {
        String comment = "# Nodes: 3 Edges: 2\n";
        assertRejected(createParts(comment + "1 2\n2 3\n", comment + "4 5\n"), "part-1", "declares 2 edges");
        assertRejected(createParts(comment + "1 2\n", comment + "4 5\n5 6\n"), "part-0", "declares 2 edges");
        assertEquals(List.of("1>2", "2>3"), importEdges(createParts(comment + "1 2\n", "2 3\n")));
    }

    @Test
    void acceptsPartsThatEachDeclareTheEdgesOfTheWholeGraph() throws IOException {
        String comment = "# Nodes: 4 Edges: 3\n";
        assertEquals(List.of("1>2", "2>3", "3>4"), importEdges(createParts(comment + "1 2\n2 3\n", comment + "3 4\n")));
        assertRejected(createParts(comment + "1 2\n", comment + "3 4\n"), "declares 3 edges");
        assertRejected(createParts(comment + "1 2\n2 3\n3 4\n", comment), "part-1", "declares 3 edges");
    }

    @Test
    void rejectsPartsOfDifferentKonectKinds() throws IOException {
        assertRejected(createParts("% asym unweighted\n1 2\n", "% bip unweighted\n1 2\n"), "part-1", "bip");
        assertRejected(createParts("1 2\n", "% bip unweighted\n1 2\n"), "part-1", "bip");
    }

    @Test
    void matchesColumnsByName() throws IOException {
        assertEquals(
                List.of("1>2", "3>4"),
                importEdges(createParts("infector,infectee\n1,2\n", "infectee,infector\n4,3\n")));
        ImportOptions options = createParts("a,b,w\n1,2,5\n", "W,b,a\n6,4,3\n");
        options.sourceColumn = "1";
        options.targetColumn = "2";
        options.weightColumn = "3";
        assertEquals(List.of("1>2 weight=5.0", "3>4 weight=6.0"), importEdges(options));
    }

    @Test
    void matchesNamesThatDifferOnlyInLetterCaseExactly() throws IOException {
        ImportOptions options = createParts(
                "source,target,Duration,duration\n1,2,30,0.5\n", "source,target,duration,Duration\n3,4,1.5,90\n");
        options.weightColumn = "duration";
        assertEquals(List.of("1>2 weight=0.5", "3>4 weight=1.5"), importEdges(options));
    }

    @Test
    void keepsPartitionColumnThatDiffersFromAStoredOneInLetterCase() throws IOException {
        Path part = writeFile("edges/layer=home/part-0.csv", "source,target,Layer\n1,1,ground\n");
        ImportOptions options = createOptions(directory.resolve("edges"));
        options.layerColumn = "layer";
        assertEquals(List.of("1>1 layer='home'"), importEdges(options));

        options.peoplePaths = List.of(directory.resolve("people"));
        writeFile("people/age=adult/part-0.csv", "id,Age\n1,34\n");
        assertRejected(options, "several columns are named");

        options = createOptions(part);
        options.peoplePaths = List.of(directory.resolve("people/age=adult/part-0.csv"));
        assertEquals(List.of("1>1 layer='ground'"), importEdges(options));
        assertEquals(List.of("1 age=34"), importPeople(options));
    }

    @Test
    void findsDirectedEdgeInAnyTypeColumnOfAnyPart() throws IOException {
        assertRejected(
                createPartOptions("source,target,type,Type\n1,2,home,Directed\n"), "part-0, line 2", "--directed");
        assertRejected(
                createPartOptions("source,target,Type\n1,2,Undirected\n", "2,3,Directed\n"),
                "part-1, line 1",
                "--directed");
    }

    @Test
    void readsSocioPatternsPartWithoutAHeaderLikeTheFirst() throws IOException {
        ImportOptions options = createPartOptions("i,j,t\n1,2,20\n", "1,2,40\n");
        options.format = ImportFormat.SOCIOPATTERNS;
        assertEquals(List.of("1>2 weight=40.0", "2>1 weight=40.0"), importEdges(options));
        writeFile("parts/part-1", "40,1,2,1A,1B\n");
        assertRejected(options, "part-1", "other columns");
    }

    @Test
    void readsSplitFileWithNamesAsIds() throws IOException {
        ImportOptions options = createParts("source,target\nann,bob\n", "cid,dan\neve,fay\n");
        assertRejected(options, "part-1", "--no-header");
        options.hasHeader = false;
        assertEquals(List.of("ann>bob", "cid>dan", "eve>fay"), importEdges(options));
    }

    @Test
    void appliesHeaderOptionToEveryPart() throws IOException {
        ImportOptions options = createParts("1,2\n3,4\n", "1,2\n5,6\n");
        options.hasHeader = true;
        assertEquals(List.of("3>4", "5>6"), importEdges(options));
        createParts("case,contact\nann,bob\n", "infector,infectee\ncid,dan\n");
        assertRejected(options, "other columns");
    }

    @Test
    void rejectsPartThatEndsAfterItsComments() throws IOException {
        assertRejected(createParts("1 2\n", "# Nodes: 4 Edges: 3\n"), "part-1", "declares 3 edges");
    }

    @Test
    void detectsGraphalyticsParts() throws IOException {
        writeFile("calls.e.0", "1 2\n");
        writeFile("calls.e.1", "2 3\n");
        writeFile("calls.v.0", "1\n2\n");
        writeFile("calls.v.1", "3\n4\n");
        writeFile("calls.properties", "graph.calls.directed = true\n");
        ImportOptions options = createOptions(directory.resolve("calls.e"));
        assertEquals(List.of("1>2", "2>3"), importEdges(options));
        assertEquals(List.of("1", "2", "3", "4"), importPeople(options));
    }

    @ParameterizedTest
    @ValueSource(strings = {"part-0~", "part-0.gz", "part-0.bak", "part-0.csv", "part-0.parquet", "part-0 (1)"})
    void rejectsCopyOfAPart(String name) throws IOException {
        ImportOptions options = createParts("1,2\n");
        writeFile("parts/" + name, "1,2\n");
        assertRejected(options, name, "copy");
    }

    @Test
    void takesNoColumnFromAnEnclosingDirectoryUnasked() throws IOException {
        assertEquals(List.of("1>2", "2>1"), importEdges(createOptions("source=konect/out.ring", "% sym\n1 2\n")));
        assertEquals(List.of("1>2", "2>1"), importEdges(createOptions("v=2/edges.csv", "source,target\n1,2\n")));
        ImportOptions options = createOptions("weight=0.5/edges.csv", "source,target\n1,1\n");
        assertRejected(options, "--weight-column weight", "--weight-column none");
        options.weightColumn = "weight";
        assertEquals(List.of("1>1 weight=0.5"), importEdges(options));
    }

    @Test
    void skipsNoRowOfALaterPart() throws IOException {
        ImportOptions options = createParts("Survey\nfirst,second\n1,2\n", "3,4\n5,6\n");
        options.skippedLineCount = 1;
        assertRejected(options, "part-1", "line 1", "--skip-lines");
        writeFile("parts/part-1", "Survey\n3,4\n");
        assertEquals(List.of("1>2", "3>4"), importEdges(options));
    }

    @ParameterizedTest
    @CsvSource({
        "SOCIOPATTERNS, Survey|20 1 2|, 40 3 4|60 5 6|",
        "CSV, Survey|1 2 {}|, 3 4 {}|5 6 {}|",
        "CSV, Survey|1 2 {}|, 3 4 {}|",
        "CSV, Survey|, 3 4|5 6|"
    })
    void skipsNoRowOfALaterPartInAnyFormat(ImportFormat format, String firstPart, String secondPart)
            throws IOException {
        ImportOptions options = createPartOptions(firstPart.replace('|', '\n'), secondPart.replace('|', '\n'));
        options.format = format;
        options.skippedLineCount = 1;
        assertRejected(options, "part-1", "line 1", "--skip-lines");
        writeFile("parts/part-1", "Survey\n" + secondPart.replace('|', '\n'));
        assertContains(importEdges(options).toString(), "3>4");
    }

    @Test
    void rejectsGapInPartNumbers() throws IOException {
        writeFile("edges.0", "1,2\n");
        writeFile("edges.2", "3,4\n");
        assertRejected(createOptions(directory.resolve("edges")), "no part 1");
        writeFile("parts/edges.0", "1,2\n");
        writeFile("parts/edges.2", "3,4\n");
        assertRejected(createOptions(directory.resolve("parts")), "no part 1");
        assertRejected(createOptions(directory.resolve("parts/edges.*")), "no part 1");
        writeFile("tables/edges.0.csv", "1,2\n");
        writeFile("tables/edges.2.csv", "3,4\n");
        assertRejected(createOptions(directory.resolve("tables")), "no part 1");
    }

    @Test
    void importsNoRowThatIsCommentedOutInALaterPart() throws IOException {
        ImportOptions options =
                createParts("date,source,target\n2020-03-01,2,3\n", "2020-03-03,4,5\n#2020-03-04,3,4\n");
        assertRejected(options, "part-1", "line 2", "comment or data");
        writeFile("parts/part-1", "2020-03-03,4,5\n# 4 March, no contacts, rain\n");
        assertEquals(List.of("2>3", "4>5"), importEdges(options));
    }

    @Test
    void rejectsTwoSpellingsOfANumericLabel() throws IOException {
        ImportOptions options = createParts("source,target,layer\n1,2,1\n", "source,target,layer\n3,4,1.0\n");
        assertRejected(options, "similar labels");
        options.similarLabels = SimilarLabels.MERGE;
        assertEquals(List.of("1>2 layer='1'", "3>4 layer='1'"), importEdges(options));
    }

    @Test
    void readsGraphalyticsFilesBesideAPeopleTable() throws IOException {
        ImportOptions options = createOptions("town.e", "1 2\n");
        writeFile("town.v", "1\n2\n3\n");
        writeFile("town.properties", "graph.a.directed = false\ngraph.town.directed = true\n");
        options.peoplePaths = List.of(writeFile("people.csv", "id,risk\n1,high\n2,low\n"));
        assertEquals(List.of("1 risk='high'", "2 risk='low'", "3 risk=''"), importPeople(options));
        assertEquals(List.of("1>2"), importEdges(options));
    }

    private ImportOptions createParts(String... contents) throws IOException {
        ImportOptions options = createPartOptions(contents);
        options.directed = true;
        return options;
    }
}
