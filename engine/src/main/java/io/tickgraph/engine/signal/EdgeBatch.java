package io.tickgraph.engine.signal;

import io.tickgraph.graph.GraphShard;

/**
 * Signals on their way to an inbox, as rows: consecutive edges of one source that carry the same words. Each processing
 * step is a separate loop over a batch, so that independent cache misses overlap.
 */
final class EdgeBatch {
    static final int TARGET_ROW_COUNT = 128;

    /** Whether the sources are groups of incoming cut edges instead of local vertices. */
    boolean remote;

    /** Whether row {@code i} has exactly {@code targets[i]}; {@link #rowStarts} and {@link #firstEdges} are then unset. */
    boolean singleEdgeRows;

    int rowCount;
    int targetCount;
    int[] sources = new int[0];
    int[] firstEdges = new int[0];

    /** The position of each row's first target, followed by {@link #targetCount}. */
    int[] rowStarts = new int[1];

    int[] targets = new int[0];

    /** The words of all rows, row by row. */
    long[] words = new long[0];

    /** Removes all rows and makes room for {@code rowCapacity} rows of {@code wordCount} words. */
    void reset(boolean remoteSources, int rowCapacity, int wordCount) {
        remote = remoteSources;
        singleEdgeRows = true;
        rowCount = 0;
        targetCount = 0;
        if (sources.length < rowCapacity) {
            sources = new int[rowCapacity];
            firstEdges = new int[rowCapacity];
            rowStarts = new int[rowCapacity + 1];
        }
        if (words.length < rowCapacity * wordCount) {
            words = new long[rowCapacity * wordCount];
        }
        reserveTargets(rowCapacity);
    }

    /** Appends a row of one edge and returns its index. */
    int appendEdge(int source, int target) {
        int row = rowCount;
        sources[row] = source;
        targets[row] = target;
        rowCount = row + 1;
        targetCount = row + 1;
        return row;
    }

    /** Replaces the rows with all edges of {@code senders[first..first + count)} that end in this shard. */
    void loadRows(GraphShard graph, int[] senders, int first, int count) {
        System.arraycopy(senders, first, sources, 0, count);
        rowCount = count;
        singleEdgeRows = false;
        int position = 0;
        for (int row = 0; row < count; row++) {
            int source = sources[row];
            firstEdges[row] = remote ? graph.getIncomingEdgeStart(source) : graph.getLocalEdgeStart(source);
            position += (remote ? graph.getIncomingEdgeStart(source + 1) : graph.getLocalEdgeStart(source + 1))
                    - firstEdges[row];
            rowStarts[row + 1] = position;
        }
        targetCount = position;
        reserveTargets(position);
        for (int row = 0; row < count; row++) {
            long rowOffset = remote ? 0 : graph.getRowOffset(sources[row]);
            int start = rowStarts[row];
            int degree = rowStarts[row + 1] - start;
            for (int index = 0; index < degree; index++) {
                targets[start + index] = remote
                        ? graph.getIncomingTarget(firstEdges[row] + index)
                        : graph.getLocalTarget(rowOffset, index);
            }
        }
    }

    int getRowStart(int row) {
        return singleEdgeRows ? row : rowStarts[row];
    }

    long getSourceId(GraphShard graph, int row) {
        return remote ? graph.getGroupSourceId(sources[row]) : graph.getVertexId(sources[row]);
    }

    private void reserveTargets(int count) {
        if (targets.length < count) {
            targets = new int[count + count / 4];
        }
    }
}
