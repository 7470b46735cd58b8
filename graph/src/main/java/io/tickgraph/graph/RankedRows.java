package io.tickgraph.graph;

import org.agrona.UnsafeApi;

/**
 * Finds outgoing edges of a batch of vertices by their <b>rank</b>, the index in canonical order, without visiting the
 * others. With contiguous ids, a row has its <b>leading</b> cut edges, then its local edges, then the other cut edges.
 * A row's <b>order</b> is a number other than 0 that says where its cut edges are, and may be cached. Reusable, and not thread-safe.
 */
public final class RankedRows {
    /** The bits of a location that the caller may use. */
    public static final long TAG_MASK = -1L << (Integer.SIZE + GraphShard.TARGET_BYTES * Byte.SIZE);

    private static final int MASKED_RANK_COUNT = Long.SIZE - 1;
    private static final long LOW_HALF = 0xFFFF_FFFFL;

    private final long[] localRanges;
    private final long[] sourceOffsets;
    final int[] cutDegrees;

    /** The index of the first cut edge among the outgoing ones. */
    final int[] cutStarts;

    /** If ids interleave, a bit for each cut edge among the first {@link #MASKED_RANK_COUNT}. */
    private final long[] cutMasks;

    private final int[][] selectedColumns;
    private final CutEdgeSearch search = new CutEdgeSearch();

    public RankedRows(int maxRowCount) {
        localRanges = new long[maxRowCount];
        sourceOffsets = new long[maxRowCount];
        cutDegrees = new int[maxRowCount];
        cutStarts = new int[maxRowCount];
        cutMasks = new long[maxRowCount];
        selectedColumns = new int[3][maxRowCount];
    }

    /** Returns the <b>location</b> of an edge. {@code row} has 16 bits. */
    public static long encodeLocation(int row, int rank) {
        return ((long) row << Integer.SIZE) | rank;
    }

    public static int decodeRow(long location) {
        return (char) (location >>> Integer.SIZE);
    }

    /** Adds to each of {@code output[0..count)} the local target at its element of {@code offsets}. */
    public static void addTargets(GraphShard graph, long[] offsets, int count, long[] output) {
        graph.rows.addTargets(offsets, count, output);
    }

    /** Replaces the rows with those of {@code vertices[0..count)}. Each then needs its order. */
    public void loadRows(GraphShard graph, int[] vertices, int count) {
        graph.locateRecords(vertices, 0, count, sourceOffsets);
        Prefetcher.getCurrent().touchShortRanges(sourceOffsets, count, GraphShard.RECORD_PAIR_BYTES);
        for (int row = 0; row < count; row++) {
            long record = sourceOffsets[row];
            long nextRecord = record + GraphShard.VERTEX_RECORD_BYTES;
            int localStart = UnsafeApi.getInt(record);
            int cutStart = UnsafeApi.getInt(record + GraphShard.OUTGOING_START_OFFSET);
            long offset =
                    GraphShard.computeRowOffset(localStart, UnsafeApi.getInt(record + GraphShard.ENTRY_START_OFFSET));
            localRanges[row] = (UnsafeApi.getInt(nextRecord) - localStart) & LOW_HALF;
            cutStarts[row] = cutStart;
            cutDegrees[row] = UnsafeApi.getInt(nextRecord + GraphShard.OUTGOING_START_OFFSET) - cutStart;
            // The limit of edges keeps an offset below 2^32.
            sourceOffsets[row] = ((long) vertices[row] << Integer.SIZE) | (offset & LOW_HALF);
        }
    }

    /** Computes the orders of {@code rows[0..count)} from the graph, and stores them in {@code orders} by row. */
    public void computeOrders(GraphShard graph, int[] rows, int count, long[] orders) {
        if (!graph.hasContiguousIds()) {
            computeCutMasks(graph, rows, count, orders);
            return;
        }
        for (int index = 0; index < count; index++) {
            selectedColumns[0][index] = cutStarts[rows[index]];
            selectedColumns[1][index] = cutDegrees[rows[index]];
        }
        graph.outgoingTargetIds.countValuesBelow(
                graph.getVertexId(0), selectedColumns[0], selectedColumns[1], count, selectedColumns[2]);
        for (int index = 0; index < count; index++) {
            orders[rows[index]] = selectedColumns[2][index] + 1L;
        }
    }

    /** Sets the orders of the first {@code count} rows. */
    public void setOrders(GraphShard graph, long[] orders, int count) {
        if (graph.hasContiguousIds()) {
            for (int row = 0; row < count; row++) {
                localRanges[row] |= (orders[row] - 1) << Integer.SIZE;
            }
        } else {
            System.arraycopy(orders, 0, cutMasks, 0, count);
        }
    }

    /** Returns by row the leading count above the local degree. */
    public long[] getLocalRanges() {
        return localRanges;
    }

    /** Returns by row the vertex above its {@link GraphShard#getRowOffset}. */
    public long[] getSourceOffsets() {
        return sourceOffsets;
    }

