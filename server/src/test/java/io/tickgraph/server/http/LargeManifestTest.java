package io.tickgraph.server.http;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LargeManifestTest {
    /** A registration parses no shard file. */
    @Test
    void registersGraphWithManyLabels(@TempDir Path directory) throws Exception {
        Path graphDirectory = directory.resolve("graph");
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 100, 1, 1)).writeGraph(graphDirectory);
        GraphManifest graph = GraphDirectory.readManifest(graphDirectory);
        List<String> labels =
                IntStream.range(0, 250_000).mapToObj("%064d"::formatted).toList();
        var attributes = new ArrayList<>(graph.schema().vertexAttributes());
        attributes.add(Attribute.ofCategories("pseudonym", labels));
        var schema = new GraphSchema(
                graph.schema().directed(), attributes, graph.schema().edgeAttributes());
        String manifest =
                GraphManifest.assembleFromShards(schema, graph.shards()).toJson();
        try (var api = new ApiFixture(directory)) {
            api.waitUntil(
                    "GET", "/api/v1/cluster", cluster -> cluster.path("workers").size() == 1);
            api.assertStatus(
                    204,
                    "PUT",
                    "/api/v1/blobs/" + graph.shards().getFirst().sha256(),
                    GraphDirectory.getShardPath(graphDirectory, 0));

            String graphId = api.assertStatus(200, "POST", "/api/v1/graphs", manifest)
                    .path("graph_id")
                    .asText();

            assertEquals(
                    graphId,
                    GraphManifest.parseJson(api.assertStatus(200, "GET", "/api/v1/graphs/" + graphId)
                                    .toString())
                            .graphId());
        }
    }
}
