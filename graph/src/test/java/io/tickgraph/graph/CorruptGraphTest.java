package io.tickgraph.graph;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.InvalidInputException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptGraphTest {
    private static final int MUTATION_COUNT = Integer.getInteger("mutationCount", 5000);
    private static final int[] BOUNDARY_VALUES = {0, 1, -1, 58, 64, 1 << 24, Integer.MAX_VALUE, Integer.MIN_VALUE};
    private static final List<String> JSON_VALUES =
            List.of("null", "[]", "[null]", "{}", "-1", "1e999", "0.5", "\"\"", "true", "99999999999999999999");

    static void assertRejected(String expectedText, Executable operation) {
        String message = String.valueOf(
                assertThrows(InvalidInputException.class, operation).getMessage());
        assertTrue(message.contains(expectedText), message);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3})
    void rejectsMutatedShardOrKeepsEveryIndexInRange(int seed) throws IOException {
        RandomGraph.Encoded graph = RandomGraph.generateFromSeed(seed).encodeShards(5);
        var random = new Random(seed);
        int rejectedCount = 0;
        for (int mutation = 0; mutation < MUTATION_COUNT; mutation++) {
            int shardIndex = random.nextInt(5);
            MemorySegment file = mutateFile(graph.files().get(shardIndex).clone(), random);
            try {
                GraphShard shard = GraphShard.open(graph.manifest(), shardIndex, file);
                assertDoesNotThrow(() -> checkAllIndexes(shard), "seed=" + seed + ", mutation=" + mutation);
            } catch (InvalidInputException expected) {
                rejectedCount++;
            }
        }
        assertTrue(rejectedCount > 0 && rejectedCount < MUTATION_COUNT, "rejectedCount=" + rejectedCount);
    }

    @Test
    void rejectsTruncatedAndMisnumberedShards() throws IOException {
        RandomGraph.Encoded graph = RandomGraph.generateFromSeed(0).encodeShards(5);
        byte[] file = graph.files().getFirst();
        for (int length = 0; length < file.length; length++) {
            MemorySegment truncated = MemorySegment.ofArray(Arrays.copyOf(file, length));
            assertRejected("shard-0000.bin: the file size", () -> GraphShard.open(graph.manifest(), 0, truncated));
        }
        assertRejected("shard-0001.bin", () -> GraphShard.open(graph.manifest(), 1, MemorySegment.ofArray(file)));
    }

    @Test
    void rejectsMutatedManifestUnlessEquivalent() throws IOException {
        GraphManifest manifest = RandomGraph.generateFromSeed(0).encodeShards(2).manifest();
        var random = new Random(0);
        int rejectedCount = 0;
        for (int mutation = 0; mutation < MUTATION_COUNT; mutation++) {
            String json = mutateJson(new StringBuilder(manifest.toJson()), random);
            try {
                assertEquals(manifest, GraphManifest.parseJson(json), json);
            } catch (InvalidInputException expected) {
                rejectedCount++;
            }
        }
        assertTrue(rejectedCount > MUTATION_COUNT / 2, "rejectedCount=" + rejectedCount);
    }

    @Test
    void namesTheCauseOfAnInvalidManifest() {
        assertRejected("format_version 3", () -> GraphManifest.parseJson("{\"format_version\": 3, \"new_key\": 1}"));
        assertRejected("line 2", () -> GraphManifest.parseJson("{\n,"));
        assertRejected("graph manifest", () -> GraphManifest.parseJson(""));
        assertRejected("graph manifest", () -> GraphManifest.parseJson("[".repeat(100_000)));
        JSON_VALUES.forEach(json -> assertRejected("graph manifest", () -> GraphManifest.parseJson(json)));
    }

    @Test
    void rejectsShardsOfDifferentGraphs() throws IOException {
        GraphManifest first = RandomGraph.generateFromSeed(0).encodeShards(2).manifest();
        GraphManifest second = RandomGraph.generateFromSeed(2).encodeShards(2).manifest();
        assertRejected(
                "disagree on their cut edges",
                () -> GraphManifest.assembleFromShards(
                        first.schema(),
                        List.of(first.shards().getFirst(), second.shards().getLast())));
    }

    private static MemorySegment mutateFile(byte[] bytes, Random random) {
        MemorySegment file = MemorySegment.ofArray(bytes);
        int word = random.nextInt((random.nextInt(8) == 0 ? 64 : bytes.length) / Integer.BYTES);
        int original = file.getAtIndex(ShardFormat.INT, word);
        int mutated = switch (random.nextInt(4)) {
            case 0 -> original ^ (1 << random.nextInt(Integer.SIZE));
            case 1 -> original + (random.nextBoolean() ? 1 : -1);
            case 2 -> BOUNDARY_VALUES[random.nextInt(BOUNDARY_VALUES.length)];
            default -> random.nextInt();
        };
        file.setAtIndex(ShardFormat.INT, word, mutated);
        return file;
    }

    private static String mutateJson(StringBuilder json, Random random) {
        int offset = random.nextInt(json.lastIndexOf(":"));
        switch (random.nextInt(4)) {
            case 0 -> json.setCharAt(offset, (char) random.nextInt(128));
            case 1 -> json.delete(offset, offset + 1 + random.nextInt(40));
            case 2 -> json.setLength(offset);
            default -> {
                int valueStart = json.indexOf(":", offset) + 1;
                json.replace(
                        valueStart,
                        json.indexOf("\n", valueStart) - 1,
                        JSON_VALUES.get(random.nextInt(JSON_VALUES.size())));
            }
        }
        return json.toString();
    }

    private static void checkAllIndexes(GraphShard shard) {
        var cursor = new OutEdgeCursor(shard);
        for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
            assertEquals(vertex, shard.findVertex(shard.getVertexId(vertex)));
            Objects.checkIndex(shard.getVertexAttribute(1).getLong(vertex), 3);
            cursor.resetToVertex(vertex);
            while (cursor.advanceEdge()) {
                Objects.checkIndex(shard.getEdgeAttribute(0).getLong(cursor.getEdge()), 3);
                if (cursor.isLocal()) {
                    Objects.checkIndex(cursor.getLocalTarget(), shard.getVertexCount());
                } else {
                    Objects.checkIndex(
                            shard.getBoundaryIndex(cursor.getBoundaryEntry()),
                            shard.getBoundaryListSize(cursor.getTargetShard()));
                }
            }
        }
        for (int group = 0; group < shard.getGroupStart(shard.getShardCount()); group++) {
            for (int edge = shard.getIncomingEdgeStart(group); edge < shard.getIncomingEdgeStart(group + 1); edge++) {
                Objects.checkIndex(shard.getIncomingTarget(edge), shard.getVertexCount());
                Objects.checkIndex(shard.getEdgeAttribute(0).getLong(edge), 3);
            }
        }
    }
}
