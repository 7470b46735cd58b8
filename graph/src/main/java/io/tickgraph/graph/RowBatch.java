package io.tickgraph.graph;

import java.util.Objects;

/**
 * A reusable copy of the rows of many sources of a {@link GraphShard}, in exposed arrays.
 *
 * <p>Loading rows is bound by cache misses, and Java has no prefetch instruction. So each load is preceded by a loop
 * that only touches the cache lines: with few instructions per miss, many misses are in flight at once.
 */
public class RowBatch {
    private static final int CACHE_LINE_SHIFT = 6;
    private static final int LONG_BLOCK_LENGTH = 16;
    private static final int SHORT_BLOCK_LENGTH = 4;
    private static final long RECORD_PAIR_SPAN_BYTES = 2 * GraphShard.VERTEX_RECORD_BYTES - Long.BYTES;

    /** The rest of a longer row is left to the hardware prefetcher. */
    private static final int MAX_TOUCHED_LINE_COUNT = 4;

    public int rowCount;
    public int targetCount;

    /** The vertex or group of each row. */
    public int[] sources = new int[0];

    public int[] firstEdges = new int[0];

    /** The position of each row's first target, followed by {@link #targetCount}. */
    public int[] rowStarts = new int[1];

    public int[] targets = new int[0];

    /** The sum of the touched bytes. Storing it keeps the compiler from removing the loads. */
    int touchChecksum;

    private long[] rowOffsets = new long[0];
    private int[] lines = new int[0];

    /** Makes room for {@code rowCapacity} rows and as many targets. The content is lost if the arrays grow. */
    public final void reserveRows(int rowCapacity) {
        if (sources.length < rowCapacity) {
            sources = new int[rowCapacity];
            firstEdges = new int[rowCapacity];
            rowStarts = new int[rowCapacity + 1];
            rowOffsets = new long[rowCapacity];
            lines = new int[rowCapacity * MAX_TOUCHED_LINE_COUNT];
        }
        reserveTargets(rowCapacity);
    }

    /** Makes room for {@code count} targets. The content is lost if the array grows. */
    public final void reserveTargets(int count) {
        if (targets.length - LONG_BLOCK_LENGTH < count) {
            targets = new int[count + count / 4 + LONG_BLOCK_LENGTH];
        }
    }

    /** Appends {@code count} sources, whose rows a {@code load...} method then fills. */
    public final void appendSources(int[] values, int first, int count) {
        System.arraycopy(values, first, sources, rowCount, count);
        rowCount += count;
    }

    /** Loads the targets of the local edges of the sources, which are vertices. */
    public final void loadLocalEdges(GraphShard shard) {
        touchChecksum = shard.vertexRecords.touchElements(
                sources, isSequential() ? 0 : rowCount, GraphShard.VERTEX_RECORD_BYTES, RECORD_PAIR_SPAN_BYTES);
        int position = 0;
        for (int row = 0; row < rowCount; row++) {
            int vertex = sources[row];
            int firstEdge = shard.getLocalEdgeStart(vertex);
            position += shard.getLocalEdgeStart(vertex + 1) - firstEdge;
            setRow(
                    row,
                    firstEdge,
                    GraphShard.computeRowOffset(firstEdge, shard.getBoundaryEntryStart(vertex)),
                    position);
        }
        touchRows(shard.rows, GraphShard.TARGET_BYTES, LONG_BLOCK_LENGTH);
        for (int row = 0; row < rowCount; row++) {
            shard.rows.copyElements(
                    rowOffsets[row],
                    GraphShard.TARGET_BYTES,
                    getRowLength(row),
                    LONG_BLOCK_LENGTH,
                    targets,
                    rowStarts[row]);
        }
    }

