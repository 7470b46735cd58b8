package io.tickgraph.engine.reference;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.GraphWriter;
import io.tickgraph.graph.ShardWriter;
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
        long[] allIds = Arrays.stream(edges)
                .flatMapToLong(Arrays::stream)
                .sorted()
                .distinct()
                .toArray();
        GraphWriter.writeGraph(directory, schema, shardCount, 2, (shard, output) -> {
            long[] ids =
                    Arrays.stream(allIds).filter(id -> id % shardCount == shard).toArray();
            var writer = new ShardWriter(schema, shard, shardCount, ids);

            for (int row = 0; row < edges.length; row++) {
                int sourceShard = (int) (edges[row][0] % shardCount);
                int targetShard = (int) (edges[row][1] % shardCount);
                if (sourceShard == shard || targetShard == shard) {
                    writer.addEdge(edges[row][0], sourceShard, edges[row][1], targetShard, row);
                }
            }
            return writer.writeTo(output);
        });
        return Graph.open(directory);
    }
}
