package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/**
 * Signals on their way to an inbox, as rows: consecutive edges of one source that carry the same words. Each processing
 * step is a separate loop over a batch, so that independent cache misses overlap.
 */
final class EdgeBatch {
    /** Rows per batch, chosen so that a batch of typical rows fits the first-level cache. */
    static final int TARGET_ROW_COUNT = 128;

    /** Rows per batch of incoming groups, which have few edges each. */
    static final int TARGET_GROUP_COUNT = 512;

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

    /** Java has no prefetch instruction, so rows are touched by loads; storing their sum keeps them from being removed. */
    int touchChecksum;

    private final IndexList rowsByPosition = new IndexList();
    private long[] rowOffsets = new long[0];

    /** Removes all rows and makes room for {@code rowCapacity} rows of {@code wordCount} words. */
    void reset(boolean remoteSources, int rowCapacity, int wordCount) {
        remote = remoteSources;
        singleEdgeRows = true;
        rowCount = 0;
        targetCount = 0;
        if (sources.length < rowCapacity) {
            sources = new int[rowCapacity];
            firstEdges = new int[rowCapacity];
            rowOffsets = new long[rowCapacity];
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

    /** Appends {@code count} sources, whose rows a {@code load...} method then fills. */
    void appendSources(int[] senders, int first, int count) {
        System.arraycopy(senders, first, sources, rowCount, count);
        rowCount += count;
    }

    /** Fills each row with the edges of its source that end in this shard. */
    void loadEdges(GraphShard graph) {
        if (remote) {
            measureGroups(graph);
            touchGroups(graph);
            copyGroups(graph);
        } else {
            measureLocalRows(graph);
            touchLocalRows(graph);
            copyLocalRows(graph);
        }
    }

    /** Fills each row with the boundary entries of its source instead of targets. */
    void loadBoundaryEntries(GraphShard graph) {
        int position = 0;
        for (int row = 0; row < rowCount; row++) {
            rowOffsets[row] = graph.getBoundaryOffset(sources[row]);
            position += graph.getBoundaryDegree(sources[row]);
            rowStarts[row + 1] = position;
        }
        setTargetCount(position);
        int checksum = 0;
        for (int row = 0; row < rowCount; row++) {
            checksum += graph.getBoundaryEntry(rowOffsets[row], 0);
        }
        touchChecksum = checksum;
        for (int row = 0; row < rowCount; row++) {
            graph.copyBoundaryEntries(rowOffsets[row], getRowLength(row), targets, rowStarts[row]);
        }
    }

    /** Returns the row of each target, computed without a branch on row lengths. */
    int[] computeRowsByPosition() {
        int[] rows = rowsByPosition.resize(targetCount + 1);
        Arrays.fill(rows, 0, targetCount, 0);
        for (int row = 0; row < rowCount; row++) {
            rows[getRowStart(row)] = row;
        }
        int row = 0;
        for (int position = 0; position < targetCount; position++) {
            row = Math.max(row, rows[position]);
            rows[position] = row;
        }
        return rows;
    }

    int getRowStart(int row) {
        return singleEdgeRows ? row : rowStarts[row];
    }

    long getSourceId(GraphShard graph, int row) {
        return remote ? graph.getGroupSourceId(sources[row]) : graph.getVertexId(sources[row]);
    }

    private void measureLocalRows(GraphShard graph) {
        int position = 0;
        for (int row = 0; row < rowCount; row++) {
            int vertex = sources[row];
            firstEdges[row] = graph.getLocalEdgeStart(vertex);
            rowOffsets[row] = graph.getRowOffset(vertex);
            position += graph.getLocalDegree(vertex);
            rowStarts[row + 1] = position;
        }
        setTargetCount(position);
    }

    private void touchLocalRows(GraphShard graph) {
        int checksum = 0;
        for (int row = 0; row < rowCount; row++) {
            long offset = rowOffsets[row];
            int degree = getRowLength(row);
            checksum += graph.getLocalTarget(offset, 0)
                    + graph.getLocalTarget(offset, degree >>> 1)
                    + graph.getLocalTarget(offset, degree);
        }
        touchChecksum = checksum;
    }

    private void copyLocalRows(GraphShard graph) {
        for (int row = 0; row < rowCount; row++) {
            graph.copyLocalTargets(rowOffsets[row], getRowLength(row), targets, rowStarts[row]);
        }
    }

    private void measureGroups(GraphShard graph) {
        int position = 0;
        for (int row = 0; row < rowCount; row++) {
            int group = sources[row];
            int firstEdge = graph.getIncomingEdgeStart(group);
            firstEdges[row] = firstEdge;
            position += graph.getIncomingEdgeStart(group + 1) - firstEdge;
            rowStarts[row + 1] = position;
        }
        setTargetCount(position);
    }

    private void touchGroups(GraphShard graph) {
        int checksum = 0;
        for (int row = 0; row < rowCount; row++) {
            checksum += graph.getIncomingTarget(firstEdges[row]);
        }
        touchChecksum = checksum;
    }

    private void copyGroups(GraphShard graph) {
        for (int row = 0; row < rowCount; row++) {
            graph.copyIncomingTargets(firstEdges[row], getRowLength(row), targets, rowStarts[row]);
        }
    }

    private int getRowLength(int row) {
        return rowStarts[row + 1] - rowStarts[row];
    }

    private void setTargetCount(int count) {
        singleEdgeRows = false;
        targetCount = count;
        reserveTargets(count + GraphShard.COPY_PADDING);
    }

    private void reserveTargets(int count) {
        if (targets.length < count) {
            targets = new int[count + count / 4];
        }
    }
}
