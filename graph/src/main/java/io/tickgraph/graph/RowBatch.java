package io.tickgraph.graph;

import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * A reusable copy of the rows of many sources of a {@link GraphShard}, in exposed arrays.
 *
 * <p>Loading rows is bound by cache misses, and Java has no prefetch instruction. So each load is preceded by a loop
 * that only touches the cache lines: with few instructions per miss, many misses are in flight at once. Rows are copied
 * in whole blocks, which makes the number of iterations predictable; the next row overwrites the surplus.
 */
public class RowBatch {
    private static final int CACHE_LINE_SHIFT = 6;
    private static final int LOCAL_BLOCK_LENGTH = 16;
    private static final int BOUNDARY_BLOCK_LENGTH = 4;
    private static final int INCOMING_BLOCK_LENGTH = 2;
    private static final long RECORD_PAIR_SPAN_BYTES = 2 * GraphShard.VERTEX_RECORD_BYTES - Long.BYTES;

    /** The rest of a longer row is left to the hardware prefetcher. */
    private static final int MAX_TOUCHED_LINE_COUNT = 4;

    public int rowCount;
    public int targetCount;

    /** The vertex or group of each row. */
    public int[] sources = new int[0];

    public int[] firstEdges = new int[0];

    /** The out-degree of each source. Only {@link #loadBoundaryEntries} sets it. */
    public int[] outDegrees = new int[0];

    /** The position of each row's first target, followed by {@link #targetCount}. */
    public int[] rowStarts = new int[1];

    public int[] targets = new int[0];

    /** The row of each target. Only {@link #loadIncomingEdges} and {@link #loadBoundaryEntries} set it. */
    public int[] targetRows = new int[0];

    /** The sum of the touched bytes. Storing it keeps the compiler from removing the loads. */
    int touchChecksum;

    private long[] rowOffsets = new long[0];
    private int[] lines = new int[0];

    /** Ensures capacity for {@code rowCapacity} rows and as many targets. The content is lost if the arrays grow. */
    public final void reserveRows(int rowCapacity) {
        if (sources.length < rowCapacity) {
            sources = new int[rowCapacity];
            firstEdges = new int[rowCapacity];
            outDegrees = new int[rowCapacity];
            rowStarts = new int[rowCapacity + 1];
            rowOffsets = new long[rowCapacity];
            lines = new int[rowCapacity * MAX_TOUCHED_LINE_COUNT];
        }
        reserveTargets(rowCapacity);
    }

    /** Ensures capacity for {@code count} targets. The content is lost if the array grows. */
    public final void reserveTargets(int count) {
        if (targets.length - LOCAL_BLOCK_LENGTH < count) {
            targets = new int[count + count / 4 + LOCAL_BLOCK_LENGTH];
            targetRows = new int[targets.length];
        }
    }

    /** Appends {@code count} sources, whose rows a {@code load...} method then fills. */
    public final void appendSources(int[] values, int first, int count) {
        System.arraycopy(values, first, sources, rowCount, count);
        rowCount += count;
    }

    /** Loads the targets of the local edges of the sources, which are vertices. */
    public final void loadLocalEdges(GraphShard shard) {
        locateLocalRows(shard, LOCAL_BLOCK_LENGTH);
        reserveTargets(targetCount);
        for (int row = 0; row < rowCount; row++) {
            shard.rows.copyElements(
                    rowOffsets[row],
                    GraphShard.TARGET_BYTES,
                    getRowLength(row),
                    LOCAL_BLOCK_LENGTH,
                    targets,
                    rowStarts[row]);
        }
    }

