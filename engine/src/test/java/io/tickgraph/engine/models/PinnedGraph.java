package io.tickgraph.engine.models;

import io.tickgraph.engine.testing.GraphRows;
import io.tickgraph.graph.Attribute;
import io.tickgraph.graph.GraphSchema;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The graph of a {@link PinnedScenario}, with self-loops, parallel edges and isolated people. Do not change it: the
 * pinned hashes depend on it.
 *
 * @param sparseIds whether the ids after the first 100 have random gaps
 * @param interleaved whether consecutive people are in different shards, which cuts most edges
 */
record PinnedGraph(
        long seed,
        int personCount,
        int shardCount,
        boolean directed,
        boolean weighted,
        boolean sparseIds,
        boolean interleaved,
        boolean hasHub) {
    private static final List<String> LAYERS = List.of("home", "school", "work");

    void writeGraph(Path directory) throws IOException {
        var random = new SplittableRandom(seed);
        var rows = new GraphRows();
        long[] ids = new long[personCount];
        for (int person = 0; person < personCount; person++) {
            ids[person] = sparseIds && person >= 100 ? ids[person - 1] + random.nextLong(1, 1L << 40) : person;
            rows.addVertex(
                    ids[person],
                    interleaved ? person % shardCount : person * shardCount / personCount,
                    person * 37L % 100,
                    random.nextInt(2),
                    1000 + 70 * (3L * person / personCount),
                    Double.doubleToLongBits(3 * random.nextDouble()));
        }
        for (int edge = 0; edge < (directed ? 6 : 3) * personCount; edge++) {
            int layer = edge % LAYERS.size();
            int source = hasHub && edge % 10 == 0 ? 50 : random.nextInt(personCount);
            int maxDistance = source == 50 || layer == 2 ? personCount : layer == 1 ? 60 : 6;
            int target = (source + random.nextInt(maxDistance)) % personCount;
            long[] values = weighted
                    ? new long[] {layer, Double.doubleToLongBits(random.nextInt(9) / 4.0)}
                    : new long[] {layer};
            if (source % 97 != 96 && target % 97 != 96) {
                rows.addEdge(ids[source], ids[target], values);
            }
        }
        List<Attribute> vertexAttributes = List.of(
                Attribute.ofInteger("age"),
                Attribute.ofCategories("sex", List.of("f", "m")),
                Attribute.ofInteger("region"),
                Attribute.ofFloat("frailty"));
        List<Attribute> edgeAttributes = List.of(Attribute.ofCategories("layer", LAYERS), Attribute.ofFloat("weight"));
        rows.writeGraph(
                directory,
                new GraphSchema(directed, vertexAttributes, edgeAttributes.subList(0, weighted ? 2 : 1)),
                shardCount);
    }
}
