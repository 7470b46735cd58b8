package io.tickgraph.graph.importer;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.GraphSchema;
import io.tickgraph.graph.spill.Endpoints;
import io.tickgraph.graph.spill.RecordStore;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.LongAdder;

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
    private static final VarHandle INT_ELEMENT = MethodHandles.arrayElementVarHandle(int[].class);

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
        int[] degrees = new int[vertices.length];
        var selfLoopCount = new LongAdder();
        var descendingCount = new LongAdder();
        var symmetryChecksum = new LongAdder();
        int width = edges.getStore().getWidth();
        edges.updateRecords(words -> {
            // This loop has no atomic operation, so that its cache misses overlap.
            for (int offset = 0; offset < words.length; offset += width) {
                words[offset] = Endpoints.packEndpoints(
                        vertices[Endpoints.getSource(words[offset])], vertices[Endpoints.getTarget(words[offset])]);
            }
            long checksum = 0;
            long descending = 0;
            for (int offset = 0; offset < words.length; offset += width) {
                int source = Endpoints.getSource(words[offset]);
                int target = Endpoints.getTarget(words[offset]);
                INT_ELEMENT.getAndAdd(degrees, source, 1);
                if (source == target) {
                    selfLoopCount.increment();
                } else {
                    INT_ELEMENT.getAndAdd(degrees, target, 1);
                }
                descending += source > target ? 1 : 0;
                checksum += Hashing.mix64(words[offset])
                        - Hashing.mix64(Endpoints.packEndpoints(/* source= */ target, /* target= */ source));
            }
            symmetryChecksum.add(checksum);
            descendingCount.add(descending);
        });
        boolean hasDescendingEdge = descendingCount.sum() > 0;
        return new ParsedGraph(
                new GraphSchema(directed, people.getAttributes(), edges.getAttributes()),
                numbering.ids(),
                degrees,
                people.getStore(),
                edges.getStore(),
                selfLoopCount.sum(),
                hasDescendingEdge && symmetryChecksum.sum() == 0,
                hasDescendingEdge);
    }
}
