package io.tickgraph.graph;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ShardRoundTripTest {
    static Stream<Arguments> listCases() {
        return IntStream.range(0, 6)
                .boxed()
                .flatMap(seed -> Stream.of(1, 2, 7, 256).map(shardCount -> Arguments.of(seed, shardCount)));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void readsEdgesInCanonicalOrder(int seed, int shardCount) throws IOException {
        RandomGraph graph = RandomGraph.generateFromSeed(seed);
        assertEquals(
                graph.listExpectedEdges(),
                EdgeRow.readEdges(graph.schema(), graph.encodeShards(shardCount).openShards()));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void readsVerticesWithAttributesAndDegrees(int seed, int shardCount) throws IOException {
        RandomGraph graph = RandomGraph.generateFromSeed(seed);
        List<GraphShard> shards = graph.encodeShards(shardCount).openShards();
        List<EdgeRow> edges = graph.listExpectedEdges();
        for (long id : graph.ids()) {
            GraphShard shard = shards.get(RandomGraph.assignShard(id, shardCount));
            int vertex = shard.findVertex(id);
            assertEquals(id, shard.getVertexId(vertex));
            assertEquals(
                    1,
                    shards.stream().filter(other -> other.findVertex(id) >= 0).count());
            assertEquals(Hashing.mix64(id), shard.getVertexAttribute(0).getLong(vertex));
            assertEquals(id % 3, shard.getVertexAttribute(1).getLong(vertex));
            assertEquals(edges.stream().filter(edge -> edge.sourceId() == id).count(), shard.getOutDegree(vertex));
        }
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void addressesEveryIncomingEdgeExactlyOnce(int seed, int shardCount) throws IOException {
        RandomGraph graph = RandomGraph.generateFromSeed(seed);
        List<GraphShard> shards = graph.encodeShards(shardCount).openShards();
        var addresses = new HashSet<List<Integer>>();
        for (long id : graph.ids()) {
            GraphShard sender = shards.get(RandomGraph.assignShard(id, shardCount));
            var cursor = new OutEdgeCursor(sender);
            cursor.resetToVertex(sender.findVertex(id));
            while (cursor.advanceEdge()) {
                if (cursor.isLocal()) {
                    continue;
                }
                GraphShard receiver = shards.get(cursor.getTargetShard());
                int group = receiver.getGroupStart(sender.getShardIndex())
                        + sender.getBoundaryIndex(cursor.getBoundaryEntry());
                int edge = receiver.getIncomingEdgeStart(group) + sender.getOutgoingGroupOffset(cursor.getEdge());
                assertEquals(id, receiver.getGroupSourceId(group));
                assertEquals(cursor.getTargetId(), receiver.getVertexId(receiver.getIncomingTarget(edge)));
                assertEquals(
                        EdgeRow.readValues(graph.schema(), sender, cursor.getEdge()),
                        EdgeRow.readValues(graph.schema(), receiver, edge));
                assertTrue(addresses.add(List.of(receiver.getShardIndex(), edge)));
            }
        }
        assertEquals(shards.stream().mapToInt(GraphShard::getIncomingEdgeCount).sum(), addresses.size());
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void computesManifestIndependentlyOfRowOrder(int seed, int shardCount) throws IOException {
        RandomGraph graph = RandomGraph.generateFromSeed(seed);
        GraphManifest manifest = graph.encodeShards(shardCount).manifest();
        long cutEdgeCount = graph.rows().stream()
                .filter(row -> RandomGraph.assignShard(row.sourceId(), shardCount)
                        != RandomGraph.assignShard(row.targetId(), shardCount))
                .count();
        long maxDegree = Arrays.stream(graph.ids())
                .map(id -> graph.rows().stream()
                        .filter(row -> row.sourceId() == id || row.targetId() == id)
                        .count())
                .max()
                .orElseThrow();
        assertEquals(graph.ids().length, manifest.vertexCount());
        assertEquals(graph.rows().size(), manifest.edgeCount());
        assertEquals(cutEdgeCount / (double) graph.rows().size(), manifest.cutFraction());
        assertEquals(maxDegree, manifest.maxDegree());
        assertEquals(manifest, GraphManifest.parseJson(manifest.toJson()));

        Collections.shuffle(graph.rows(), new Random(seed));
        assertEquals(manifest, graph.encodeShards(shardCount).manifest());
        assertEquals(manifest.contentHash(), graph.encodeShards(3).manifest().contentHash());
    }

    @Test
    void changesContentHashWithOneAttributeValue() throws IOException {
        RandomGraph graph = RandomGraph.generateFromSeed(0);
        String originalHash = graph.encodeShards(2).manifest().contentHash();
        EdgeRow row = graph.rows().removeLast();
        graph.rows()
                .add(new EdgeRow(
                        row.sourceId(), row.targetId(), List.of(row.values().getFirst(), 0L)));
        assertNotEquals(originalHash, graph.encodeShards(2).manifest().contentHash());
    }

    @Test
    void packsColumnsOfEveryWidthAndShift() throws IOException {
        var random = new Random(1);
        for (int bitWidth = 1; bitWidth <= Long.SIZE; bitWidth++) {
            for (int shift = 0; bitWidth + shift <= Long.SIZE; shift += 3) {
                long base = random.nextLong();
                long[] values = new long[random.nextInt(130)];
                for (int index = 0; index < values.length; index++) {
                    values[index] = base + ((random.nextLong() >>> (Long.SIZE - bitWidth)) << shift);
                }
                var bytes = new ByteArrayOutputStream();
                var output = new SectionOutput(bytes);
                output.writeColumn(values.length, index -> values[index]);
                output.finishFile();
                Column column = new SectionInput(MemorySegment.ofArray(bytes.toByteArray())).readColumn(values.length);
                for (int index = 0; index < values.length; index++) {
                    assertEquals(values[index], column.getLong(index), "bitWidth=" + bitWidth + ", shift=" + shift);
                }
            }
        }
    }

    /** Never regenerate this fixture: graphs of format version 1 must open in all later releases. */
    @Test
    void readsStoredGraphOfFormatVersion1() {
        RandomGraph expected = RandomGraph.generateFromSeed(1);
        try (Graph graph = Graph.open(Path.of("src/test/resources/format-version-1"))) {
            assertEquals(expected.schema(), graph.getManifest().schema());
            assertEquals(expected.listExpectedEdges(), EdgeRow.readEdges(expected.schema(), graph.getShards()));
        }
    }
}
