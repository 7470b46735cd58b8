package io.tickgraph.engine.selection;

import io.tickgraph.api.Selection;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** The vertices of a shard, sorted by {@link Selection#computeCohort}. It is built on first use. */
final class CohortIndex {
    private static final int VERTICES_START = Selection.COHORT_COUNT + 1;

    private final GraphShard graph;

    /** The start of each cohort in this array, the end of the last, then the vertices. */
    final CheckedArray entries;

    CohortIndex(GraphShard graph, NativeArena arena) {
        this.graph = graph;
        entries = new CheckedArray(VERTICES_START + graph.getVertexCount(), Integer.BYTES, arena);
        entries.enableAccessTracking();
    }

    /** Replaces the content of {@code vertices} with those of {@code cohort}, ascending. */
    void listVertices(int cohort, IndexList vertices) {
        // Fault injection can allocate the array before it is sorted.
        if (!entries.isAllocated() || entries.getAndMark(0) == 0) {
            sortVertices();
        }
        int start = (int) entries.getAndMark(cohort);
        int end = (int) entries.getAndMark(cohort + 1);
        // A corrupt entry must not become an address.
        Objects.checkFromToIndex(start, end, VERTICES_START + graph.getVertexCount());
        entries.markAccessed(start, end);
        int[] values = vertices.resize(end - start);
        UnsafeApi.copyMemory(
                null,
                entries.getAddress(start),
                values,
                NativeMemory.INT_ARRAY_OFFSET,
                (long) (end - start) * Integer.BYTES);
        int maxVertex = graph.getVertexCount() - 1;
        int signs = 0;
        for (int index = 0; index < end - start; index++) {
            signs |= values[index] | (maxVertex - values[index]);
        }
        if (signs < 0) {
            throw new IndexOutOfBoundsException("A vertex of cohort=" + cohort + " is outside 0.." + maxVertex);
        }
    }

    private void sortVertices() {
        entries.ensureAllocated();
        int[] starts = new int[VERTICES_START];
        for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
            starts[Selection.computeCohort(graph.getVertexId(vertex)) + 1]++;
        }
        for (int cohort = 0; cohort < starts.length; cohort++) {
            starts[cohort] += cohort == 0 ? VERTICES_START : starts[cohort - 1];
            entries.set(cohort, starts[cohort]);
        }
        for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
            entries.set(starts[Selection.computeCohort(graph.getVertexId(vertex))]++, vertex);
        }
    }
}
