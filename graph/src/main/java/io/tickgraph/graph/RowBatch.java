package io.tickgraph.graph;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The rows of many sources of a {@link GraphShard}: their addresses, or a reusable copy in exposed arrays.
 *
 * <p>Loading rows is bound by cache misses. So each load is preceded by a loop that only touches the cache lines: with
 * few instructions per miss, many misses are in flight at once. Rows are copied in whole blocks, which makes the number
 * of iterations predictable; the next row overwrites the surplus.
 */
public class RowBatch {
    private static final int LOCAL_BLOCK_LENGTH = 8;
    private static final int INCOMING_BLOCK_LENGTH = 2;

    /** A vertex record and the first local edge of the next one. */
    private static final int LOCAL_RECORD_BYTES = (int) GraphShard.VERTEX_RECORD_BYTES + Integer.BYTES;

    private static final int TARGET_MASK = GraphShard.MAX_VERTEX_COUNT - 1;
    private static final long INT_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(int[].class);

    public int rowCount;
    public int targetCount;

    /** The vertex or group of each row. */
    public int[] sources = new int[0];

    public int[] firstEdges = new int[0];

    /** The position of each row's first target, followed by {@link #targetCount}. */
    public int[] rowStarts = new int[1];

    /**
     * The address of each row in the graph, within the bounds of its section. Other sections follow it, so 32 bytes past
     * a row's end are readable too.
     */
    public long[] rowAddresses = new long[0];

    public int[] targets = new int[0];

    /** The row of each target. Only {@link #loadIncomingEdges} sets it. */
    public int[] targetRows = new int[0];

    private int[] lastEdges = new int[0];

