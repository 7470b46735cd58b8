package io.tickgraph.reference;

import io.tickgraph.graph.GraphShard;
import java.util.Arrays;

/**
 * The outgoing edges of a few vertices as one list of (source, target) pairs, in no particular order. Each loop over
 * the list consists of independent loads, so their cache misses overlap (journal/reference-engine.md).
 */
final class NeighborList {
    static final int MAX_SOURCE_COUNT = 64;

    private final GraphCursor cursor;
    private final long[] sourceIds = new long[MAX_SOURCE_COUNT];
    private byte[] sourceIndexes = {};
    private int[] targets = {};
    private int size;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private int prefetchChecksum;

    NeighborList(FlatGraph graph) {
        cursor = new GraphCursor(graph);
    }

    /** Replaces the list by the edges of {@code sources}. */
    void loadEdges(int[] sources) {
        int edgeCount = 0;
        for (int source : sources) {
            cursor.selectVertex(source);
            edgeCount = Math.addExact(edgeCount, cursor.getOutDegree());
        }
        if (edgeCount > targets.length) {
            targets = new int[edgeCount];
            sourceIndexes = new byte[edgeCount];
        }
        prefetchRows(sources);
        size = 0;
        for (int index = 0; index < sources.length; index++) {
            cursor.selectVertex(sources[index]);
            appendEdges(index);
        }
    }

    /** Keeps the edges whose target has the flag 1, and removes those whose target has 0. */
    void retainTargets(byte[] flags) {
        int retainedCount = 0;
        for (int index = 0; index < size; index++) {
            int target = targets[index];
            targets[retainedCount] = target;
            sourceIndexes[retainedCount] = sourceIndexes[index];
            retainedCount += flags[target];
        }
        size = retainedCount;
    }

    void prefetchCounts(Inbox inbox) {
        int sum = 0;
        for (int index = 0; index < size; index++) {
            sum += inbox.getCount(targets[index]);
        }
        prefetchChecksum = sum;
    }

    int size() {
        return size;
    }

    /** Returns the position of an edge's source in the argument of {@link #loadEdges}. */
    int getSourceIndex(int index) {
        return sourceIndexes[index];
    }

    long getSourceId(int index) {
        return sourceIds[sourceIndexes[index]];
    }

    int getTarget(int index) {
        return targets[index];
    }

    void prefetchRows(int[] sources) {
        int sum = 0;
        for (int source : sources) {
            cursor.selectVertex(source);
            FlatGraph.Section section = cursor.getSection();
            GraphShard file = section.file();
            int vertex = cursor.getIndexInFile();
            sum += file.getLocalTarget(file.getRowOffset(vertex), 0)
                    + file.getLocalTarget(file.getBoundaryOffset(vertex), 0)
                    + section.cutTargets()[section.getCutIndex(file.getOutgoingEdgeStart(vertex))];
        }
        prefetchChecksum = sum;
    }

    private void appendEdges(int sourceIndex) {
        FlatGraph.Section section = cursor.getSection();
        GraphShard file = section.file();
        int vertex = cursor.getIndexInFile();
        int degree = file.getOutDegree(vertex);
        int localDegree = file.getLocalDegree(vertex);
        long rowOffset = file.getRowOffset(vertex);
        for (int edge = 0; edge < localDegree; edge++) {
            targets[size + edge] = section.start() + file.getLocalTarget(rowOffset, edge);
        }
        int firstCutIndex = section.getCutIndex(file.getOutgoingEdgeStart(vertex));
        System.arraycopy(section.cutTargets(), firstCutIndex, targets, size + localDegree, degree - localDegree);
        Arrays.fill(sourceIndexes, size, size + degree, (byte) sourceIndex);
        sourceIds[sourceIndex] = cursor.getId();
        size += degree;
    }
}
