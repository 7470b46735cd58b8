package io.tickgraph.reference;

import io.tickgraph.engine.testing.GraphRows;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Writes test graphs. Each edge has its index as the attribute {@code row}. */
final class EdgeListGraphs {
    private EdgeListGraphs() {}

    static Graph createGraph(Path parentDirectory, long[][] edges, boolean directed, int shardCount)
            throws IOException {
        Path directory = Files.createTempDirectory(parentDirectory, "graph").resolve("graph");
        var schema = new GraphSchema(directed, List.of(), List.of(Attribute.ofInteger("row")));
        var rows = new GraphRows();
        Arrays.stream(edges)
                .flatMapToLong(Arrays::stream)
                .distinct()
                .forEach(id -> rows.addVertex(id, (int) (id % shardCount)));
        for (int row = 0; row < edges.length; row++) {
            rows.addEdge(edges[row][0], edges[row][1], row);
        }
        rows.writeGraph(directory, schema, shardCount);
        return Graph.open(directory);
    }
}
