package io.tickgraph.engine.testing;

import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.GraphWriter;
import io.tickgraph.graph.ShardWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Collects vertices and edges in any order and writes them as a graph directory. Attribute values are raw bits. */
public final class GraphRows {
    private record VertexRow(long id, long[] values) {}

    private record EdgeRow(long sourceId, long targetId, long[] values) {}

    private final List<VertexRow> vertices = new ArrayList<>();
    private final List<EdgeRow> edges = new ArrayList<>();
    private final Long2IntOpenHashMap shardsById = new Long2IntOpenHashMap();

    public void addVertex(long id, int shard, long... values) {
        vertices.add(new VertexRow(id, values));
        shardsById.put(id, shard);
    }

    public void addEdge(long sourceId, long targetId, long... values) {
        edges.add(new EdgeRow(sourceId, targetId, values));
    }

    public GraphManifest writeGraph(Path directory, GraphSchema schema, int shardCount) throws IOException {
        return GraphWriter.writeGraph(
                directory,
                schema,
                shardCount,
                2,
                (shard, output) -> createWriter(schema, shard, shardCount).writeTo(output));
    }

    private ShardWriter createWriter(GraphSchema schema, int shard, int shardCount) {
        List<VertexRow> members = vertices.stream()
                .filter(vertex -> shardsById.get(vertex.id) == shard)
                .sorted(Comparator.comparingLong(VertexRow::id))
                .toList();
        long[] ids = members.stream().mapToLong(VertexRow::id).toArray();
        var writer = new ShardWriter(schema, shard, shardCount, ids);
        for (int vertex = 0; vertex < members.size(); vertex++) {
            long[] values = members.get(vertex).values;
            for (int attribute = 0; attribute < values.length; attribute++) {
                writer.setVertexAttribute(attribute, vertex, values[attribute]);
            }
        }
        for (EdgeRow edge : edges) {
            int sourceShard = shardsById.get(edge.sourceId);
            int targetShard = shardsById.get(edge.targetId);
            if (sourceShard == shard || targetShard == shard) {
                writer.addEdge(edge.sourceId, sourceShard, edge.targetId, targetShard, edge.values);
            }
        }
        return writer;
    }
}