    /** Loads the targets of the incoming cut edges of the sources, which are strictly ascending groups. */
    public final void loadIncomingEdges(GraphShard shard) {
        touchChecksum = shard.groupEdgeStarts.touchElements(sources, isSequential() ? 0 : rowCount, Integer.BYTES, 0);
        int position = 0;
        for (int row = 0; row < rowCount; row++) {
            int group = sources[row];
            int firstEdge = shard.getIncomingEdgeStart(group);
            position += shard.getIncomingEdgeStart(group + 1) - firstEdge;
            setRow(row, firstEdge, shard.getIncomingTargetOffset(firstEdge), position);
        }
        touchRows(shard.incomingTargets, GraphShard.TARGET_BYTES, SHORT_BLOCK_LENGTH);
        if (rowCount > 0 && sources[rowCount - 1] - sources[0] == rowCount - 1) {
            // Consecutive groups are adjacent in the file.
            shard.incomingTargets.copyElements(
                    rowOffsets[0], GraphShard.TARGET_BYTES, targetCount, LONG_BLOCK_LENGTH, targets, 0);
            return;
        }
        for (int row = 0; row < rowCount; row++) {
            shard.incomingTargets.copyElements(
                    rowOffsets[row],
                    GraphShard.TARGET_BYTES,
                    getRowLength(row),
                    SHORT_BLOCK_LENGTH,
                    targets,
                    rowStarts[row]);
        }
    }

    /** Loads the boundary entries of the sources, which are vertices, instead of targets. */
    public final void loadBoundaryEntries(GraphShard shard) {
        touchChecksum = shard.vertexRecords.touchElements(
                sources, isSequential() ? 0 : rowCount, GraphShard.VERTEX_RECORD_BYTES, RECORD_PAIR_SPAN_BYTES);
        int position = 0;
        for (int row = 0; row < rowCount; row++) {
            position += shard.getBoundaryDegree(sources[row]);
            setRow(row, 0, shard.getBoundaryOffset(sources[row]), position);
        }
        touchRows(shard.rows, GraphShard.BOUNDARY_ENTRY_BYTES, SHORT_BLOCK_LENGTH);
        for (int row = 0; row < rowCount; row++) {
            shard.rows.copyElements(
                    rowOffsets[row],
                    GraphShard.BOUNDARY_ENTRY_BYTES,
                    getRowLength(row),
                    SHORT_BLOCK_LENGTH,
                    targets,
                    rowStarts[row]);
        }
    }

    /** Prefetches the first and the last value of each row in an edge attribute column. */
    public final void touchEdgeValues(Column column) {
        int checksum = 0;
        for (int row = 0; row < rowCount; row++) {
            checksum += column.touchValue(firstEdges[row]) + column.touchValue(firstEdges[row] + getRowLength(row));
        }
        touchChecksum = checksum;
    }

    public final int getRowLength(int row) {
        return rowStarts[row + 1] - rowStarts[row];
    }

    /** Returns whether the ascending sources are so dense that the hardware prefetcher suffices. */
    private boolean isSequential() {
        return rowCount == 0 || sources[rowCount - 1] - sources[0] < 2 * rowCount;
    }

    private void setRow(int row, int firstEdge, long offset, int endPosition) {
        firstEdges[row] = firstEdge;
        rowOffsets[row] = offset;
        rowStarts[row + 1] = endPosition;
    }

    /** Makes room for the rows and touches the lines that {@link Section#copyElements} will read. */
    private void touchRows(Section section, int elementBytes, int blockLength) {
        targetCount = (int) Objects.checkIndex(rowStarts[rowCount], section.maxOffset());
        reserveTargets(targetCount);
        if (isSequential()) {
            return;
        }
        int lastLine = (int) (section.maxOffset() >>> CACHE_LINE_SHIFT);
        int lineCount = 0;
        for (int row = 0; row < rowCount; row++) {
            long copiedBytes = (long) ((getRowLength(row) + blockLength - 1) & -blockLength) * elementBytes;
            int firstLine = (int) (rowOffsets[row] >>> CACHE_LINE_SHIFT);
            for (int line = 0; line < MAX_TOUCHED_LINE_COUNT; line++) {
                lines[lineCount + line] = firstLine + line;
            }
            int endLine = Math.min(lastLine, (int) ((rowOffsets[row] + copiedBytes) >>> CACHE_LINE_SHIFT)) + 1;
            lineCount += Math.min(MAX_TOUCHED_LINE_COUNT, endLine - firstLine);
        }
        touchChecksum += section.touchElements(lines, lineCount, 1L << CACHE_LINE_SHIFT, 0);
    }
}
