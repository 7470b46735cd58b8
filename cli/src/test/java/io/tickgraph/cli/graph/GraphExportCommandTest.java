package io.tickgraph.cli.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.results.LockFile;
import io.tickgraph.results.ResultDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GraphExportCommandTest {
    @TempDir
    private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"csv", "parquet"})
    void reproducesGeneratedGraph(String format) throws Exception {
        assertRoundTrip("graph generate --people 3000 --shards 3 --profile regional --weighted", format);
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "parquet"})
    void reproducesTextThatResemblesNumbersCommentsOrFormulas(String format) throws Exception {
        Files.writeString(directory.resolve("contacts.csv"), """
                source,target,weight,layer
                007,7,1e-9,Home
                NA,@ann,0.1,home
                "#tag","a,""b",2,+65y
                '=1,'=1,2,
                '=1,'=1,2,
                """);
        Files.writeString(directory.resolve("persons.csv"), """
                key,id,=code,risk
                007,9007199254740993,250.10,0.1
                Zoë,-4,1E2,3
                """);
        assertRoundTrip(
                "graph import contacts.csv --directed --ids text --similar-labels keep --people persons.csv"
                        + " --id-column key --categorical 3 --missing-value 0",
                format);
    }

    @ParameterizedTest
    @ValueSource(strings = {"csv", "parquet"})
    void reproducesEdgeAttributes(String format) throws Exception {
        Files.writeString(directory.resolve("contacts.csv"), """
                a,b,layer,from,to,room,4,Lay er
                1,2,home,2020-03-01,7,12,0.5,x
                1,2,home,,,3,-2,y
                """);
        assertRoundTrip(
                "graph import contacts.csv --source-column a --target-column b --layer-column layer"
                        + " --edge-attributes from,to,name:4,8 --edge-categorical room",
                format);
    }

    @Test
    void reproducesFieldWhoseLinesResembleRows() throws Exception {
        Files.writeString(directory.resolve("contacts.csv"), "source,target\n1,2\n");
        Files.writeString(directory.resolve("persons.csv"), "id,address\n1,\"12 High St\nLeeds,UK\"\n2,York\n");
        String command = "graph import contacts.csv --people persons.csv";
        new CommandRunner(directory).assertFailure(2, "--multiline-fields", command + " --output refused");
        assertRoundTrip(command + " --multiline-fields", "csv");
        assertEquals(
                List.of("12 High St\nLeeds,UK", "York"),
                GraphDirectory.readManifest(directory.resolve("original"))
                        .schema()
                        .vertexAttributes()
                        .getFirst()
                        .categories());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "source,target\n\"a\nb\",c\n|id\nc\n",
                "source,target,layer\n1,2,\"a\rb\"\n|id\n1\n",
                "source,target\n1,2\n|id,\"a\nb,c\"\n1,5\n"
            })
    void reproducesLineBreakInIdOrLayerOrName(String tables) throws Exception {
        Files.writeString(directory.resolve("contacts.csv"), tables.split("\\|", 2)[0]);
        Files.writeString(directory.resolve("persons.csv"), tables.split("\\|", 2)[1]);
        assertRoundTrip(
                "graph import contacts.csv --people persons.csv --missing-value 0 --multiline-fields"
                        + (tables.contains(",c\n") ? " --ids text" : ""),
                "csv");
    }

    @Test
    void reproducesAttributesWhoseNamesAreNumbers() throws Exception {
        Files.writeString(directory.resolve("contacts.csv"), "source,target\n1,2\n");
        Files.writeString(directory.resolve("persons.csv"), "id,1,2,3\n1,10,20,30\n2,11,21,31\n");
        assertRoundTrip("graph import contacts.csv --people persons.csv --header --categorical name:1", "csv");
    }

    @Test
    void writesUndirectedEdgeOnceAndKeepsExistingFiles() throws Exception {
        var cli = new CommandRunner(directory);
        Files.writeString(directory.resolve("edges.csv"), "2 1\n1 2\n2 2\n");
        cli.assertSuccess("graph import edges.csv --output graph");
        assertFalse(cli.assertSuccess("graph export graph --output tables").contains("--multiline-fields"));
        assertEquals("source,target\n1,2\n1,2\n2,2\n", Files.readString(directory.resolve("tables/edges.csv")));
        assertEquals("id\n1\n2\n", Files.readString(directory.resolve("tables/people.csv")));
        cli.assertFailure(2, "edges.csv already exists", "graph export graph --output .");
    }

    @Test
    void refusesFilesThatAnotherCommandIsWriting() throws Exception {
        var cli = new CommandRunner(directory);
        cli.assertSuccess("graph generate --people 100 --output graph");
        try (var _ = LockFile.lockOutputFile(directory.resolve("tables/edges.csv"))) {
            cli.assertFailure(2, "Another tickgraph command is writing", "graph export graph --output tables");
        }
        cli.assertSuccess("graph export graph --output tables");
        assertEquals(List.of("edges.csv", "people.csv"), ResultDirectory.listFileNames(directory.resolve("tables")));
    }

    private void assertRoundTrip(String creationCommand, String format) throws Exception {
        var cli = new CommandRunner(directory);
        cli.assertSuccess(creationCommand + " --output original");
        String importCommand = cli.assertSuccess("graph export original --output tables --format " + format);
        cli.assertSuccess(importCommand.substring("tickgraph ".length()));
        assertEquals(
                GraphDirectory.readManifest(directory.resolve("original")).contentHash(),
                GraphDirectory.readManifest(directory.resolve("GRAPH")).contentHash());
    }
}
