package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;

/** The sources of each vertex's local or incoming cut edges, one element per edge. It is built at its first use. */
final class ReverseIndex {
    private final GraphShard graph;
    private final boolean remote;
    private final int edgeCount;

    /** Each vertex's first position in {@link #sources}, followed by the edge count. */
    private final ParityArray starts;

    private final ParityArray sources;

    /** Creates an index of incoming groups if {@code remote}, otherwise of vertices. */
    ReverseIndex(GraphShard graph, boolean remote, ShardState state, NativeArena arena) {
        this.graph = graph;
        this.remote = remote;
        edgeCount = remote ? graph.getIncomingEdgeCount() : graph.getLocalEdgeCount();
        starts = new ParityArray(graph.getVertexCount() + 1, arena);
        sources = new ParityArray(edgeCount, arena);
        String name = remote ? "reverse index of cut edges" : "reverse index of local edges";
        state.addCheckedState(name + ", starts", starts);
        state.addCheckedState(name + ", sources", sources);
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

    /** Sets the first edge of each row of {@code batch}, which has all edges from its source to one target. */
    void findFirstEdges(EdgeBatch batch) {
        int[] firstEdges = batch.firstEdges;
        for (int row = 0; row < batch.rowCount; row++) {
            firstEdges[row] = getEdgeStart(batch.sources[row]);
        }
        for (int row = 0; row < batch.rowCount; row++) {
            int source = batch.sources[row];
            int low = firstEdges[row];
            for (int high = getEdgeStart(source + 1) - 1; low < high; ) {
                int middle = (low + high) >>> 1;
                if (getTarget(source, middle) < batch.targets[batch.rowStarts[row]]) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            firstEdges[row] = low;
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
        int sourceCount = remote ? graph.getGroupCount() : graph.getVertexCount();
        for (int first = 0; first < sourceCount; first += batch.rowCount) {
            batch.selectRange(remote, first, sourceCount);
            batch.loadEdges(graph);
            insertEdges(batch.targets, batch.findTargetRows(), batch.targetCount, first, positions);
        }
    }

    /** Returns the number of edges into each vertex. */
    private int[] countEdges(EdgeBatch batch) {
        int[] counts = new int[graph.getVertexCount()];
        for (int edge = 0; remote && edge < edgeCount; edge++) {
            counts[graph.getIncomingTarget(graph.getLocalEdgeCount() + edge)]++;
        }
        for (int first = 0; !remote && first < counts.length; first += batch.rowCount) {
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

    private int getEdgeStart(int source) {
        return remote ? graph.getIncomingEdgeStart(source) : graph.getLocalEdgeStart(source);
    }

    private int getTarget(int source, int edge) {
        return remote
                ? graph.getIncomingTarget(edge)
                : graph.getLocalTarget(graph.getRowOffset(source), edge - graph.getLocalEdgeStart(source));
    }
}