    public int getDegree(int row) {
        return getLocalDegree(row) + cutDegrees[row];
    }

    public int getVertex(int row) {
        return (int) (sourceOffsets[row] >>> Integer.SIZE);
    }

    /**
     * Divides {@code locations[0..count)} into local and cut edges, and returns the number of local ones.
     *
     * @param localEdges receives for each local edge its tag, its source in bits 32 to 55, and its target in the low half
     * @param cutEdges receives the location of each cut edge with the edge's index in place of its rank
     */
    public int resolveEdges(GraphShard graph, long[] locations, int count, long[] localEdges, long[] cutEdges) {
        long[] offsets = Prefetcher.getCurrent().reserveLines(count);
        boolean isContiguous = graph.hasContiguousIds();
        int firstCutEdge = graph.getLocalEdgeCount() + graph.getIncomingEdgeCount();
        int localCount = 0;
        for (int position = 0; position < count; position++) {
            long location = locations[position];
            int row = decodeRow(location);
            int rank = (int) location;
            int localIndex =
                    isContiguous ? rank - (int) (localRanges[row] >>> Integer.SIZE) : findLocalIndex(graph, row, rank);
            if (Integer.compareUnsigned(localIndex, getLocalDegree(row)) < 0) {
                offsets[localCount] = getRowOffset(row) + (long) localIndex * GraphShard.TARGET_BYTES;
                localEdges[localCount++] = (location & TAG_MASK) | (sourceOffsets[row] & ~LOW_HALF);
            } else {
                int cutIndex =
                        isContiguous ? rank - (getLocalDegree(row) & ~(localIndex >> (Integer.SIZE - 1))) : ~localIndex;
                cutEdges[position - localCount] = (location & ~LOW_HALF) | (firstCutEdge + cutStarts[row] + cutIndex);
            }
        }
        addTargets(graph, offsets, localCount, localEdges);
        return localCount;
    }

    /** Replaces each of {@code cutEdges[0..count)}, whose locations are {@code locations}, with its boundary entry. */
    public void readBoundaryEntries(GraphShard graph, long[] locations, int[] cutEdges, int count) {
        long[] addresses = Prefetcher.getCurrent().reserveLines(count);
        for (int index = 0; index < count; index++) {
            int row = decodeRow(locations[index]);
            addresses[index] = graph.rows.getAddress(getRowOffset(row)
                    + GraphShard.computeRowOffset(getLocalDegree(row), graph.getOutgoingEntryIndex(cutEdges[index])));
        }
        for (int index = 0; index < count; index++) {
            cutEdges[index] = UnsafeApi.getInt(addresses[index]);
        }
    }

    int getLocalDegree(int row) {
        return (int) localRanges[row];
    }

    long getRowOffset(int row) {
        return sourceOffsets[row] & LOW_HALF;
    }

    private void computeCutMasks(GraphShard graph, int[] rows, int count, long[] orders) {
        int[] precedingCounts = search.countPrecedingEdges(graph, this, rows, count);
        for (int position = 0, cut = 0; position < count; position++) {
            long mask = 1L << MASKED_RANK_COUNT;
            for (int index = 0; index < cutDegrees[rows[position]]; index++) {
                mask |= 1L << Math.min(MASKED_RANK_COUNT, precedingCounts[cut++] + index);
            }
            orders[rows[position]] = mask;
        }
    }

    /** Returns the index of an edge among the row's local ones, or the complement of that among its cut edges. */
    private int findLocalIndex(GraphShard graph, int row, int rank) {
        long mask = cutMasks[row];
        if (rank >= MASKED_RANK_COUNT) {
            return searchLocalIndex(graph, row, rank, Long.bitCount(mask) - 1);
        }
        int cutIndex = Long.bitCount(mask & ~(-1L << rank));
        return (mask >>> rank & 1) == 0 ? rank - cutIndex : ~cutIndex;
    }

    /** Like {@link #findLocalIndex}, for an edge that at least {@code minCutCount} cut edges precede. */
    private int searchLocalIndex(GraphShard graph, int row, int rank, int minCutCount) {
        // The number of cut edges with a lower rank.
        int low = Math.max(minCutCount, rank - getLocalDegree(row));
        for (int high = Math.min(rank, cutDegrees[row]); low < high; ) {
            int middle = (low + high) >>> 1;
            if (precedesLocalEdge(graph, row, middle, rank - middle - 1)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        boolean isCut = low < cutDegrees[row]
                && (rank - low == getLocalDegree(row) || precedesLocalEdge(graph, row, low, rank - low));
        return isCut ? ~low : rank - low;
    }

    private boolean precedesLocalEdge(GraphShard graph, int row, int cutIndex, int localIndex) {
        return graph.outgoingTargetIds.getLong(cutStarts[row] + cutIndex)
                < graph.getVertexId(graph.getLocalTarget(getRowOffset(row), localIndex));
    }
}
