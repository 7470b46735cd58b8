package io.tickgraph.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;

/**
 * Divides the outgoing edges of a batch of vertices into <b>spans</b> of up to {@link #MAX_LENGTH} edges that are consecutive
 * both in canonical order and in the attribute columns. Reusable, and not thread-safe.
 */
public final class EdgeSpans {
    public static final int MAX_LENGTH = 8;
    public static final int MAX_ROW_COUNT = 256;

    private static final long INT_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(int[].class);
    private static final long LONG_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    // A location has the rank, the row, and the number of edges up to the end of their run.
    private static final int ROW_SHIFT = 30;
    private static final int LENGTH_SHIFT = ROW_SHIFT + Integer.numberOfTrailingZeros(MAX_ROW_COUNT);
    private static final long LOCATION_STEP = MAX_LENGTH - ((long) MAX_LENGTH << LENGTH_SHIFT);

    /** So many spans of local edges are written without a branch. */
    private static final int UNROLLED_SPAN_COUNT = 6;

    private final RankedRows rows = new RankedRows(MAX_ROW_COUNT);
    private final int[] rowVertices = new int[MAX_ROW_COUNT];
    private final int[] localStarts = new int[MAX_ROW_COUNT];
    private final int[] localDegrees = new int[MAX_ROW_COUNT];
    private final int[] leadingCutCounts = new int[MAX_ROW_COUNT];
    private final int[] spanStarts = new int[MAX_ROW_COUNT + 1];
    private final long[] bitOffsets = new long[MAX_ROW_COUNT];
    private int rowCount;
    private int firstCutEdge;

    // By span.
    private int[] edges = IntArrays.EMPTY_ARRAY;
    private long[] locations = LongArrays.EMPTY_ARRAY;

    private final CutEdgeSearch search = new CutEdgeSearch();
    private final int[] allRows = IntStream.range(0, MAX_ROW_COUNT).toArray();

    public static int decodeRow(long location) {
        return (int) (location >>> ROW_SHIFT) & (MAX_ROW_COUNT - 1);
    }

    /** Returns the index of the first edge in canonical order. Adding less than the length gives the location of another edge. */
    public static int decodeRank(long location) {
        return (int) location & ((1 << ROW_SHIFT) - 1);
    }

    /** Returns a bit for each edge of the span. */
    public static long decodeMask(long location) {
        return ~(-1L << (int) Math.min(location >>> LENGTH_SHIFT, MAX_LENGTH));
    }

    /** Replaces the spans with those of {@code count} of {@code vertices} from {@code first}, in ascending order of their rows. */
    public void loadSpans(GraphShard graph, int[] vertices, int first, int count) {
        System.arraycopy(vertices, first, rowVertices, 0, count);
        rows.loadRows(graph, rowVertices, count);
        rowCount = count;
        firstCutEdge = graph.getLocalEdgeCount() + graph.getIncomingEdgeCount();
        long localCount = 0;
        long cutCount = 0;
        int signs = 0;
        for (int row = 0; row < count; row++) {
            localStarts[row] = graph.getLocalEdgeStart(rowVertices[row]);
            localDegrees[row] = rows.getLocalDegree(row);
            localCount += localDegrees[row];
            cutCount += rows.cutDegrees[row];
            signs |= localDegrees[row] | rows.cutDegrees[row];
        }
        if (signs < 0 || localCount + cutCount > graph.getEdgeIndexCount()) {
            throw new IndexOutOfBoundsException(
                    "A vertex record of shard=" + graph.getShardIndex() + " has an invalid degree");
        }
        edges = IntArrays.grow(
                edges, Math.toIntExact(localCount / MAX_LENGTH + 2 * cutCount + count + UNROLLED_SPAN_COUNT), 0);
        locations = LongArrays.grow(locations, edges.length, 0);
        if (graph.hasContiguousIds()) {
            graph.outgoingTargetIds.countValuesBelow(
                    graph.getVertexId(0), rows.cutStarts, rows.cutDegrees, count, leadingCutCounts);
            listContiguousSpans();
        } else {
            listInterleavedSpans(search.countPrecedingEdges(graph, rows, allRows, count));
        }
    }

    public int getSpanCount() {
        return spanStarts[rowCount];
    }

