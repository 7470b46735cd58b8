package io.tickgraph.cli.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.cli.run.CommandRunner;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphOrigin;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(300)
class GraphOriginTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            generate | --people 900 --shards 4 --profile regional --seed -5 --mean-degree 7.5 --cut-fraction 0.0001
            generate | --people 900 --shards 9 --weighted --adjacent-only --hub-degree 20 --large-shard-factor 2
            import edges.txt | --directed --skip-lines 1 --no-header --delimiter ; --source-column 1 --target-column 2 --weight-column 3 --decimal-comma --weight-scale 2
            import edges.txt | --skip-lines 1 --directed --source-column 2 --target-column 1 --layer-column 4 --similar-labels merge
            import edges.txt --people people.csv | --source-column 1 --target-column 2 --ids text --id-column key --attributes age,zone --categorical zone --missing-value 9
            """)
    void recordedOptionsCreateTheSameGraph(String command, String options) throws Exception {
        var cli = new CommandRunner(directory);
        String edges = "5;6;1;work\n1;2;1.200;Home\n2;3;2;home\n";
        Files.writeString(directory.resolve("edges.txt"), edges);
        Files.writeString(directory.resolve("people.csv"), "age,key,zone,other\n30,1,7,0\n,2,8,0\n5,3,7,0\n");
        cli.assertSuccess("graph " + command + " " + options + " --output original");
        GraphManifest original = GraphDirectory.readManifest(directory.resolve("original"));

        cli.assertSuccess(
                "graph " + command + " " + String.join(" ", original.origin().options()) + " --output copy");

        assertFalse(Files.readString(directory.resolve("copy/graph.json")).contains("origin"));
        assertEquals(original, GraphDirectory.readManifest(directory.resolve("copy")));
        assertEquals(
                command.startsWith("import"),
                original.origin()
                        .inputs()
                        .contains(new GraphOrigin.InputTable("edges", "edges.txt", 1, DigestUtils.sha256Hex(edges))));
    }
}
