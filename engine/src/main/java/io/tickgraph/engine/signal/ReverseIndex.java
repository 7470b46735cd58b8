package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;

/** The sources of each vertex's incoming local edges, one element per edge. It is built at its first use. */
final class ReverseIndex {
    private final GraphShard graph;
    private final int edgeCount;

    /** Each vertex's first position in {@link #sources}, followed by the edge count. */
    private final ParityArray starts;

    private final ParityArray sources;

    ReverseIndex(GraphShard graph, ShardState state, NativeArena arena) {
        this.graph = graph;
        edgeCount = graph.getLocalEdgeCount();
        starts = new ParityArray(graph.getVertexCount() + 1, arena);
        sources = new ParityArray(edgeCount, arena);
        state.addCheckedState("reverse index, starts", starts);
        state.addCheckedState("reverse index, sources", sources);
    }

    /** Fills the row of each vertex of {@code batch} with the sources of its edges. */
    void loadSources(EdgeBatch batch, Workspace workspace) {
        if (!sources.isAllocated()) {
            buildIndex(workspace.edges);
        }
        starts.prefetchElements(batch.sources, batch.rowCount);
        int count = 0;
        for (int row = 0; row < batch.rowCount; row++) {
            int start = starts.get(batch.sources[row]);
            batch.firstEdges[row] = start;
            count += starts.get(batch.sources[row] + 1) - start;
            batch.rowStarts[row + 1] = count;
        }
        sources.prefetchElements(batch.firstEdges, batch.rowCount);
        batch.reserveTargets(count);
        batch.targetCount = count;
        int[] rows = batch.findTargetRows();
        for (int position = 0; position < count; position++) {
            int row = rows[position];
            batch.targets[position] = sources.get(batch.firstEdges[row] + position - batch.rowStarts[row]);
        }
    }

    /** Sorts the edges by target with a counting sort, which keeps parallel edges adjacent. */
    private void buildIndex(EdgeBatch batch) {
        starts.allocateElements();
        sources.allocateElements();
        int[] positions = countEdges(batch);
        int start = 0;
        for (int vertex = 0; vertex < positions.length; vertex++) {
            int count = positions[vertex];
            positions[vertex] = start;
            starts.set(vertex, start);
            start += count;
        }
        starts.set(positions.length, Objects.checkIndex(start, edgeCount + 1));
        for (int first = 0; first < positions.length; first += batch.rowCount) {
            batch.selectRange(false, first, positions.length);
            batch.loadEdges(graph);
            insertEdges(batch.targets, batch.findTargetRows(), batch.targetCount, first, positions);
        }
    }

    /** Returns the number of edges into each vertex. */
    private int[] countEdges(EdgeBatch batch) {
        int[] counts = new int[graph.getVertexCount()];
        for (int first = 0; first < counts.length; first += batch.rowCount) {
            batch.selectRange(false, first, counts.length);
            batch.loadEdges(graph);
            for (int position = 0; position < batch.targetCount; position++) {
                counts[batch.targets[position]]++;
            }
        }
        return counts;
    }

    /** Stores the source of each edge at its target's element of {@code positions}, which it increments. */
    private void insertEdges(int[] targets, int[] rows, int count, int firstSource, int[] positions) {
        for (int index = 0; index < count; index++) {
            targets[index] = positions[targets[index]]++;
        }
        for (int index = 0; index < count; index++) {
            sources.set(Objects.checkIndex(targets[index], edgeCount), firstSource + rows[index]);
        }
    }
}