    /** Loads the targets of the incoming cut edges of the sources, which are groups. */
    public final void loadIncomingEdges(GraphShard shard) {
        Section edgeStarts = shard.groupEdgeStarts;
        touchChecksum = edgeStarts.touchElements(sources, countScatteredRows(), Integer.BYTES, 0);
        long position = 0;
        for (int row = 0; row < rowCount; row++) {
            long bounds = edgeStarts.getLong((long) sources[row] * Integer.BYTES);
            int firstEdge = (int) bounds;
            position += Integer.toUnsignedLong((int) (bounds >>> Integer.SIZE) - firstEdge);
            firstEdges[row] = shard.getLocalEdgeCount() + firstEdge;
            setRow(row, (long) firstEdge * GraphShard.TARGET_BYTES, position);
        }
        Section section = shard.incomingTargets;
        touchShortRows(section, position, INCOMING_BLOCK_LENGTH * GraphShard.TARGET_BYTES);
        for (int row = 0; row < rowCount; row++) {
            copyShortRow(section, row, GraphShard.TARGET_BYTES, INCOMING_BLOCK_LENGTH);
        }
    }

    /** Loads the boundary entries of the sources, which are vertices, instead of targets. */
    public final void loadBoundaryEntries(GraphShard shard) {
        touchRecords(shard);
        long position = 0;
        for (int row = 0; row < rowCount; row++) {
            long record = getRecordAddress(shard, row);
            long entryCount = getRecordDifference(record, GraphShard.ENTRY_START_OFFSET);
            position += entryCount;
            outDegrees[row] = (int)
                    (getRecordDifference(record, 0) + getRecordDifference(record, GraphShard.OUTGOING_START_OFFSET));
            long offset = GraphShard.computeRowOffset(
                    UnsafeApi.getInt(record + GraphShard.VERTEX_RECORD_BYTES),
                    UnsafeApi.getInt(record + GraphShard.ENTRY_START_OFFSET));
            // An empty row gets offset 0, which spares its cache miss.
            setRow(row, offset & (-entryCount >> (Long.SIZE - 1)), position);
        }
        Section section = shard.rows;
        touchShortRows(section, position, BOUNDARY_BLOCK_LENGTH * GraphShard.BOUNDARY_ENTRY_BYTES);
        for (int row = 0; row < rowCount; row++) {
            copyShortRow(section, row, GraphShard.BOUNDARY_ENTRY_BYTES, BOUNDARY_BLOCK_LENGTH);
        }
    }

    /** Prefetches the first and the last value of each row in the edge attributes with a bit in {@code attributeMask}. */
    public final void touchEdgeValues(GraphShard shard, long attributeMask) {
        for (long bits = attributeMask; bits != 0; bits &= bits - 1) {
            int attributeIndex = Long.numberOfTrailingZeros(bits);
            if (attributeIndex < shard.getEdgeAttributeCount()) {
                touchColumn(shard.getEdgeAttribute(attributeIndex));
            }
        }
    }

    private void touchColumn(Column column) {
        int checksum = 0;
        for (int row = 0; row < rowCount; row++) {
            checksum += column.touchValue(firstEdges[row]) + column.touchValue(firstEdges[row] + getRowLength(row));
        }
        touchChecksum = checksum;
    }

    public final int getRowLength(int row) {
        return rowStarts[row + 1] - rowStarts[row];
    }

    /** Returns the row count, or 0 if the ascending sources are so dense that the hardware prefetcher suffices. */
    private int countScatteredRows() {
        return rowCount == 0 || Math.abs(sources[rowCount - 1] - sources[0]) < 2 * rowCount ? 0 : rowCount;
    }

    private void touchRecords(GraphShard shard) {
        touchChecksum = shard.vertexRecords.touchElements(
                sources, countScatteredRows(), GraphShard.VERTEX_RECORD_BYTES, RECORD_PAIR_SPAN_BYTES);
    }

    /** Returns the address of the vertex record of a row's source, after one bounds check for it and the next record. */
    private long getRecordAddress(GraphShard shard, int row) {
        long offset = Integer.toUnsignedLong(sources[row]) * GraphShard.VERTEX_RECORD_BYTES;
        return shard.vertexRecords.getAddress(offset + RECORD_PAIR_SPAN_BYTES) - RECORD_PAIR_SPAN_BYTES;
    }

