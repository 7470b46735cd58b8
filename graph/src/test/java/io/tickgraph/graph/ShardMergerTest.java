package io.tickgraph.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.graph.importer.GraphImporter;
import io.tickgraph.graph.importer.ImportOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShardMergerTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void equalsAnImportIntoOneShard(boolean directed) throws IOException {
        Files.writeString(
                directory.resolve("edges.csv"),
                "source,target,weight\n9,2,0.5\n2,9,1.5\n9,2,0.5\n7,7,2\n700,2,3\n7,700,1\n4,9,1\n");
        Files.writeString(directory.resolve("people.csv"), "id,age\n2,30\n4,5\n7,61\n9,18\n700,44\n800,1\n");
        try (Graph graph = Graph.open(importGraph(directed, 3))) {
            assertEquals(
                    GraphDirectory.readManifest(importGraph(directed, 1)).graphId(),
                    ShardMerger.writeMergedGraph(graph, directory.resolve("merged"))
                            .graphId());
        }
    }

    private Path importGraph(boolean directed, int shardCount) throws IOException {
        Path graphDirectory = directory.resolve("graph-" + shardCount);
        var options = new ImportOptions(List.of(directory.resolve("edges.csv")), graphDirectory);
        options.shardCount = shardCount;
        options.directed = directed;
        options.peoplePaths = List.of(directory.resolve("people.csv"));
        GraphImporter.importGraph(options, _ -> {});
        return graphDirectory;
    }
}
