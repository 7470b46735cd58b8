package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class EdgeAttributeImportTest extends ImportFixture {
    @Test
    void infersTypesAndStoresMissingNumbersAsNan() throws IOException {
        ImportOptions options = createDirectedOptions("""
                source,target,weight,Until,since,Room,floor,note
                1,2,0.5,7,2020-03-02,007,3,a
                2,3,1,,2020-03-01,12,-1,b
                """);
        options.edgeAttributeColumns = List.of("until", "5", "room", "floor");

        assertEquals(
                List.of(
                        "1>2 weight=0.5 floor=3 room='007' since='2020-03-02' until=7.0",
                        "2>3 weight=1.0 floor=-1 room='12' since='2020-03-01' until=NaN"),
                importEdges(options));
        assertContains(runImport(options).formatText(), "Ignored edge columns: \"note\"", "--edge-attributes");
    }

    @Test
    void dependsOnNoOrderOfRowsColumnsOrOptions() throws IOException {
        ImportOptions whole = createOptions("edges.csv", "source,target,start,site\n1,2,5,x\n1,2,3,y\n2,1,5,w\n");
        whole.edgeAttributeColumns = List.of("start", "site");
        String expectedHash = runImport(whole).manifest().contentHash();
        ImportOptions parts = createPartOptions(
                "site,source,target,start\nw,2,1,5\n", "start,target,source,site\n3,2,1,y\n5,2,1,x\n");
        parts.edgeAttributeColumns = List.of("site", "start", "site");

        assertEquals(expectedHash, runImport(parts).manifest().contentHash());
    }

    @Test
    void findsIdsAmongRemainingColumns() throws IOException {
        ImportOptions options = createDirectedOptions("40 1 2\n60 2 3\n");
        options.edgeAttributeColumns = List.of("1");

        assertEquals(List.of("1>2 column_1=40", "2>3 column_1=60"), importEdges(options));
    }

    @Test
    void importsMixedColumnOnlyAsLabels() throws IOException {
        ImportOptions options = createDirectedOptions("source,target,room\n1,2,12\n2,3,12b\n");
        options.edgeAttributeColumns = List.of("room");
        assertRejected(options, "line 3", "--edge-categorical room");

        options.edgeCategoricalColumns = List.of("room");
        assertEquals(List.of("1>2 room='12'", "2>3 room='12b'"), importEdges(options));
    }

    @Test
    void keepsEachSocioPatternsRow() throws IOException {
        ImportOptions options = createOptions("contacts.tsv", "20\t1\t2\t3B\t1A\n40\t2\t1\t1A\t3B\n");
        options.format = ImportFormat.SOCIOPATTERNS;
        options.edgeAttributeColumns = List.of("time");

        assertEquals(List.of("1>2 time=20", "1>2 time=40", "2>1 time=20", "2>1 time=40"), importEdges(options));
        assertEquals(List.of("1 class='3B'", "2 class='1A'"), importPeople(options));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            from,to,day,hour       | from   | is also the source
            from,to,weight,hour    | weight | is also the source
            from,to,day,hour       | week   | --edge-attributes "week" is not a column
            from,to,day,Day        | 3,4    | reserved or repeated
            """)
    void refusesUnusableColumn(String header, String columns, String expectedText) throws IOException {
        ImportOptions options = createDirectedOptions(header + "\n1,2,3,4\n");
        options.edgeAttributeColumns = List.of(columns.split(",", -1));

        assertRejected(options, expectedText);
    }

    @Test
    void refusesAttributeThatModelsWouldTakeForTheWeight() throws IOException {
        ImportOptions options = createDirectedOptions("source,target,weight\n1,2,3\n");
        options.weightColumn = "none";
        options.edgeAttributeColumns = List.of("weight");

        assertRejected(options, "reserved");
    }

    @Test
    void refusesFormatWithoutColumns() throws IOException {
        ImportOptions options = createOptions("edges.graph", "2 1\n2\n1\n");
        options.edgeAttributeColumns = List.of("3");

        assertRejected(options, "--edge-attributes", "metis");
    }
}
