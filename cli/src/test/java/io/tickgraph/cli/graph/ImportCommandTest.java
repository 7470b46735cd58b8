package io.tickgraph.cli.graph;

import io.tickgraph.cli.run.CommandRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class ImportCommandTest {
    @Test
    void takesNoPartOfThePeopleTableForEdges(@TempDir Path directory) throws Exception {
        var cli = new CommandRunner(directory);
        Files.writeString(directory.resolve("edges.csv"), "1,2\n");
        Files.writeString(directory.resolve("people-0.csv"), "1,north\n2,south\n");
        Files.writeString(directory.resolve("people-1.csv"), "3,45\n");
        cli.assertFailure(
                2,
                "people-1.csv could be edges",
                "graph import edges.csv --people people-0.csv people-1.csv --output graph");
        cli.assertSuccess("graph import --people people-0.csv edges.csv --output graph");
    }

    @Test
    void importsExportedIdsThatStartLikeAComment(@TempDir Path directory) throws Exception {
        var cli = new CommandRunner(directory);
        Files.writeString(directory.resolve("edges.csv"), "source,target\na,b\n\"%C3\",a\n\"#tag\",a\n");
        cli.assertSuccess("graph import edges.csv --directed --ids text --output graph");
        cli.assertSuccess("graph export graph --output tables");
        cli.assertSuccess(
                "graph import tables/edges.csv --people tables/people.csv --directed --ids text --output copy");
        cli.assertSameFiles("graph", "copy", "graph.json");
    }
}
