package io.tickgraph.engine.signal;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.Prefetcher;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The sources of each vertex's local or incoming cut edges, one element per edge. It is built at its first use and never
 * changes. A tick reads few elements, so each has a parity bit that is checked when it is read.
 */
final class ReverseIndex implements CheckedState {
    private final GraphShard graph;
    private final boolean remote;
    private final int edgeCount;

    /** Each vertex's first position in {@link #sources}, followed by the edge count. */
    private final NativeArray starts;

    private final NativeArray sources;
    private boolean corrupt;

    /** Creates an index of incoming groups if {@code remote}, otherwise of vertices. */
    ReverseIndex(GraphShard graph, boolean remote, NativeArena arena) {
        this.graph = graph;
        this.remote = remote;
        edgeCount = remote ? graph.getIncomingEdgeCount() : graph.getLocalEdgeCount();
        starts = new NativeArray(graph.getVertexCount() + 1, Integer.BYTES, arena);
        sources = new NativeArray(edgeCount, Integer.BYTES, arena);
    }

    /** Fills the row of each vertex of {@code batch} with the sources of its edges. */
    void loadSources(EdgeBatch batch) {
        if (!sources.isAllocated()) {
            buildIndex();
        }
        Prefetcher.getCurrent().touchElements(starts.getAddress(0), Integer.BYTES, batch.sources, 0, batch.rowCount);
        int count = 0;
        for (int row = 0; row < batch.rowCount; row++) {
            int start = readElement(starts, batch.sources[row]);
            batch.firstEdges[row] = start;
            count += readElement(starts, batch.sources[row] + 1) - start;
            batch.rowStarts[row + 1] = count;
        }
        Prefetcher.getCurrent()
                .touchElements(sources.getAddress(0), Integer.BYTES, batch.firstEdges, 0, batch.rowCount);
        batch.reserveTargets(count);
        batch.targetCount = count;
        int[] rows = batch.findTargetRows();
        for (int position = 0; position < count; position++) {
            int row = rows[position];
            batch.targets[position] = readElement(sources, batch.firstEdges[row] + position - batch.rowStarts[row]);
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

    @Override
    public boolean isIntact() {
        return !corrupt;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (sources.isAllocated()) {
            int index = (int) (bitIndex / Integer.SIZE % (graph.getVertexCount() + 1L + edgeCount));
            NativeArray array = index < edgeCount ? sources : starts;
            index -= index < edgeCount ? 0 : edgeCount;
            array.put(index, array.get(index) ^ (1L << (bitIndex % Integer.SIZE)));
        }
    }

    /** Sorts the edges by target with a counting sort, which keeps parallel edges adjacent. */
    private void buildIndex() {
        starts.ensureAllocated();
        sources.ensureAllocated();
        int sourceCount = remote ? graph.getGroupCount() : graph.getVertexCount();
        for (int source = 0; source < sourceCount; source++) {
            countEdges(source);
        }
        int end = 0;
        for (int vertex = 0; vertex <= graph.getVertexCount(); vertex++) {
            end += UnsafeApi.getInt(starts.getAddress(vertex));
            UnsafeApi.putInt(starts.getAddress(vertex), end);
        }
        for (int source = sourceCount - 1; source >= 0; source--) {
            insertEdges(source);
        }
        for (int vertex = 0; vertex <= graph.getVertexCount(); vertex++) {
            UnsafeApi.putInt(starts.getAddress(vertex), addParity(UnsafeApi.getInt(starts.getAddress(vertex))));
        }
    }

    private void countEdges(int source) {
        for (int edge = getEdgeStart(source), end = getEdgeStart(source + 1); edge < end; edge++) {
            long address = getStartAddress(source, edge);
            UnsafeApi.putInt(address, UnsafeApi.getInt(address) + 1);
        }
    }

    private void insertEdges(int source) {
        for (int edge = getEdgeStart(source), end = getEdgeStart(source + 1); edge < end; edge++) {
            long address = getStartAddress(source, edge);
            int position = Objects.checkIndex(UnsafeApi.getInt(address) - 1, edgeCount);
            UnsafeApi.putInt(address, position);
            UnsafeApi.putInt(sources.getAddress(position), addParity(source));
        }
    }

    private long getStartAddress(int source, int edge) {
        return starts.getAddress(Objects.checkIndex(getTarget(source, edge), graph.getVertexCount()));
    }

    private int getEdgeStart(int source) {
        return remote ? graph.getIncomingEdgeStart(source) : graph.getLocalEdgeStart(source);
    }

    private int getTarget(int source, int edge) {
        return remote
                ? graph.getIncomingTarget(edge)
                : graph.getLocalTarget(graph.getRowOffset(source), edge - graph.getLocalEdgeStart(source));
    }

    private static int addParity(int value) {
        return value | (Integer.bitCount(value) << (Integer.SIZE - 1));
    }

    private int readElement(NativeArray array, int index) {
        int element = UnsafeApi.getInt(array.getAddress(index));
        if ((Integer.bitCount(element) & 1) != 0) {
            corrupt = true;
            throw new CorruptStateException(graph.getShardIndex(), "reverse index");
        }
        return element & Integer.MAX_VALUE;
    }
}
