package io.tickgraph.graph.partition;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.graph.spill.Endpoints;
import io.tickgraph.graph.spill.RecordStore;
import io.tickgraph.graph.spill.SpillDirectory;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PartitionerTest {
    private static final int VERTEX_COUNT = 14_400;

    private final LongArrayList edges = new LongArrayList();
    private SpillDirectory spillDirectory;

    @BeforeEach
    void openSpillDirectory(@TempDir Path directory) throws IOException {
        spillDirectory = new SpillDirectory(directory);
    }

    @AfterEach
    void closeSpillDirectory() throws IOException {
        spillDirectory.close();
    }

    @ParameterizedTest
    @CsvSource({"1,1,16", "15,1,16", "17,1,16", "24,1,16", "33,1,64", "62,1,64", "5,4,7", "100,3,64", "300,2,256"})
    void balancesUnevenGroups(int groupCount, int skew, int shardCount) throws IOException {
        long[] values = createValues(vertex -> (long) (groupCount * Math.pow(vertex / (double) VERTEX_COUNT, skew)));
        addCommunities(values, new Random(groupCount));
        assertBalanced(createPartitioner(VERTEX_COUNT, shardCount).partitionByValues(values), shardCount);
        assertBalanced(createPartitioner(VERTEX_COUNT, shardCount).partitionByEdges(), shardCount);
    }

    @Test
    void splitsOnlyGroupAboveCapacity() throws IOException {
        long[] values = createValues(vertex -> Math.min(7, vertex / 1700));
        IntStream.range(1, VERTEX_COUNT).forEach(vertex -> addEdge(vertex - 1, vertex));
        int[] shards = createPartitioner(VERTEX_COUNT, 8).partitionByValues(values);
        assertBalanced(shards, 8);
        for (int vertex = 0; values[vertex] < 7; vertex++) {
            assertEquals(shards[vertex - vertex % 1700], shards[vertex], "vertex=" + vertex);
        }
    }

    @Test
    void balancesGroupsWithoutEdges() throws IOException {
        assertBalanced(createPartitioner(VERTEX_COUNT, 16).partitionByValues(createValues(vertex -> vertex % 9)), 16);
    }

    @Test
    void usesEveryShardOfTinyGraph() throws IOException {
        for (int seed = 0; seed < 50; seed++) {
            var random = new Random(seed);
            int shardCount = random.nextInt(2, 20);
            int vertexCount = shardCount + random.nextInt(shardCount);
            edges.clear();
            random.ints(random.nextInt(2 * vertexCount), 0, vertexCount)
                    .forEach(vertex -> addEdge(vertex, random.nextInt(1 + vertex / 3)));
            Partitioner partitioner = createPartitioner(vertexCount, shardCount);
            int[] shards = seed % 2 == 0
                    ? partitioner.partitionByEdges()
                    : partitioner.partitionByValues(
                            random.longs(vertexCount, 0, 5).toArray());
            assertEquals(shardCount, Arrays.stream(shards).distinct().count(), "seed=" + seed);
        }
    }

    @Test
    void exceedsCapacityOnlyInShardOfHub() throws IOException {
        for (int vertex = 1; vertex < VERTEX_COUNT; vertex++) {
            addEdge(0, vertex);
            addEdge(vertex - 1, vertex);
        }
        int[] shards = createPartitioner(VERTEX_COUNT, 16).partitionByEdges();
        for (int shard = 0; shard < 16; shard++) {
            if (shard != shards[0]) {
                assertWithinLimits(shards, shard, 16);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 6})
    void cutsGridNearlyAsWellAsSquares(int squaresPerSide) throws IOException {
        int width = 120;
        int[] ids = IntArrays.shuffle(IntStream.range(0, VERTEX_COUNT).toArray(), new Random(squaresPerSide));
        for (int line = 0; line < width; line++) {
            for (int offset = 1; offset < width; offset++) {
                addEdge(ids[line * width + offset - 1], ids[line * width + offset]);
                addEdge(ids[(offset - 1) * width + line], ids[offset * width + line]);
            }
        }
        int shardCount = squaresPerSide * squaresPerSide;
        int[] shards = createPartitioner(VERTEX_COUNT, shardCount).partitionByEdges();
        assertBalanced(shards, shardCount);
        long cut = edges.longStream()
                .filter(edge -> shards[Endpoints.getSource(edge)] != shards[Endpoints.getTarget(edge)])
                .count();
        int squareCut = 2 * width * (squaresPerSide - 1);
        assertTrue(cut <= 1.1 * squareCut, "cut=" + cut + ", squareCut=" + squareCut);
    }

    @Test
    void ignoresThreadCountAndEdgeOrder() throws Exception {
        var random = new Random(1);
        long[] values =
                IntStream.range(0, 60_000).mapToLong(vertex -> vertex / 7000).toArray();
        addCommunities(values, random);
        int[][] expectedShards = partitionWithThreads(values, 1);
        LongLists.shuffle(edges, random);
        assertArrayEquals(expectedShards, partitionWithThreads(values, 5));
    }

    private int[][] partitionWithThreads(long[] values, int threadCount) throws Exception {
        Partitioner partitioner = createPartitioner(values.length, 12);
        try (var pool = new ForkJoinPool(threadCount)) {
            return pool.submit(
                            () -> new int[][] {partitioner.partitionByEdges(), partitioner.partitionByValues(values)})
                    .get();
        }
    }

    private static long[] createValues(IntToLongFunction valueOfVertex) {
        return IntStream.range(0, VERTEX_COUNT).mapToLong(valueOfVertex).toArray();
    }

    /** Makes each run of equal {@code values} a community with its own density. */
    private void addCommunities(long[] values, Random random) {
        int start = 0;
        for (int end = 1; end <= values.length; end++) {
            if (end == values.length || values[end] != values[start]) {
                for (int count = (end - start) * random.nextInt(3, 9); count > 0; count--) {
                    addEdge(
                            random.nextInt(start, end),
                            random.nextInt(12) == 0 ? random.nextInt(values.length) : random.nextInt(start, end));
                }
                start = end;
            }
        }
    }

    private void addEdge(int source, int target) {
        edges.add(Endpoints.packEndpoints(source, target));
    }

    private int[] countDegrees(int vertexCount) {
        int[] degrees = new int[vertexCount];
        for (int index = 0; index < edges.size(); index++) {
            degrees[Endpoints.getSource(edges.getLong(index))]++;
            degrees[Endpoints.getTarget(edges.getLong(index))]++;
        }
        return degrees;
    }

    private Partitioner createPartitioner(int vertexCount, int shardCount) throws IOException {
        var records = new RecordStore(spillDirectory, 1);
        records.addSegment(edges);
        return new Partitioner(records, countDegrees(vertexCount), shardCount, spillDirectory);
    }

    private void assertBalanced(int[] shards, int shardCount) {
        IntStream.range(0, shardCount).forEach(shard -> assertWithinLimits(shards, shard, shardCount));
    }

    private void assertWithinLimits(int[] shards, int shard, int shardCount) {
        int[] degrees = countDegrees(shards.length);
        var statistics = IntStream.range(0, shards.length)
                .filter(vertex -> shards[vertex] == shard)
                .map(vertex -> degrees[vertex])
                .summaryStatistics();
        double vertexLoad = statistics.getCount() * shardCount / (double) shards.length;
        double edgeLoad = edges.isEmpty() ? vertexLoad : statistics.getSum() * shardCount / (2.0 * edges.size());
        assertTrue(
                Math.max(vertexLoad, edgeLoad) <= 1.15 && (vertexLoad + edgeLoad) / 2 >= 0.5,
                "shard=" + shard + ", vertexLoad=" + vertexLoad + ", edgeLoad=" + edgeLoad);
    }
}
