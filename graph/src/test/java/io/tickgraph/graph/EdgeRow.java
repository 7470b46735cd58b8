package io.tickgraph.graph;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** One directed edge by user ids, with its raw attribute values. */
public record EdgeRow(long sourceId, long targetId, List<Long> values) {
    static final Comparator<EdgeRow> CANONICAL_ORDER = Comparator.comparingLong(EdgeRow::sourceId)
            .thenComparingLong(EdgeRow::targetId)
            .thenComparing(EdgeRow::toValueArray, Arrays::compare);

    /** Returns every vertex's edges in cursor order, ascending by source id. */
    public static List<EdgeRow> readEdges(GraphSchema schema, List<GraphShard> shards) {
        var edges = new ArrayList<EdgeRow>();
        for (GraphShard shard : shards) {
            var cursor = new OutEdgeCursor(shard);
            for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
                cursor.resetToVertex(vertex);
                while (cursor.advanceEdge()) {
                    edges.add(new EdgeRow(
                            shard.getVertexId(vertex),
                            cursor.getTargetId(),
                            readValues(schema, shard, cursor.getEdge())));
                }
            }
        }
        edges.sort(Comparator.comparingLong(EdgeRow::sourceId));
        return edges;
    }

    static List<Long> readValues(GraphSchema schema, GraphShard shard, int edge) {
        return IntStream.range(0, schema.edgeAttributes().size())
                .mapToObj(attribute -> shard.getEdgeAttribute(attribute).getLong(edge))
                .toList();
    }

    long[] toValueArray() {
        return values.stream().mapToLong(Long::longValue).toArray();
    }
}
