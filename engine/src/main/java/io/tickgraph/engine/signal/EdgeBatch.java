package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.RowBatch;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Signals on their way to an inbox, as rows: consecutive edges of one source that carry the same words. */
final class EdgeBatch extends RowBatch {
    /** Rows per batch, a compromise between overlapping many cache misses and fitting the first-level cache. */
    static final int TARGET_ROW_COUNT = 256;

    /** Rows per batch of incoming groups, which have few edges each. */
    static final int TARGET_GROUP_COUNT = 2048;

    /** Whether the sources are groups of incoming cut edges instead of local vertices. */
    boolean remote;

    /** Whether most rows have one edge. {@link #rowStarts} and {@link #firstEdges} may then be unset. */
    boolean shortRows;

    /** The words of all rows, row by row. */
    long[] words = new long[0];

    private boolean hasTargetRows;

    /** Removes all rows and ensures capacity for {@code rowCapacity} rows of {@code wordCount} words. */
    void resetRows(boolean remoteSources, int rowCapacity, int wordCount) {
        remote = remoteSources;
        shortRows = false;
        hasTargetRows = false;
        rowCount = 0;
        targetCount = 0;
        reserveRows(rowCapacity);
        words = LongArrays.grow(words, Math.multiplyExact(rowCapacity, wordCount), 0);
    }

    /** Appends a row of one edge and returns its index. */
    int appendEdge(int source, int target) {
        int row = rowCount;
        sources[row] = source;
        targets[row] = target;
        targetRows[row] = row;
        rowCount = row + 1;
        targetCount = row + 1;
        shortRows = true;
        return row;
    }

    /** Replaces the rows with the next of {@code senders} from {@code first}, and their payloads in {@code broadcasts}. */
    void selectSources(Broadcasts broadcasts, IndexList senders, int first) {
        copySources(broadcasts.remote(), senders, first, broadcasts.payloads().length);
        loadPayloads(broadcasts);
    }

    /** Replaces the rows with the next of {@code senders} from {@code first}, without words. */
    void selectSources(boolean remoteSources, IndexList senders, int first) {
        copySources(remoteSources, senders, first, 0);
    }

    /** Replaces the rows with the next of {@code senders} from {@code first}. */
    void selectSources(boolean remoteSources, SourceList senders, int first) {
        int wordCount = senders.getWordCount();
        copySources(remoteSources, senders.getSources(), first, wordCount);
        System.arraycopy(senders.getWords(), first * wordCount, words, 0, rowCount * wordCount);
    }

    /** Replaces the rows with the next of the sources {@code first..end-1}, without words. */
    void selectRange(boolean remoteSources, int first, int end) {
        resetRows(remoteSources, getRowCapacity(remoteSources), 0);
        rowCount = Math.min(getRowCapacity(remoteSources), end - first);
        for (int row = 0; row < rowCount; row++) {
            sources[row] = first + row;
        }
    }

    /** Sets the words of each row to the payload of its source. */
    void loadPayloads(Broadcasts broadcasts) {
        broadcasts.loadPayloads(sources, 0, rowCount, words);
    }

    /** Fills each row with the edges of its source that end in this shard. */
    void loadEdges(GraphShard graph) {
        if (remote) {
            loadIncomingEdges(graph);
        } else {
            loadLocalEdges(graph);
        }
    }

    /** Returns whether a loop per row would cost more than its few edges. {@link #targetRows} is then set. */
    boolean hasShortRows() {
        return shortRows || remote;
    }

    /** Returns the row of each target. */
    int[] findTargetRows() {
        if (!hasShortRows() && !hasTargetRows) {
            hasTargetRows = true;
            computeTargetRows();
        }
        return targetRows;
    }

    /** Lists the positions of the targets whose bit in {@code set} equals {@code bit}, and returns their number. */
    int selectTargets(IndexSet set, int bit, IndexList positions) {
        positions.resize(0);
        for (int first = 0; first < targetCount; first += Long.SIZE) {
            int count = Math.min(Long.SIZE, targetCount - first);
            long bits = gatherBits(set.getWords(), targets, first, first + count);
            positions.appendBits(first, (bits ^ (bit - 1)) >>> (Long.SIZE - count));
        }
        return positions.getSize();
    }

    long getSourceId(GraphShard graph, int row) {
        return remote ? graph.getGroupSourceId(sources[row]) : graph.getVertexId(sources[row]);
    }

    /** Returns the bits of {@code words} at {@code indexes[start..end)}, in the highest bits of a word. */
    private static long gatherBits(long[] words, int[] indexes, int start, int end) {
        long bits = 0;
        for (int position = start; position < end; position++) {
            int index = indexes[position];
            bits = (bits >>> 1) | (words[index >>> IndexSet.WORD_SHIFT] >>> index << (Long.SIZE - 1));
        }
        return bits;
    }

    private static int getRowCapacity(boolean remoteSources) {
        return remoteSources ? TARGET_GROUP_COUNT : TARGET_ROW_COUNT;
    }

    private void copySources(boolean remoteSources, IndexList senders, int first, int wordCount) {
        int rowCapacity = getRowCapacity(remoteSources);
        resetRows(remoteSources, rowCapacity, wordCount);
        appendSources(senders.getValues(), first, Math.min(rowCapacity, senders.getSize() - first));
    }
}