    /** Ensures capacity for {@code rowCapacity} rows and as many targets. The content is lost if the arrays grow. */
    public final void reserveRows(int rowCapacity) {
        if (sources.length < rowCapacity) {
            sources = new int[rowCapacity];
            firstEdges = new int[rowCapacity];
            lastEdges = new int[rowCapacity];
            rowStarts = new int[rowCapacity + 1];
            rowAddresses = new long[rowCapacity];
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

    /** Like {@link #loadLocalEdges}, but only prefetches the 24-bit targets at {@link #rowAddresses}, with {@code surplusBytes} after each row. */
    public final void locateLocalEdges(GraphShard shard, int surplusBytes) {
        shard.locateRecords(sources, 0, rowCount, rowAddresses);
        Prefetcher.getCurrent().touchShortRanges(rowAddresses, countScatteredRows(), LOCAL_RECORD_BYTES);
        long position = 0;
        for (int row = 0; row < rowCount; row++) {
            long record = rowAddresses[row];
            int firstEdge = UnsafeApi.getInt(record);
            // The length is unsigned, so a decreasing counter fails the check in setRow.
            long length = Integer.toUnsignedLong(UnsafeApi.getInt(record + GraphShard.VERTEX_RECORD_BYTES) - firstEdge);
            position += length;
            firstEdges[row] = firstEdge;
            long offset =
                    GraphShard.computeRowOffset(firstEdge, UnsafeApi.getInt(record + GraphShard.ENTRY_START_OFFSET));
            setRow(row, shard.rows, offset, length * GraphShard.TARGET_BYTES, position);
        }
        setTargetCount(shard.rows, position);
        Prefetcher.getCurrent().touchRows(rowAddresses, rowStarts, countScatteredRows(), surplusBytes);
    }

    /** Loads the targets of the local edges of the sources, which are vertices. */
    public final void loadLocalEdges(GraphShard shard) {
        locateLocalEdges(shard, (LOCAL_BLOCK_LENGTH - 1) * GraphShard.TARGET_BYTES);
        reserveTargets(targetCount);
        for (int row = 0; row < rowCount; row++) {
            copyLongRow(
                    rowAddresses[row], targets, getElementOffset(rowStarts[row]), getElementOffset(rowStarts[row + 1]));
        }
    }

    /** Loads the targets of the incoming cut edges of the sources, which are groups. */
    public final void loadIncomingEdges(GraphShard shard) {
        if (hasConsecutiveSources()) {
            loadConsecutiveGroups(shard);
            return;
        }
        locateElements(shard.groupEdgeStarts, Integer.BYTES, Long.BYTES);
        Prefetcher.getCurrent().touchWords(rowAddresses, countScatteredRows());
        long position = 0;
        for (int row = 0; row < rowCount; row++) {
            long bounds = UnsafeApi.getLong(rowAddresses[row]);
            int firstEdge = (int) bounds;
            long length = Integer.toUnsignedLong((int) (bounds >>> Integer.SIZE) - firstEdge);
            position += length;
            firstEdges[row] = shard.getLocalEdgeCount() + firstEdge;
            long offset = (long) firstEdge * GraphShard.TARGET_BYTES;
            setRow(row, shard.incomingTargets, offset, length * GraphShard.TARGET_BYTES, position);
        }
        setTargetCount(shard.incomingTargets, position);
        reserveTargets(targetCount);
        Prefetcher.getCurrent().touchWords(rowAddresses, countScatteredRows());
        for (int row = 0; row < rowCount; row++) {
            long source = rowAddresses[row];
            long offset = getElementOffset(rowStarts[row]);
            long endOffset = getElementOffset(rowStarts[row + 1]);
            do {
                copyTwoTargets(source, targets, offset);
                putTwice(targetRows, offset, row);
                source += INCOMING_BLOCK_LENGTH * GraphShard.TARGET_BYTES;
                offset += INCOMING_BLOCK_LENGTH * Integer.BYTES;
            } while (isBefore(offset, endOffset));
        }
    }

    /** Prefetches the first and the last value of each row in the edge attributes with a bit in {@code attributeMask}. */
    public final void touchEdgeValues(GraphShard shard, long attributeMask) {
        int longRowCount = attributeMask != 0 && targetCount > 2 * rowCount ? rowCount : 0;
        for (int row = 0; row < longRowCount; row++) {
            lastEdges[row] = firstEdges[row] + getRowLength(row);
        }
        for (long bits = attributeMask; bits != 0; bits &= bits - 1) {
            int attributeIndex = Long.numberOfTrailingZeros(bits);
            if (attributeIndex < shard.getEdgeAttributeCount()) {
                shard.getEdgeAttribute(attributeIndex).touchValues(firstEdges, rowCount);
                shard.getEdgeAttribute(attributeIndex).touchValues(lastEdges, longRowCount);
            }
        }
    }

    /** Prefetches the ids of the sources, which are groups if {@code remote} and otherwise vertices. */
    public final void touchSourceIds(GraphShard shard, boolean remote) {
        (remote ? shard.groupSourceIds : shard.vertexIdOffsets).touchValues(sources, rowCount);
    }

    public final int getRowLength(int row) {
        return rowStarts[row + 1] - rowStarts[row];
    }

    /** Returns {@code left < right}, in a form that keeps the compiler from splitting and unrolling a short loop. */
    public static boolean isBefore(long left, long right) {
        return left - right < 0;
    }

    /** Sets {@link #targetRows} from {@link #rowStarts}. Two passes without a branch are faster than a loop per row. */
    protected final void computeTargetRows() {
        Arrays.fill(targetRows, 0, targetCount, 0);
        for (int row = 0; row < rowCount; row++) {
            targetRows[rowStarts[row]] = row;
        }
        for (int position = 0, row = 0; position < targetCount; position++) {
            row = Math.max(row, targetRows[position]);
            targetRows[position] = row;
        }
    }

    private boolean hasConsecutiveSources() {
        int row = 1;
        while (row < rowCount && sources[row] == sources[0] + row) {
            row++;
        }
        return row == rowCount;
    }

    /** Loads groups whose targets are one range. */
    private void loadConsecutiveGroups(GraphShard shard) {
        int firstEdge = shard.getIncomingEdgeStart(sources[0]);
        long count = Integer.toUnsignedLong(shard.getIncomingEdgeStart(sources[0] + rowCount) - firstEdge);
        setTargetCount(shard.incomingTargets, count);
        reserveTargets(targetCount);
        setRow(0, shard.incomingTargets, shard.getIncomingTargetOffset(firstEdge), count * GraphShard.TARGET_BYTES, 0);
        copyLongRow(rowAddresses[0], targets, getElementOffset(0), getElementOffset(targetCount));
        long starts = shard.groupEdgeStarts.getAddress((long) sources[0] * Integer.BYTES);
        int localEdgeCount = shard.getLocalEdgeCount();
        for (int row = 0; row < rowCount; row++) {
            firstEdges[row] = localEdgeCount + UnsafeApi.getInt(starts + (long) row * Integer.BYTES);
            rowStarts[row] = firstEdges[row] - firstEdge;
        }
        rowStarts[rowCount] = targetCount;
        computeTargetRows();
    }

    /** Returns the row count, or 0 if the sources are so dense that the hardware prefetcher suffices. */
    private int countScatteredRows() {
        return rowCount == 0 || Math.abs(sources[rowCount - 1] - sources[0]) < 2 * rowCount ? 0 : rowCount;
    }

    /** Stores the address of each source's element of {@code section} in {@link #rowAddresses}, with a bounds check. */
    private void locateElements(Section section, long strideBytes, long sizeBytes) {
        long spanBytes = sizeBytes - Long.BYTES;
        for (int row = 0; row < rowCount; row++) {
            rowAddresses[row] =
                    section.getAddress(Integer.toUnsignedLong(sources[row]) * strideBytes + spanBytes) - spanBytes;
        }
    }

    private void setRow(int row, Section section, long offset, long sizeBytes, long endPosition) {
        if (offset < 0 || offset + sizeBytes > section.maxOffset()) {
            throw new IndexOutOfBoundsException(offset + sizeBytes);
        }
        rowAddresses[row] = section.address() + offset;
        rowStarts[row + 1] = (int) endPosition;
    }

    private void setTargetCount(Section section, long count) {
        targetCount = (int) Objects.checkIndex(count, Math.min(section.maxOffset(), GraphShard.MAX_EDGE_COUNT) + 1);
    }

    private static void copyLongRow(long address, int[] output, long startOffset, long endOffset) {
        long source = address;
        long offset = startOffset;
        do {
            copyTwoTargets(source, output, offset);
            copyTwoTargets(source + 6, output, offset + 8);
            copyTwoTargets(source + 12, output, offset + 16);
            copyTwoTargets(source + 18, output, offset + 24);
            source += LOCAL_BLOCK_LENGTH * GraphShard.TARGET_BYTES;
            offset += LOCAL_BLOCK_LENGTH * Integer.BYTES;
        } while (isBefore(offset, endOffset));
    }

    private static void copyTwoTargets(long source, int[] output, long offset) {
        UnsafeApi.putInt(output, offset, UnsafeApi.getInt(source) & TARGET_MASK);
        UnsafeApi.putInt(
                output, offset + Integer.BYTES, UnsafeApi.getInt(source + GraphShard.TARGET_BYTES) & TARGET_MASK);
    }

    private static void putTwice(int[] output, long offset, long value) {
        UnsafeApi.putLong(output, offset, (value << Integer.SIZE) | value);
    }

    private static long getElementOffset(int index) {
        return INT_ARRAY_OFFSET + (long) index * Integer.BYTES;
    }
}
