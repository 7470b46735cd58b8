package io.tickgraph.graph.importer;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PeopleImportTest extends ImportFixture {
    private ImportOptions createPeopleOptions(String people) throws IOException {
        ImportOptions options = createOptions("edges.csv", "1,2\n");
        options.peoplePaths = List.of(writeFile("people.csv", people));
        options.shardCount = 2;
        return options;
    }

    @Test
    void infersTypesAndKeepsPeopleWithoutEdges() throws IOException {
        assertEquals(
                List.of(
                        "1 age=30 county='01001' household=9007199254740993 risk=0.5",
                        "2 age=-4 county='51003' household=7 risk=2.0",
                        "9 age=70 county='' household=7 risk=0.001"),
                importPeople(createPeopleOptions("""
                        ,Age,PID,county,risk,household
                        0,70.0,9,,1e-3,7
                        1,30,1,01001,0.5,9007199254740993
                        2,-4,2,51003,2,7
                        """)));
    }

    @Test
    void readsPartsWithDifferentColumnOrders() throws IOException {
        ImportOptions options = createPeopleOptions("{\"name\": \"people\"}\npid,town\n1,Orle\u0301ans\n");
        options.peoplePaths =
                List.of(options.peoplePaths.getFirst(), writeFile("more.tsv.gz", "town\tpid\nOrléans\t2\n"));
        assertEquals(List.of("1 town='Orléans'", "2 town='Orléans'"), importPeople(options));
    }

    @Test
    void requiresOptionForMissingNumbers() throws IOException {
        assertRejected(createPeopleOptions("id,age\n1,30\n"), "such as 2", "--missing-value");
        ImportOptions options = createPeopleOptions("id,age,sex\n1,30,f\n3,NA,m\n");
        assertRejected(options, "line 3", "--missing-value");
        options.missingValue = -1L;
        assertEquals(List.of("1 age=30 sex='f'", "2 age=-1 sex=''", "3 age=-1 sex='m'"), importPeople(options));
    }

    @Test
    void requiresOptionForSimilarLabels() throws IOException {
        assertRejected(
                createOptions("layers.csv", "source,target,layer\n1,2,school\n2,3,School\n"), "--similar-labels");
        ImportOptions options = createPeopleOptions("id,town\n1,Bern\n2,BERN.\n3,Basel\n");
        assertRejected(options, "town", "BERN.", "--similar-labels");
        options.similarLabels = SimilarLabels.MERGE;
        assertEquals(List.of("1 town='bern'", "2 town='bern'", "3 town='Basel'"), importPeople(options));
        options.similarLabels = SimilarLabels.KEEP;
        assertEquals(List.of("1 town='Bern'", "2 town='BERN.'", "3 town='Basel'"), importPeople(options));
    }

    @Test
    void refusesCodesThatASpreadsheetHasRounded() throws IOException {
        assertRejected(createPeopleOptions("id,block\n1,3.60610E+14\n2,3.60610E+14\n"), "line 2", "all its digits");
        assertRejected(createPeopleOptions("id,block\n1,3.60610E+16\n2,7\n"), "line 2", "all its digits");
        assertRejected(createPeopleOptions("id,block\n1,3.60610E+14\n2,01001\n"), "line 2", "all its digits");
        assertEquals(
                2,
                importPeople(createPeopleOptions("id,load\n1,3.60610E+16\n2,0.5\n"))
                        .size());
        // R abbreviates only the numbers that lose no digit.
        assertEquals(
                List.of("1 block=1000000000000", "2 block=1000000000001"),
                importPeople(createPeopleOptions("id,block\n1,1e+12\n2,1000000000001\n")));
    }

    @Test
    void importsNoPersonWhoIsCommentedOut() throws IOException {
        ImportOptions options = createPeopleOptions("town,code\nbern,1\nbern,2\n#basel,3\n");
        options.idColumn = "2";
        assertRejected(options, "line 4", "comment or data");
    }

    @Test
    void requiresOptionForMixedColumn() throws IOException {
        ImportOptions options = createPeopleOptions("id,grade,name\n1,5,a\n2,K,b\n");
        assertRejected(options, "line 3", "--categorical grade");
        options.categoricalColumns = List.of("grade");
        options.attributeColumns = List.of("2");
        assertEquals(List.of("1 grade='5'", "2 grade='K'"), importPeople(options));
    }

    @Test
    void requiresOptionForDecimalComma() throws IOException {
        ImportOptions options = createPeopleOptions("id;risk\n1;0,5\n2;1,25\n");
        assertRejected(options, "line 2", "--decimal-comma");
        options.usesDecimalComma = true;
        assertEquals(List.of("1 risk=0.5", "2 risk=1.25"), importPeople(options));
    }

    @Test
    void rejectsInvalidTables() throws IOException {
        assertRejected(createPeopleOptions("id,age\n1,30\n2,4\n1,31\n"), "line 4", "duplicate id 1", "line 2");
        assertRejected(createPeopleOptions("age,number\n1,1\n2,2\n"), "--id-column");
        assertRejected(createPeopleOptions("id,age,Age\n1,1,1\n"), "several columns");
        ImportOptions options = createPeopleOptions("");
        assertRejected(options, "empty");
        writeFile("people.csv", "id,town\n1,Paris\n2,Orléans\n".getBytes(StandardCharsets.ISO_8859_1));
        assertRejected(options, "line 3", "UTF-8");
        options.partitionColumn = "region";
        assertRejected(options, "--partition-by", "\"town\"");
    }
}
