package io.tickgraph.graph;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Copies a graph into a single shard, on the heap. */
public final class ShardMerger {
    private final Graph graph;
    private final GraphSchema schema;
    private final long[] vertexIds;
    private final ShardWriter writer;

    private ShardMerger(Graph graph) {
        this.graph = graph;
        schema = graph.getManifest().schema();
        vertexIds = graph.getShards().stream()
                .flatMapToLong(
                        shard -> IntStream.range(0, shard.getVertexCount()).mapToLong(shard::getVertexId))
                .sorted()
                .toArray();
        writer = new ShardWriter(schema, 0, 1, vertexIds);
    }

    public static long estimateHeapBytes(GraphManifest graph) {
        return graph.edgeCount()
                        * (32L
                                + 2L
                                        * Long.BYTES
                                        * graph.schema().edgeAttributes().size())
                + graph.vertexCount()
                        * (64L
                                + (long) Long.BYTES
                                        * graph.schema().vertexAttributes().size());
    }

    /** Returns the manifest of the copy, which has the same content hash and origin. */
    public static GraphManifest writeMergedGraph(Graph graph, Path directory) throws IOException {
        var merger = new ShardMerger(graph);
        TextIdManifest idManifest = graph.getManifest().textIds();
        var textIds = new GraphWriter.TextIds(
                idManifest.files().size(),
                idManifest.reassignedNumbers(),
                (index, output) -> graph.getIdDictionary().getFile(index).copyTo(output));
        GraphManifest merged = GraphWriter.writeGraph(
                directory,
                merger.schema,
                1,
                1,
                (_, output) -> merger.writeShard(output),
                textIds,
                graph.getManifest().origin());
        if (!merged.contentHash().equals(graph.getManifest().contentHash())) {
            throw new IllegalStateException("The merged graph has contentHash=" + merged.contentHash() + ", expected "
                    + graph.getManifest().contentHash());
        }
        return merged;
    }

    private ShardStatistics writeShard(OutputStream output) throws IOException {
        writer.reserveLocalEdges(Math.toIntExact(graph.getManifest().edgeCount()));
        graph.getShards().forEach(this::copyShard);
        return writer.writeTo(output);
    }

    private void copyShard(GraphShard shard) {
        var edges = new OutEdgeCursor(shard);
        long[] edgeValues = new long[schema.edgeAttributes().size()];
        for (int vertex = 0; vertex < shard.getVertexCount(); vertex++) {
            int source = findMergedVertex(shard.getVertexId(vertex));
            for (int index = 0; index < schema.vertexAttributes().size(); index++) {
                writer.setVertexAttribute(
                        index, source, shard.getVertexAttribute(index).getLong(vertex));
            }
            for (edges.resetToVertex(vertex); edges.advanceEdge(); ) {
                // An undirected edge is in the rows of both endpoints, and the writer derives the reverse direction.
                if (schema.directed() || vertexIds[source] <= edges.getTargetId()) {
                    Arrays.setAll(
                            edgeValues, index -> shard.getEdgeAttribute(index).getLong(edges.getEdge()));
                    writer.addLocalEdge(source, findMergedVertex(edges.getTargetId()), edgeValues);
                }
            }
        }
    }

    private int findMergedVertex(long id) {
        return Arrays.binarySearch(vertexIds, id);
    }
}
