package io.tickgraph.graph.generate;

import static io.tickgraph.graph.generate.GeneratorSpec.VERSION;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.graph.EdgeRow;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.ShardStatistics;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class GraphGeneratorTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({
        "5000, 7, 30, 0.08, 75000, 0.08",
        "5000, 1, 30, 0.08, 75000, 0",
        "5000, 7, 0.4, 0.5, 1000, 0.5",
        "1000, 2, 4, 1, 2000, 1",
        "1000, 3, 0, 0.08, 0, 0",
        "10, 40, 4, 0.08, 20, 1",
        "2, 1, 4, 0.08, 4, 0",
        "1, 3, 30, 0.08, 0, 0"
    })
    void generatesExactCounts(
            long vertexCount,
            int shardCount,
            double meanDegree,
            double cutFraction,
            long expectedEdgeCount,
            double expectedCutFraction)
            throws IOException {
        for (Profile profile : Profile.values()) {
            GraphManifest manifest = generateGraph(new GeneratorSpec(
                    VERSION, profile, vertexCount, meanDegree, cutFraction, shardCount, 3, false, 0, false, 1));
            assertEquals(vertexCount, manifest.vertexCount());
            assertEquals(expectedEdgeCount, manifest.edgeCount());
            assertEquals(expectedCutFraction, manifest.cutFraction());
            assertEquals(2 * expectedEdgeCount, readEdges().size(), "each edge has two directions");
        }
    }

    @Test
    void rejectsPersonWithoutAnAdjacentPartner() {
        var spec = new GeneratorSpec(VERSION, Profile.UNIFORM, 100, 30, 0.08, 256, 1, true, 0, false, 1);
        assertTrue(assertThrows(InvalidInputException.class, () -> generateGraph(spec))
                .toString()
                .contains("--shards"));
    }

    @ParameterizedTest
    @EnumSource
    void generatesEachShardAloneFromJson(Profile profile) throws IOException {
        var spec = new GeneratorSpec(VERSION, profile, 3000, 12.5, 0.2, 5, -7, true, 700, true, 2.5);
        var shards = new ArrayList<ShardStatistics>();
        for (int shard = spec.shardCount() - 1; shard >= 0; shard--) {
            shards.addFirst(new GraphGenerator(GeneratorSpec.parseJson(spec.toJson()))
                    .writeShard(shard, OutputStream.nullOutputStream()));
        }
        assertEquals(generateGraph(spec), new GraphGenerator(spec).assembleManifest(shards));
    }

    /** A change of these hashes changes users' graphs, and requires a new {@link GeneratorSpec#VERSION}. */
    @ParameterizedTest
    @CsvSource({
        "UNIFORM, 24234ff637ed4195de4d2027645bda2ed709cd4386af8c43207f55cb5d528aaf",
        "REGIONAL, 903d3d8ba57cbec08b59ea3c315f075f70526558dd979bfb17b260b17db75f8f"
    })
    void reproducesContentFromSeed(Profile profile, String expectedHash) throws IOException {
        assertEquals(
                expectedHash,
                generateGraph(GeneratorSpec.of(profile, 2000, 4, 1)).contentHash());
        assertNotEquals(
                expectedHash,
                generateGraph(GeneratorSpec.of(profile, 2000, 4, 2)).contentHash());
    }

    @ParameterizedTest
    @CsvSource({"1000, 7, 999", "1000, 7, 333", "1000, 1, 1", "5, 16, 4"})
    void connectsHubToDistinctVertices(long vertexCount, int shardCount, int hubDegree) throws IOException {
        GraphManifest manifest = generateGraph(new GeneratorSpec(
                VERSION, Profile.UNIFORM, vertexCount, 0, 0, shardCount, 1, false, hubDegree, true, 1));
        assertEquals(hubDegree, manifest.maxDegree());
        assertEquals(hubDegree, manifest.edgeCount());
        assertEquals(
                hubDegree + 1,
                readEdges().stream().map(EdgeRow::targetId).distinct().count());
    }

    @ParameterizedTest
    @CsvSource({"UNIFORM, true, 1, 1", "REGIONAL, true, 1, 1", "REGIONAL, false, 0.5, 0.8", "UNIFORM, false, 0.15, 0.25"
    })
    void distributesCutEdgesByGridDistance(
            Profile profile, boolean adjacentOnly, double minFraction, double maxFraction) throws IOException {
        generateGraph(new GeneratorSpec(VERSION, profile, 4000, 30, 0.08, 16, 1, adjacentOnly, 0, false, 1));
        int adjacentCount = 0;
        int totalCount = 0;
        try (Graph graph = Graph.open(directory)) {
            for (int source = 0; source < 16; source++) {
                for (int target = 0; target < 16; target++) {
                    int count = graph.getShard(source).getBoundaryListSize(target);
                    int distance = Math.abs(source % 4 - target % 4) + Math.abs(source / 4 - target / 4);
                    adjacentCount += distance == 1 ? count : 0;
                    totalCount += count;
                }
            }
        }
        double fraction = adjacentCount / (double) totalCount;
        assertTrue(fraction >= minFraction && fraction <= maxFraction, "fraction=" + fraction);
    }

    @Test
    void enlargesFirstShard() throws IOException {
        List<ShardStatistics> shards = generateGraph(
                        new GeneratorSpec(VERSION, Profile.UNIFORM, 1300, 10, 0, 4, 1, false, 0, false, 10))
                .shards();
        assertEquals(
                List.of(1000, 100, 100, 100),
                shards.stream().map(ShardStatistics::vertexCount).toList());
        assertEquals(10 * shards.getLast().edgeCount(), shards.getFirst().edgeCount());
    }

    @Test
    void addsWeightsWithoutChangingEdges() throws IOException {
        generateGraph(GeneratorSpec.of(Profile.REGIONAL, 2000, 3, 1));
        List<EdgeRow> unweighted = readEdges();
        generateGraph(new GeneratorSpec(VERSION, Profile.REGIONAL, 2000, 30, 0.08, 3, 1, false, 0, true, 1));
        List<EdgeRow> weighted = readEdges();
        assertEquals(
                unweighted,
                weighted.stream()
                        .map(edge -> new EdgeRow(
                                edge.sourceId(), edge.targetId(), edge.values().subList(0, 1)))
                        .toList());
        DoubleSummaryStatistics weights = weighted.stream()
                .mapToDouble(edge -> Double.longBitsToDouble(edge.values().getLast()))
                .summaryStatistics();
        assertEquals(0.25, weights.getMin());
        assertEquals(1.75, weights.getMax());
        assertEquals(1, weights.getAverage(), 0.01);
    }

    @Test
    void generatesAgeSpecificLayersAndHeavyTail() throws IOException {
        GraphManifest manifest = generateGraph(GeneratorSpec.of(Profile.REGIONAL, 12_000, 3, 1));
        assertTrue(manifest.maxDegree() > 300, "maxDegree=" + manifest.maxDegree());
        assertEquals(
                3,
                manifest.shards().stream()
                        .map(ShardStatistics::vertexCount)
                        .distinct()
                        .count());
        var ages = new ArrayList<Long>();
        try (Graph graph = Graph.open(directory)) {
            for (GraphShard shard : graph.getShards()) {
                for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
                    assertEquals(ages.size(), shard.getVertexId(vertex));
                    ages.add(shard.getVertexAttribute(manifest.schema().findVertexAttribute("age"))
                            .getLong(vertex));
                    assertEquals(
                            shard.getShardIndex(),
                            shard.getVertexAttribute(manifest.schema().findVertexAttribute("region"))
                                    .getLong(vertex));
                }
            }
        }
        assertLayer("household", ages, 0, 90);
        assertLayer("school", ages, 5, 17);
        assertLayer("work", ages, 18, 65);
    }

    private void assertLayer(String name, List<Long> ages, int minAge, int maxAge) {
        List<EdgeRow> edges = readEdges().stream()
                .filter(edge -> edge.values().getFirst() == Layer.ATTRIBUTE.findCategory(name))
                .toList();
        var statistics = edges.stream()
                .mapToLong(edge -> ages.get((int) edge.sourceId()))
                .summaryStatistics();
        assertEquals(minAge, statistics.getMin(), name);
        assertEquals(maxAge, statistics.getMax(), name);
        assertEquals(edges.size(), edges.stream().distinct().count(), name + " has no repeated edges");
    }

    private GraphManifest generateGraph(GeneratorSpec spec) throws IOException {
        return new GraphGenerator(spec).writeGraph(directory);
    }

    private List<EdgeRow> readEdges() {
        try (Graph graph = Graph.open(directory)) {
            return EdgeRow.readEdges(graph.getManifest().schema(), graph.getShards());
        }
    }
}
