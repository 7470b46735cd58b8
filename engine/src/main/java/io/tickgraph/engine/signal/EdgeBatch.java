package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.RowBatch;

/** Signals on their way to an inbox, as rows: consecutive edges of one source that carry the same words. */
final class EdgeBatch extends RowBatch {
    /** Rows per batch, a compromise between overlapping many cache misses and fitting the first-level cache. */
    static final int TARGET_ROW_COUNT = 256;

    /** Rows per batch of incoming groups, which have few edges each. */
    static final int TARGET_GROUP_COUNT = 2048;

    static final NativeArray[] NO_PAYLOADS = new NativeArray[0];

    /** Whether the sources are groups of incoming cut edges instead of local vertices. */
    boolean remote;

    /**
     * Whether row {@code i} has exactly {@code targets[i]}; {@link #rowStarts} and {@link #firstEdges} are then unset.
     */
    boolean singleEdgeRows;

    /** The words of all rows, row by row. */
    long[] words = new long[0];

    /** Removes all rows and ensures capacity for {@code rowCapacity} rows of {@code wordCount} words. */
    void resetRows(boolean remoteSources, int rowCapacity, int wordCount) {
        remote = remoteSources;
        singleEdgeRows = false;
        rowCount = 0;
        targetCount = 0;
        reserveRows(rowCapacity);
        if (words.length < rowCapacity * wordCount) {
            words = new long[rowCapacity * wordCount];
        }
    }

    /** Appends a row of one edge and returns its index. */
    int appendEdge(int source, int target) {
        int row = rowCount;
        sources[row] = source;
        targets[row] = target;
        targetRows[row] = row;
        rowCount = row + 1;
        targetCount = row + 1;
        singleEdgeRows = true;
        return row;
    }

    /** Replaces the rows with the next of {@code senders} from {@code first}, and their words in {@code payloads}. */
    void selectSources(boolean remoteSources, IndexList senders, int first, NativeArray[] payloads) {
        int rowCapacity = remoteSources ? TARGET_GROUP_COUNT : TARGET_ROW_COUNT;
        resetRows(remoteSources, rowCapacity, payloads.length);
        appendSources(senders.getValues(), first, Math.min(rowCapacity, senders.getSize() - first));
        loadPayloads(payloads);
    }

    /** Sets the words of each row to the payload of its source. */
    void loadPayloads(NativeArray[] payloads) {
        for (int word = 0; word < payloads.length; word++) {
            for (int row = 0; row < rowCount; row++) {
                words[row * payloads.length + word] = payloads[word].get(sources[row]);
            }
        }
    }

    /** Fills each row with the edges of its source that end in this shard. */
    void loadEdges(GraphShard graph) {
        if (remote) {
            loadIncomingEdges(graph);
        } else {
            loadLocalEdges(graph);
        }
    }

    /** Appends the source of each target to {@code output}. Requires {@link #targetRows}. */
    void appendSourceOfEachTarget(IndexList output) {
        int first = output.getSize();
        int[] values = output.resize(first + targetCount);
        for (int position = 0; position < targetCount; position++) {
            values[first + position] = sources[targetRows[position]];
        }
    }

    int getRowStart(int row) {
        return singleEdgeRows ? row : rowStarts[row];
    }

    long getSourceId(GraphShard graph, int row) {
        return remote ? graph.getGroupSourceId(sources[row]) : graph.getVertexId(sources[row]);
    }
}
