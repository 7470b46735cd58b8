package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.charset.Charset;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Text files as spreadsheets, R, pandas, NetworkX, SNAP and KONECT write them. */
final class ToolExportImportTest extends ImportFixture {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"from\" \"to\"\n\"1\" 5 6\n\"2\" 6 9\n",
                "\"V1\"\t\"V2\"\n\"4\"\t5\t6\n\"17\"\t6\t9\n",
                "\"\",\"V1\",\"V2\"\n\"1\",5,6\n\"2\",6,9\n",
                ",0,1\n0,5,6\n1,6,9\n",
                "5 6 {}\n6 9 {}\n",
                "5,6,{'note': 'a, b'}\n6,9,{'position': (1, {2: 3})}\n"
            })
    void readsDefaultExport(String content) throws IOException {
        assertEquals(List.of("5>6", "6>9"), importEdges(createDirectedOptions(content)));
    }

    @Test
    void doesNotMistakeDataForRowNumbers() throws IOException {
        assertRejected(createDirectedOptions("source,target\n1,2,5\n2,3,7\n"), "line 2", "expected 2");
        assertRejected(createDirectedOptions(",contact,hours\n5,6,1\n5,9,2\n"), "--source-column");
    }

    @Test
    void readsNetworkXAttributes() throws IOException {
        assertEquals(
                List.of("a>b weight=1.0 layer=''", "b>c weight=0.5 layer='it's: {x}'", "c>d weight=2.0 layer='a\\b'"),
                importEdges(createDirectedOptions("""
                        a b {}
                        b c {'weight': np.float64(0.5), 'layer': "it's: {x}"}
                        c d {'layer': 'a\\\\b', 'weight': 2}
                        """)));
        assertRejected(createDirectedOptions("a b {}\nb c {'weight': (}\n"), "line 2", "dictionary");
        assertRejected(createDirectedOptions("a b {}\nb c d {}\n"), "line 2", "two ids");
    }

    @Test
    void namesOptionForPandasHeader() throws IOException {
        ImportOptions options = createDirectedOptions("0,1\n5,6\n");
        assertRejected(options, "pandas", "--header");
        options.skippedLineCount = 1;
        assertEquals(List.of("5>6"), importEdges(options));
    }

    @ParameterizedTest
    @ValueSource(strings = {";", "\t", "|"})
    void requiresOptionForPointThatMaySeparateThousands(String delimiter) throws IOException {
        String content = "source;target;weight\n1;2;1.250\n2;3;900\n".replace(";", delimiter);
        ImportOptions options = createDirectedOptions(content);
        assertRejected(options, "line 2", "1.250", "--decimal-point", "--decimal-comma");
        options.usesDecimalComma = true;
        assertEquals("1>2 weight=1250.0", importEdges(options).getFirst());
        options.usesDecimalComma = false;
        assertEquals("1>2 weight=1.25", importEdges(options).getFirst());
        options = createDirectedOptions(content + "3;4;0.500\n".replace(";", delimiter));
        assertEquals("1>2 weight=1.25", importEdges(options).getFirst());
    }

    @Test
    void requiresOptionForAttributeThatMaySeparateThousands() throws IOException {
        ImportOptions options = createDirectedOptions("1,2\n");
        options.peoplePaths = List.of(writeFile("people.csv", "id;income\n1;42.000\n2;900\n"));
        assertRejected(options, "line 2", "income", "--decimal-comma");
        options.usesDecimalComma = true;
        assertEquals(List.of("1 income=42000", "2 income=900"), importPeople(options));
        writeFile("edges.csv", "source,target,weight\n1,2,1.250\n");
        assertRejected(options, "line 2", "the weight");
    }

    @ParameterizedTest
    @ValueSource(strings = {"windows-1252", "UTF-16", "UTF-16LE"})
    void decodesOnlyTheDeclaredEncoding(String name) throws IOException {
        Charset encoding = Charset.forName(name);
        ImportOptions options =
                createOptions(writeFile("edges.gz", "source,target,layer\nÉ1,É1,école\n".getBytes(encoding)));
        options.peoplePaths = List.of(writeFile("people.csv", "id,town\nÉ1,Zürich\n".getBytes(encoding)));
        assertRejected(options, "--encoding");
        options.encoding = encoding;
        assertEquals(List.of("É1>É1 layer='école'"), importEdges(options));
        assertEquals(List.of("É1 town='Zürich'"), importPeople(options));
    }

    @Test
    void followsKonectDeclaration() throws IOException {
        assertEquals(
                List.of("1>2 weight=3.0"),
                importEdges(createOptions("out.a", "% asym positive\n% 1 2 2\n1 2 3 1200000000\n")));
        assertEquals(
                List.of("left:1>right:1", "right:1>left:1"),
                importEdges(createOptions("out.b", "% bip unweighted\n1 1\n")));
        assertEquals(List.of("1>2", "2>1"), importEdges(createOptions("out.c", "% sym unweighted\n1\t2\n")));
        assertRejected(createDirectedOptions("% sym unweighted\n1 2\n"), "Omit --directed");
    }

    @Test
    void requiresDirectionForDirectedGephiEdge() throws IOException {
        String directedEdges = "Source,Target,Type\n1,2,Directed\n";
        assertRejected(createOptions("directed.csv", directedEdges), "line 2", "--directed");
        assertEquals(List.of("1>2"), importEdges(createDirectedOptions(directedEdges)));
        assertEquals(
                List.of("1>2", "2>1"),
                importEdges(createOptions("undirected.csv", "Source,Target,Type\n1,2,Undirected\n")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"% sym unweighted\n% 2 3 3\n", "# Undirected\n# Nodes: 3 Edges: 2\n"})
    void rejectsFewerRowsThanDeclared(String comments) throws IOException {
        assertRejected(createOptions("edges.txt", comments + "1 2\n"), "declares 2 edges", "1 rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "# Undirected graph\n", "% sym unweighted\n"})
    void readsSpacesAfterManyTabSeparatedRows(String comment) throws IOException {
        assertEquals(
                List.of("1", "2", "3", "4"),
                importPeople(createOptions("edges.txt", comment + "1\t2\n".repeat(300) + "3 4\n")));
    }
}
