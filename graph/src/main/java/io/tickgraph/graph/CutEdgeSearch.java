package io.tickgraph.graph;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * Finds where cut edges lie among the local edges of their rows, if the ids of both interleave. All bisections advance together,
 * so their cache misses overlap. Reusable, and not thread-safe.
 */
final class CutEdgeSearch {
    // By selected row.
    private long[] bitOffsets = LongArrays.EMPTY_ARRAY;
    private int[] localDegrees = IntArrays.EMPTY_ARRAY;
    private int[] cutStarts = IntArrays.EMPTY_ARRAY;

    // By cut edge: its target id, and the range of local edges that it may precede.
    private long[] cutTargetIds = LongArrays.EMPTY_ARRAY;
    private long[] cutRowOffsets = LongArrays.EMPTY_ARRAY;
    private int[] lowIndexes = IntArrays.EMPTY_ARRAY;
    private int[] rangeLengths = IntArrays.EMPTY_ARRAY;
    private int[] pendingCuts = IntArrays.EMPTY_ARRAY;
    private int[] probedVertices = IntArrays.EMPTY_ARRAY;

    /** Returns for each cut edge of {@code selectedRows[0..count)} how many local edges precede it. Valid until the next call. */
    int[] countPrecedingEdges(GraphShard graph, RankedRows rows, int[] selectedRows, int count) {
        reserveCuts(touchRows(graph, rows, selectedRows, count));
        int pendingCount = 0;
        for (int position = 0, cut = 0; position < count; position++) {
            int row = selectedRows[position];
            for (int index = 0; index < rows.cutDegrees[row]; index++, cut++) {
                cutTargetIds[cut] = graph.outgoingTargetIds.getLong(cutStarts[position] + index);
                cutRowOffsets[cut] = rows.getRowOffset(row);
                lowIndexes[cut] = 0;
                rangeLengths[cut] = localDegrees[position];
                pendingCuts[pendingCount] = cut;
                pendingCount += Integer.signum(rangeLengths[cut]);
            }
        }
        while (pendingCount > 0) {
            pendingCount = bisectRanges(graph, pendingCount);
        }
        return lowIndexes;
    }

    /** Prefetches the targets of the rows, and returns the number of their cut edges. */
    private int touchRows(GraphShard graph, RankedRows rows, int[] selectedRows, int count) {
        bitOffsets = LongArrays.grow(bitOffsets, count, 0);
        localDegrees = IntArrays.grow(localDegrees, count, 0);
        cutStarts = IntArrays.grow(cutStarts, count, 0);
        long cutCount = 0;
        int signs = 0;
        for (int position = 0; position < count; position++) {
            int row = selectedRows[position];
            bitOffsets[position] = rows.getRowOffset(row) * Byte.SIZE;
            localDegrees[position] = rows.getLocalDegree(row);
            cutStarts[position] = rows.cutStarts[row];
            cutCount += rows.cutDegrees[row];
            signs |= localDegrees[position] | rows.cutDegrees[row];
        }
        if (signs < 0 || cutCount > graph.getOutgoingEdgeCount()) {
            throw new IndexOutOfBoundsException(
                    "A vertex record of shard=" + graph.getShardIndex() + " has an invalid degree");
        }
        Prefetcher.getCurrent()
                .touchRanges(graph.rows, bitOffsets, localDegrees, GraphShard.TARGET_BYTES * Byte.SIZE, 0, count);
        graph.outgoingTargetIds.touchValues(cutStarts, count);
        return (int) cutCount;
    }

    private void reserveCuts(int cutCount) {
        cutTargetIds = LongArrays.grow(cutTargetIds, cutCount, 0);
        cutRowOffsets = LongArrays.grow(cutRowOffsets, cutCount, 0);
        lowIndexes = IntArrays.grow(lowIndexes, cutCount, 0);
        rangeLengths = IntArrays.grow(rangeLengths, cutCount, 0);
        pendingCuts = IntArrays.grow(pendingCuts, cutCount, 0);
        probedVertices = IntArrays.grow(probedVertices, cutCount, 0);
    }

    /** Halves the ranges of the pending cut edges, and returns the number of those that remain. */
    private int bisectRanges(GraphShard graph, int count) {
        for (int index = 0; index < count; index++) {
            int cut = pendingCuts[index];
            probedVertices[index] =
                    graph.getLocalTarget(cutRowOffsets[cut], lowIndexes[cut] + (rangeLengths[cut] >>> 1));
        }
        graph.touchVertexIds(probedVertices, 0, count);
        int pendingCount = 0;
        for (int index = 0; index < count; index++) {
            int cut = pendingCuts[index];
            int length = rangeLengths[cut];
            int lowerMask = (int) ((graph.getVertexId(probedVertices[index]) - cutTargetIds[cut]) >> (Long.SIZE - 1));
            lowIndexes[cut] += ((length >>> 1) + 1) & lowerMask;
            rangeLengths[cut] = (length + lowerMask) >>> 1;
            pendingCuts[pendingCount] = cut;
            pendingCount += Integer.signum(rangeLengths[cut]);
        }
        return pendingCount;
    }
}
