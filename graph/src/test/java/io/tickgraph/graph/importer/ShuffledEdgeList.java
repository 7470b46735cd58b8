package io.tickgraph.graph.importer;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.Graph;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.OutEdgeCursor;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;

/** Exports a generated graph as CSV in which neither the ids nor the order of the rows reveal the regions. */
public final class ShuffledEdgeList {
    private static final int ID_BITS = 30;
    private static final int BUFFER_LENGTH = 1 << 16;

    private ShuffledEdgeList() {}

    /** Writes the edges of the graph in the directory {@code arguments[0]} to standard output, for benchmarks. */
    public static void main(String[] arguments) throws IOException {
        try (Graph graph = Graph.open(Path.of(arguments[0]))) {
            writeEdges(graph, System.out);
        }
    }

    /** A bijection on the ids below 2^30. */
    static long shuffleId(long id) {
        long value = id;
        for (int round = 0; round < 3; round++) {
            value = (value * Hashing.GAMMA + 1) & ((1L << ID_BITS) - 1);
            value ^= value >>> (ID_BITS / 2);
        }
        return value;
    }

    static void writeEdges(Graph graph, OutputStream output) throws IOException {
        var text = new StringBuilder("source,target\n");
        int maxVertexCount = graph.getShards().stream()
                .mapToInt(GraphShard::getVertexCount)
                .max()
                .orElseThrow();
        for (int vertex = 0; vertex < maxVertexCount; vertex++) {
            for (GraphShard shard : graph.getShards()) {
                if (vertex < shard.getVertexCount()) {
                    appendEdges(shard, vertex, text);
                }
            }
            if (text.length() > BUFFER_LENGTH || vertex == maxVertexCount - 1) {
                output.write(text.toString().getBytes(StandardCharsets.UTF_8));
                text.setLength(0);
            }
        }
        output.flush();
    }

    private static void appendEdges(GraphShard shard, int vertex, StringBuilder text) {
        long sourceId = shuffleId(shard.getVertexId(vertex));
        var cursor = new OutEdgeCursor(shard);
        cursor.resetToVertex(vertex);
        while (cursor.advanceEdge()) {
            long targetId = shuffleId(cursor.getTargetId());
            if (sourceId <= targetId) {
                text.append(sourceId).append(',').append(targetId).append('\n');
            }
        }
    }
}
