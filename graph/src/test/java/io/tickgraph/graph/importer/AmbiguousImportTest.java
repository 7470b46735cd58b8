package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A file that has two plausible readings is refused with the option that decides. */
final class AmbiguousImportTest extends ImportFixture {
    @ParameterizedTest
    @ValueSource(strings = {"1.23452e+06", "1.23457e+10", "1.23457e+11", "1e+11", "1.23E+10", "1.20e+06"})
    void rejectsPossiblyRoundedId(String id) throws IOException {
        assertRejected(createDirectedOptions("source,target\n1234567," + id + "\n"), "line 2", "lost digits");
    }

    @Test
    void rejectsAbbreviatedIdsWithoutAnyLongIdInFull() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\n5,1e+08\n1e+08,1e+08\n");
        assertRejected(options, "line 2", "1e+08", "--ids integer");
        options.idType = IdType.INTEGER;
        assertEquals(List.of("100000000>100000000", "5>100000000"), importEdges(options));
    }

    @Test
    void readsExactExponentNotation() throws IOException {
        assertEquals(
                List.of("100000>1000000", "12000000>1234520"),
                importEdges(createDirectedOptions("source,target\n1e+05,1e+06\n1.2e+07,1.234520000e+06\n")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"#NV", "#N/D", "#¡REF!", "#Н/Д", "#HIÁNYZIK"})
    void rejectsLocalizedSpreadsheetError(String error) throws IOException {
        assertRejected(createDirectedOptions("source;target\n1;2\n" + error + ";3\n"), "line 3", "spreadsheet error");
        assertRejected(createDirectedOptions(error + ";3\n1;2\n"), "line 1");
    }

    @Test
    void importsNoRowWithTextIdsThatIsCommentedOut() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\n#a,#b\n#b,#c\n");
        options.idType = IdType.TEXT;
        assertEquals(List.of("#a>#b", "#b>#c"), importEdges(options));
        for (String line : List.of("#P2,P3", "%P2,P3")) {
            writeFile("edges.csv", "source,target\nP1,P2\n" + line + "\n");
            assertRejected(options, "line 3", "comment or data");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"source,target\n#P2,P3\n", "#P2,P3\n"})
    void rejectsPartWithTextIdsWhoseRowsAreAllCommentedOut(String content) throws IOException {
        writeFile("parts/a.csv", "source,target\nP1,P2\n");
        writeFile("parts/b.csv", content);
        ImportOptions options = createOptions(directory.resolve("parts"));
        options.idType = IdType.TEXT;
        assertRejected(options, "b.csv", "comment or data");
    }

    @Test
    void rejectsPartWithoutLeadingIdsWhoseRowsAreAllCommentedOut() throws IOException {
        writeFile("parts/a.csv", "date,source,target\n#2020-03-02,3,4\n");
        writeFile("parts/b.csv", "date,source,target\n2020-03-03,1,2\n");
        assertRejected(createOptions(directory.resolve("parts")), "a.csv", "line 2", "comment or data");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,age\n#P3,40\n", "#P3,40\n"})
    void rejectsPartOfPeopleWhoseRowsAreAllCommentedOut(String content) throws IOException {
        ImportOptions options = createDirectedOptions("source,target\nP1,P2\n");
        options.idType = IdType.TEXT;
        options.peoplePaths = List.of(writeFile("a.csv", "id,age\nP1,20\nP2,30\n"), writeFile("b.csv", content));
        assertRejected(options, "b.csv", "comment or data");
    }

    @Test
    void importsPartsWhoseRowsAllStartLikeAComment() throws IOException {
        writeFile("parts/a.csv", "source,target\n#a,#b\n");
        writeFile("parts/b.csv", "source,target\n#b,#c\n");
        writeFile("parts/c.csv", "#source,target\n# no contacts on this day\n");
        writeFile("parts/d.csv", "#source,target\n");
        ImportOptions options = createOptions(directory.resolve("parts"));
        options.idType = IdType.TEXT;
        options.directed = true;
        assertEquals(List.of("#a>#b", "#b>#c"), importEdges(options));
    }

    @Test
    void namesEveryStepThatImportsAnIdWithALeadingHash() throws IOException {
        ImportOptions options = createOptions("edges.csv", "source,target\n#tag,b\n");
        assertRejected(options, "line 2", "--ids text", "quotes");
        options = createDirectedOptions("source,target\n\"#tag\",b\na,b\n");
        assertRejected(options, "line 2", "--ids text", "quotes");
        options.idType = IdType.TEXT;
        assertEquals(List.of("#tag>b", "a>b"), importEdges(options));
    }

    @Test
    void importsExportedPersonWhoseIdIsTheColumnName() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\nid,x\n");
        options.idType = IdType.TEXT;
        options.idColumn = "id";
        options.peoplePaths = List.of(writeFile("people.csv", "id,age\nx,4\nid,3\n"));
        assertRejected(options, "line 1", "header or data");

        options.hasEscapedFormulas = true;
        assertEquals(List.of("id age=3", "x age=4"), importPeople(options));
    }

    @Test
    void importsUnquotedIdWithPercentSignFromAnEarlierExport() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\nP1,P2\n%C3,P2\n");
        options.idType = IdType.TEXT;
        options.hasEscapedFormulas = true;

        assertEquals(List.of("%C3>P2", "P1>P2"), importEdges(options));
    }

    @ParameterizedTest
    @ValueSource(strings = {"1, 2, \"a\n2, 3, b\n3, 4, d\"", "1,2,\"a\n3, 4,c\n4,5,d\"", "1,2,\"a\n# note\n4,5,d\""})
    void rejectsStrayQuotesAroundSpacesOrComments(String rows) throws IOException {
        assertRejected(createDirectedOptions("source,target,note\n7,8,e\n" + rows + "\n"), "line 3", "stray quotes");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "source,target,note,\n1,2,home,\n2,3,\",\n3,4,work,\n4,5,\",\n",
                "source;target;note;;\n1;2;home;;\n2;3;\";;\n3;4;work;;\n4;5;\";;\n",
                "source,target,note\nann,bob,home\nbob,cy,\"\ncy,di, work\ndi,ed,\"\n",
                "source,target,note\nann,bob,home\nbob,cy,\"\ncy, di, work\ndi,ed,\"\n"
            })
    void rejectsStrayQuotesAroundTrailingSeparatorsOrTextIds(String content) throws IOException {
        assertRejected(createDirectedOptions(content), "line 3", "stray quotes");
    }

    @Test
    void rejectsRowsThatTwoStrayQuotesJoin() throws IOException {
        assertRejected(
                createDirectedOptions("source,target,note\n1,2,\"\n2,3,home\r\n\n3,4,\"\n4,5,work\n"),
                "line 2",
                "stray quotes");
        assertRejected(createDirectedOptions("note,source,target\nx,1,2\n\"a,2,3\nb\",3,4"), "line 3", "stray quotes");
        ImportOptions options = createDirectedOptions("source,target,note\n1,2,\"home\nthen, work\"\n2,3,\"a\nb\"\n");
        assertRejected(options, "line 2", "--multiline-fields");
        options.hasMultilineFields = true;
        assertEquals(List.of("1>2", "2>3"), importEdges(options));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "source,target,note\n1,2,home\n2,3,\"\n3,4,work\n4,5,\"\n5,6,home\n",
                "source,target,a,b\n1,2,home,\"\",\n2,3,\",\"\",\n3,4,work,\"\",\n4,5,\",\"\",\n",
                "source,target,\"note\n1,2,home\n3,4,screen 40\"\n4,5,work\n",
                "source,target,\"note\r3,4,screen 40\"\r4,5,work\r",
                "\"source\",target,\"note\n1\",2,home\n"
            })
    void rejectsStrayQuotesInAnyRecordDespiteEscapedFormulas(String content) throws IOException {
        ImportOptions options = createDirectedOptions(content);
        options.hasEscapedFormulas = true;
        assertRejected(options, "stray quotes", "--multiline-fields");
    }

    @Test
    void rejectsStrayQuoteInSkippedLineThatEnclosesRows() throws IOException {
        ImportOptions options = createDirectedOptions("\"Contacts\n1,2,home\n2,3,screen 40\"\n3,4,work\n4,5,work\n");
        options.skippedLineCount = 1;
        options.sourceColumn = "1";
        options.targetColumn = "2";
        assertRejected(options, "line 1", "stray quotes");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "source,target\na,b\n# 1, b\n",
                "source, target\n% 1, b\na, b\n",
                "source,target,\na,b,\n# 1,b,\n",
                "# 1, b\n# end\n2,b\n3,c\n",
                "# source,target\n# 1, b\na,b\n",
                "source target\na b\n# b\n"
            })
    void rejectsCommentWithTheFieldsOfARowOfTextIds(String content) throws IOException {
        ImportOptions options = createDirectedOptions(content);
        options.idType = IdType.TEXT;
        assertRejected(options, "comment or data");
    }

    @Test
    void rejectsCommentAmongTextIdsInOneColumn() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\na,b\n");
        options.peoplePaths = List.of(writeFile("people.csv", "id\na\n# 1\nb\n"));
        assertRejected(options, "line 3", "comment or data");
    }

    @Test
    void rejectsLeadingRowAboveAComment() throws IOException {
        ImportOptions options = createDirectedOptions("#a b\n# end of list\nc d\nd e\n");
        options.idType = IdType.TEXT;
        options.hasHeader = false;
        assertRejected(options, "line 1", "comment or data");
    }

    @Test
    void dropsNoRowWithTextIds() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\na,b\n# ignored note\n\"#\",b\n\"# 1\",b\n");
        options.idType = IdType.TEXT;
        assertEquals(List.of("# 1>b", "#>b", "a>b"), importEdges(options));
        for (String id : List.of("#", "%", "# 1")) {
            writeFile("edges.csv", "source,target\na,b\n" + id + ",b\n");
            assertRejected(options, "line 3", "comment or data");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"# from January to March", "# Columns: source target weight", "## source target weight"})
    void rejectsCommentThatOnlyResemblesAHeader(String comment) throws IOException {
        ImportOptions options = createDirectedOptions(comment + "\n1\t2\t30\t7\n");
        options.format = ImportFormat.SNAP;
        assertRejected(options, "line 1", "--no-header");
        options.hasHeader = false;
        assertEquals(List.of("1>2"), importEdges(options));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "2020"})
    void rejectsWordsBesideANumberInLineOne(String name) throws IOException {
        ImportOptions options = createDirectedOptions("sender,recipient," + name + "\nann,bob,3\n");
        options.weightColumn = "3";
        assertRejected(options, "header or data");
        options.hasHeader = true;
        assertEquals(List.of("ann>bob weight=3.0"), importEdges(options));
    }

    @ParameterizedTest
    @ValueSource(strings = {"0,1\n0,2\n", "0\t1\n0\t2\n", "0 1\n5 6\n"})
    void rejectsDefaultHeaderOfPandas(String content) throws IOException {
        ImportOptions options = createDirectedOptions(content);
        assertRejected(options, "line 1", "pandas", "--no-header");
        options.hasHeader = true;
        assertEquals(1, importEdges(options).size());
        options.hasHeader = false;
        assertEquals(2, importEdges(options).size());
    }

    @Test
    void rejectsRareTextAmongIntegerIds() throws IOException {
        String rows = IntStream.range(1, 20).mapToObj(id -> id + ",1\n").collect(Collectors.joining());
        ImportOptions options = createDirectedOptions("source,target\n" + rows + "2O,1\n");
        assertRejected(options, "line 21", "2O", "--ids text");
        options.idType = IdType.TEXT;
        assertEquals(20, importEdges(options).size());
    }

    @Test
    void rejectsWeightScaleWithoutWeights() throws IOException {
        ImportOptions options = createDirectedOptions("source,target,duration\n1,2,8\n");
        options.weightScale = 0.25;
        assertRejected(options, "--weight-scale", "--weight-column");
        options.weightColumn = "duration";
        assertEquals(List.of("1>2 weight=2.0"), importEdges(options));
    }

    @Test
    void rejectsNumberThatIsBothANameAndAnotherPosition() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\n1,1\n");
        options.peoplePaths = List.of(writeFile("people.csv", "id,1,2\n1,7,8\n"));
        options.categoricalColumns = List.of("2");
        assertRejected(options, "name:2", "position:2");
        options.categoricalColumns = List.of("position:2");
        assertEquals(List.of("1 1='7' 2=8"), importPeople(options));
        options.categoricalColumns = List.of("name:2");
        assertEquals(List.of("1 1=7 2='8'"), importPeople(options));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"# source,target\n5,6\n6,7\n", "# caller,callee\n5,6\n6,7\n", "# source,target\nA5,B6\n6,7\n"})
    void takesNoEdgeBelowACommentHeaderForTheHeader(String content) throws IOException {
        ImportOptions options = createDirectedOptions(content);
        options.hasHeader = true;
        assertRejected(options, "line 2", "omit --header");
    }

    @Test
    void importsNoRowThatIsCommentedOut() throws IOException {
        String rows = ",source,target\n0,1,2\n# day 2\n";
        assertEquals(List.of("1>2"), importEdges(createDirectedOptions(rows)));
        for (String line : List.of("# 1,2,3", "#2,3,4", "%3,4,5")) {
            assertRejected(createDirectedOptions(rows + line), "line 4", "comment or data");
        }
    }

    @Test
    void refusesSocioPatternsTimeAsId() throws IOException {
        ImportOptions options = createOptions("contacts.csv", "a,b,t\n1,2,20\n1,2,40\n");
        options.format = ImportFormat.SOCIOPATTERNS;
        assertRejected(options, "column 3 is the time");
        options.sourceColumn = "a";
        options.targetColumn = "b";
        assertEquals(List.of("1>2 weight=40.0", "2>1 weight=40.0"), importEdges(options));
    }

    @Test
    void refusesSocioPatternsMetadataAsContacts() throws IOException {
        ImportOptions options =
                createOptions("metadata.txt", "1426\t5B\tM\n1427\t5B\tF\n1428\tTeachers\tUnknown\n1429\t1A\tU\n");
        options.format = ImportFormat.SOCIOPATTERNS;
        assertRejected(options, "metadata", "--people", "--ids text");
        options.idType = IdType.TEXT;
        assertEquals(4, importEdges(options).size() / 2);
    }

    @Test
    void acceptsSocioPatternsContactsWithSomeIdsThatAreGenders() throws IOException {
        ImportOptions options = createOptions("contacts.txt", "20\tA\tF\n20\tA\tM\n40\tA\tB\n");
        options.format = ImportFormat.SOCIOPATTERNS;
        assertEquals(3, importEdges(options).size() / 2);
    }

    @Test
    void comparesEdgeCountOfAnySizeComment() throws IOException {
        for (String comment : List.of("% asym unweighted\n% 3 4\n", "# Nodes: 4\tEdges: 3\n")) {
            assertRejected(createDirectedOptions(comment + "1\t2\n2\t3\n"), "declares 3 edges");
        }
    }

    @Test
    void reportsIgnoredColumnsOfPeople() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\n1,1\n");
        options.peoplePaths = List.of(writeFile("people.csv", ",id,age\nnorth,1,30\n"));
        assertContains(runImport(options).formatText(), "Ignored columns of the people: \"column_1\"");
    }

    @Test
    void readsHeaderCellWithLineBreak() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\n1,1\n");
        options.peoplePaths = List.of(writeFile("people.csv", "id,\"smoker\n(yes/no)\",age\r\n1,no,34\r\n"));
        assertEquals(List.of("1 age=34 smoker\n(yes/no)='no'"), importPeople(options));
    }

    @Test
    void readsSmallestIntegerAttribute() throws IOException {
        ImportOptions options = createDirectedOptions("source,target\n1,1\n");
        options.peoplePaths = List.of(writeFile("people.csv", "id,offset\n1,-9223372036854775807\n"));
        assertEquals(List.of("1 offset=-9223372036854775807"), importPeople(options));
    }
}