    /** Returns the increase of a counter to the next record. It is unsigned, so a decrease fails {@link #setTargetCount}. */
    private static long getRecordDifference(long record, int counterOffset) {
        return Integer.toUnsignedLong(UnsafeApi.getInt(record + counterOffset + GraphShard.VERTEX_RECORD_BYTES)
                - UnsafeApi.getInt(record + counterOffset));
    }

    private void setRow(int row, long offset, long endPosition) {
        rowOffsets[row] = offset;
        rowStarts[row + 1] = (int) endPosition;
    }

    private void setTargetCount(Section section, long count) {
        targetCount = (int) Objects.checkIndex(count, Math.min(section.maxOffset(), GraphShard.MAX_EDGE_COUNT) + 1);
    }

    /** Finds the local rows and touches the lines that a copy in blocks of {@code blockLength} targets will read. */
    private void locateLocalRows(GraphShard shard, int blockLength) {
        touchRecords(shard);
        long position = 0;
        for (int row = 0; row < rowCount; row++) {
            long record = getRecordAddress(shard, row);
            int firstEdge = UnsafeApi.getInt(record);
            position += getRecordDifference(record, 0);
            firstEdges[row] = firstEdge;
            setRow(
                    row,
                    GraphShard.computeRowOffset(firstEdge, UnsafeApi.getInt(record + GraphShard.ENTRY_START_OFFSET)),
                    position);
        }
        setTargetCount(shard.rows, position);
        int lastLine = (int) (shard.rows.maxOffset() >>> CACHE_LINE_SHIFT);
        int lineCount = 0;
        int scatteredCount = countScatteredRows();
        for (int row = 0; row < scatteredCount; row++) {
            long copiedBytes = (long) ((getRowLength(row) + blockLength - 1) & -blockLength) * GraphShard.TARGET_BYTES;
            int firstLine = (int) (rowOffsets[row] >>> CACHE_LINE_SHIFT);
            for (int line = 0; line < MAX_TOUCHED_LINE_COUNT; line++) {
                lines[lineCount + line] = firstLine + line;
            }
            int endLine = Math.min(lastLine, (int) ((rowOffsets[row] + copiedBytes) >>> CACHE_LINE_SHIFT)) + 1;
            lineCount += Math.min(MAX_TOUCHED_LINE_COUNT, endLine - firstLine);
        }
        touchChecksum += shard.rows.touchElements(lines, lineCount, 1L << CACHE_LINE_SHIFT, 0);
    }

    /** Ensures capacity for {@code count} targets and touches the first {@code blockBytes} of each row. */
    private void touchShortRows(Section section, long count, int blockBytes) {
        setTargetCount(section, count);
        reserveTargets(targetCount);
        touchChecksum += section.touchRanges(rowOffsets, countScatteredRows(), blockBytes);
    }

    private void copyShortRow(Section section, int row, int elementBytes, int blockLength) {
        int start = rowStarts[row];
        int end = rowStarts[row + 1];
        long offset = rowOffsets[row];
        int mask = -1 >>> (Integer.SIZE - elementBytes * Byte.SIZE);
        int copiedCount = 0;
        if (offset + (long) blockLength * elementBytes <= section.maxOffset()) {
            long address = section.getAddress(offset);
            for (int lane = 0; lane < blockLength; lane++) {
                targets[start + lane] = UnsafeApi.getInt(address + (long) lane * elementBytes) & mask;
                targetRows[start + lane] = row;
            }
            copiedCount = blockLength;
        }
        // An unsigned comparison keeps the compiler from splitting and unrolling this short loop.
        for (long index = copiedCount; Long.compareUnsigned(index, (long) end - start) < 0; index++) {
            targets[start + (int) index] = section.getInt(offset + index * elementBytes) & mask;
            targetRows[start + (int) index] = row;
        }
    }
}