    /** Returns the edge index of each span's first edge. */
    public int[] getEdges() {
        return edges;
    }

    /** Returns the argument of the {@code decode} methods for each span. */
    public long[] getLocations() {
        return locations;
    }

    /** Returns the first span of {@code row}, which may be the row count. */
    public int getSpanStart(int row) {
        return spanStarts[row];
    }

    /** Returns the offset in {@link GraphShard#getRows} that the target of edge 0 would have if it belonged to {@code row}. */
    public long getTargetBase(int row) {
        return rows.getRowOffset(row) - (long) localStarts[row] * GraphShard.TARGET_BYTES;
    }

    public int getLocalEdgeStart(int row) {
        return localStarts[row];
    }

    /** Prefetches the values of the edge attribute {@code column} for the spans. */
    public void touchAttribute(Column column) {
        column.touchRanges(localStarts, 0, localDegrees, rowCount, bitOffsets);
        column.touchRanges(rows.cutStarts, firstCutEdge, rows.cutDegrees, rowCount, bitOffsets);
    }

    /** Prefetches the targets of the rows. */
    public void touchTargets(GraphShard graph) {
        for (int row = 0; row < rowCount; row++) {
            bitOffsets[row] = rows.getRowOffset(row) * Byte.SIZE;
        }
        Prefetcher.getCurrent()
                .touchRanges(graph.rows, bitOffsets, localDegrees, GraphShard.TARGET_BYTES * Byte.SIZE, 0, rowCount);
    }

    /** The local edges of a row lie between its cut edges to lower and to higher ids. */
    private void listContiguousSpans() {
        int end = 0;
        for (int row = 0; row < rowCount; row++) {
            int leadingCount = leadingCutCounts[row];
            int localDegree = localDegrees[row];
            int cutEdge = firstCutEdge + rows.cutStarts[row];
            end = appendSpans(end, row, 0, cutEdge, leadingCount, 1);
            end = appendSpans(end, row, leadingCount, localStarts[row], localDegree, UNROLLED_SPAN_COUNT);
            end = appendSpans(
                    end,
                    row,
                    leadingCount + localDegree,
                    cutEdge + leadingCount,
                    rows.cutDegrees[row] - leadingCount,
                    1);
            spanStarts[row + 1] = end;
        }
    }

    private void listInterleavedSpans(int[] precedingCounts) {
        int end = 0;
        for (int row = 0, cut = 0; row < rowCount; row++) {
            int localIndex = 0;
            int cutDegree = rows.cutDegrees[row];
            for (int index = 0; index < cutDegree; index++) {
                int length = Math.max(0, precedingCounts[cut++] - localIndex);
                end = appendSpans(end, row, localIndex + index, localStarts[row] + localIndex, length, 3);
                localIndex += length;
                end = appendSpans(end, row, localIndex + index, firstCutEdge + rows.cutStarts[row] + index, 1, 1);
            }
            end = appendSpans(
                    end, row, localIndex + cutDegree, localStarts[row] + localIndex, localDegrees[row] - localIndex, 3);
            spanStarts[row + 1] = end;
        }
    }

    /**
     * Writes the spans of a run of edges from index {@code start}, and returns their end. It writes a multiple of {@code
     * stepCount}, so that the trip count is predictable, and the next call overwrites the surplus.
     */
    private int appendSpans(int start, int row, int rank, int firstEdge, int length, int stepCount) {
        long location = ((long) length << LENGTH_SHIFT) | ((long) row << ROW_SHIFT) | rank;
        int edge = firstEdge;
        int end = start + ((length + MAX_LENGTH - 1) >>> 3);
        long span = start;
        do {
            for (int step = 0; step < stepCount; step++) {
                UnsafeApi.putInt(edges, INT_ARRAY_OFFSET + (span + step) * Integer.BYTES, edge + step * MAX_LENGTH);
                UnsafeApi.putLong(
                        locations, LONG_ARRAY_OFFSET + (span + step) * Long.BYTES, location + step * LOCATION_STEP);
            }
            span += stepCount;
            edge += stepCount * MAX_LENGTH;
            location += stepCount * LOCATION_STEP;
        } while (Long.compareUnsigned(span, end) < 0);
        return end;
    }
}
