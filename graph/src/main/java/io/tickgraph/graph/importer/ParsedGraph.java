package io.tickgraph.graph.importer;

import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.spill.Endpoints;
import io.tickgraph.graph.spill.RecordStore;
import java.io.IOException;

/**
 * The input after parsing, with vertices numbered in ascending order of their ids.
 *
 * @param degrees the number of edges at each vertex, in either direction
 * @param listsBothDirections whether every row (a, b) has a matching row (b, a), judged by a 64-bit checksum
 * @param hasDescendingEdge whether any row has a source id above its target id
 */
record ParsedGraph(
        GraphSchema schema,
        long[] ids,
        int[] degrees,
        RecordStore people,
        RecordStore edges,
        long selfLoopCount,
        boolean listsBothDirections,
        boolean hasDescendingEdge) {

    /** Rewrites the records with final vertex indexes and category codes. */
    static ParsedGraph renumberRecords(
            VertexIndex.Numbering numbering, AttributeRecords people, AttributeRecords edges, boolean directed)
            throws IOException {
        int[] vertices = numbering.vertices();
        people.updateRecords(words -> {
            for (int offset = 0;
                    offset < words.length;
                    offset += people.getStore().getWidth()) {
                words[offset] = vertices[(int) words[offset]];
            }
        });
        var statistics = new EdgeStatistics(vertices.length);
        int width = edges.getStore().getWidth();
        edges.updateRecords(words -> {
            // This loop has no atomic operation, so that its cache misses overlap.
            for (int offset = 0; offset < words.length; offset += width) {
                words[offset] = Endpoints.packEndpoints(
                        vertices[Endpoints.getSource(words[offset])], vertices[Endpoints.getTarget(words[offset])]);
            }
            statistics.addRecords(words, width);
        });
        return new ParsedGraph(
                new GraphSchema(directed, people.getAttributes(), edges.getAttributes()),
                numbering.ids(),
                statistics.getDegrees(),
                people.getStore(),
                edges.getStore(),
                statistics.getSelfLoopCount(),
                statistics.listsBothDirections(),
                statistics.hasDescendingEdge());
    }
}
