package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.state.ShardState;
import io.tickgraph.graph.GraphShard;

/**
 * Lists the targets of incoming groups. Most groups have one edge, and an index of their targets spares one of the two
 * cache misses that such a group costs in the graph.
 */
final class GroupTargets {
    /** The index is built once one per this many groups has been listed, which amortizes its cost. */
    private static final int GROUPS_PER_LOOKUP = 4;

    private static final int SEVERAL_TARGETS = 1 << 30;

    private final GraphShard graph;

    /** The target of each group, or {@link #SEVERAL_TARGETS}. */
    private final ParityArray singleTargets;

    private long lookupCount;

    GroupTargets(GraphShard graph, ShardState state, NativeArena arena) {
        this.graph = graph;
        singleTargets = new ParityArray(graph.getGroupCount(), arena);
        state.addCheckedState("index of incoming groups", singleTargets);
    }

    /**
     * Fills {@code targets} with the targets of the groups of {@code batch} in any order, and {@code targetValues} with
     * the element of {@code rowValues} that belongs to each. Overwrites the rows and {@code rowValues}.
     */
    void listTargets(EdgeBatch batch, int[] rowValues, IndexList targets, IndexList targetValues) {
        int rowCount = batch.rowCount;
        lookupCount += rowCount;
        int count = 0;
        if (lookupCount > graph.getGroupCount() / GROUPS_PER_LOOKUP) {
            if (!singleTargets.isAllocated()) {
                buildIndex();
            }
            singleTargets.prefetchElements(batch.sources, batch.rowCount);
            count = moveSingleTargets(batch, rowValues, targets.resize(batch.rowCount), targetValues.resize(batch.rowCount));
        }
        batch.loadEdges(graph);
        targets.resize(count);
        targets.appendAll(batch.targets, batch.targetCount);
        int[] values = targetValues.resize(targets.getSize());
        for (int position = 0; position < batch.targetCount; position++) {
            values[count + position] = rowValues[batch.targetRows[position]];
        }
        batch.rowCount = rowCount;
    }

    /** Removes the groups with one edge from {@code batch}, lists their targets and values, and returns their number. */
    private int moveSingleTargets(EdgeBatch batch, int[] rowValues, int[] targets, int[] targetValues) {
        int[] groups = batch.sources;
        int rowCount = batch.rowCount;
        int otherCount = 0;
        for (int row = 0; row < rowCount; row++) {
            targets[row] = singleTargets.get(groups[row]);
        }
        for (int row = 0; row < rowCount; row++) {
            int target = targets[row];
            int value = rowValues[row];
            groups[otherCount] = groups[row];
            rowValues[otherCount] = value;
            targets[row - otherCount] = target;
            targetValues[row - otherCount] = value;
            otherCount += Integer.divideUnsigned(target, SEVERAL_TARGETS);
        }
        batch.rowCount = otherCount;
        return rowCount - otherCount;
    }

    private void buildIndex() {
        singleTargets.allocateElements();
        for (int group = 0; group < graph.getGroupCount(); group++) {
            int edge = graph.getIncomingEdgeStart(group);
            boolean isSingle = graph.getIncomingEdgeStart(group + 1) == edge + 1;
            singleTargets.set(group, isSingle ? graph.getIncomingTarget(edge) : SEVERAL_TARGETS);
        }
    }
}
