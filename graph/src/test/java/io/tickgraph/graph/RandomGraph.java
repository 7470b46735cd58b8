package io.tickgraph.graph;

import io.tickgraph.api.Hashing;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A small graph with sparse ids, repeated edges, self-loops, isolated vertices and every attribute type. */
record RandomGraph(GraphSchema schema, long[] ids, List<EdgeRow> rows) {
    record Encoded(GraphManifest manifest, List<byte[]> files) {
        List<GraphShard> openShards() {
            return IntStream.range(0, files.size())
                    .mapToObj(shard -> GraphShard.open(manifest, shard, MemorySegment.ofArray(files.get(shard))))
                    .toList();
        }
    }

    /** Creates a graph that is directed if {@code seed} is odd. */
    static RandomGraph generateFromSeed(long seed) {
        var random = new Random(seed);
        var schema = new GraphSchema(
                seed % 2 == 1,
                List.of(Attribute.ofInteger("hash"), Attribute.ofCategories("group", List.of("b", "c", "a"))),
                List.of(Attribute.ofCategories("layer", List.of("x", "y", "z")), Attribute.ofFloat("weight")));
        long[] ids = LongStream.concat(
                        LongStream.of(0, Long.MAX_VALUE),
                        LongStream.generate(() -> random.nextLong() >>> (1 + random.nextInt(63)))
                                .limit(40))
                .distinct()
                .sorted()
                .toArray();
        var rows = new ArrayList<EdgeRow>();
        for (int row = 0; row < 500; row++) {
            // The range of endpoints omits ids[1] and ids[2], which stay isolated.
            long sourceId = ids[(3 + random.nextInt(ids.length - 2)) % ids.length];
            long targetId = ids[(3 + random.nextInt(ids.length - 2)) % ids.length];
            rows.add(new EdgeRow(
                    sourceId,
                    targetId,
                    List.of((long) random.nextInt(3), Double.doubleToLongBits(random.nextDouble() - 0.1))));
        }
        return new RandomGraph(schema, ids, rows);
    }

    static int assignShard(long id, int shardCount) {
        return Math.floorMod(Hashing.mix64(id), shardCount);
    }

    List<EdgeRow> listExpectedEdges() {
        var edges = new ArrayList<>(rows);
        for (EdgeRow row : rows) {
            if (!schema.directed() && row.sourceId() != row.targetId()) {
                edges.add(new EdgeRow(/* sourceId= */ row.targetId(), /* targetId= */ row.sourceId(), row.values()));
            }
        }
        edges.sort(EdgeRow.CANONICAL_ORDER);
        return edges;
    }

    ShardStatistics writeShard(int shard, int shardCount, OutputStream output) throws IOException {
        long[] shardIds = Arrays.stream(ids)
                .filter(id -> assignShard(id, shardCount) == shard)
                .toArray();
        var writer = new ShardWriter(schema, shard, shardCount, shardIds);
        for (int vertex = 0; vertex < shardIds.length; vertex++) {
            writer.setVertexAttribute(0, vertex, Hashing.mix64(shardIds[vertex]));
            writer.setVertexAttribute(1, vertex, shardIds[vertex] % 3);
        }
        for (EdgeRow row : rows) {
            int sourceShard = assignShard(row.sourceId(), shardCount);
            int targetShard = assignShard(row.targetId(), shardCount);
            if (sourceShard == shard || targetShard == shard) {
                writer.addEdge(row.sourceId(), sourceShard, row.targetId(), targetShard, row.toValueArray());
            }
        }
        return writer.writeTo(output);
    }

    Encoded encodeShards(int shardCount) throws IOException {
        var statistics = new ArrayList<ShardStatistics>();
        var files = new ArrayList<byte[]>();
        for (int shard = 0; shard < shardCount; shard++) {
            var output = new ByteArrayOutputStream();
            statistics.add(writeShard(shard, shardCount, output));
            files.add(output.toByteArray());
        }
        return new Encoded(GraphManifest.assembleFromShards(schema, statistics), files);
    }
}
