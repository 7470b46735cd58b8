package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import org.agrona.UnsafeApi;

/**
 * The target of each incoming group that has one edge, as most have. A lookup costs one cache miss, where the graph's
 * sections cost two (journal/remote-edge-visits.md). Each element has a parity bit, which is checked when it is read.
 */
final class GroupTargets implements CheckedState {
    private static final int TARGET_MASK = GraphShard.MAX_VERTEX_COUNT - 1;
    private static final int SINGLE_EDGE_SHIFT = Integer.SIZE - 1;
    private static final int PARITY_SHIFT = Integer.SIZE - 2;

    private final GraphShard graph;
    private final NativeArray elements;

    /** The lookups that the table would have served. It only decides when the table is built. */
    private long missedLookupCount;

    private boolean corrupt;

    GroupTargets(GraphShard graph, NativeArena arena) {
        this.graph = graph;
        elements = new NativeArray(graph.getGroupCount(), Integer.BYTES, arena);
    }

    /** Returns whether a signal of {@code type} does nothing but add 1 to its target's count. */
    static boolean supportsType(SignalType type) {
        return PayloadFormat.combinesPayloads(type) && type.wordCount() == 0;
    }

    /** Builds the table once it would have saved more than that costs, so never in the first tick after a restore. */
    void buildIfProfitable() {
        if (elements.isAllocated() || missedLookupCount <= graph.getGroupCount()) {
            return;
        }
        elements.ensureAllocated();
        long address = elements.getAddress(0);
        for (int group = 0, edge = graph.getIncomingEdgeStart(0); group < graph.getGroupCount(); group++) {
            int nextEdge = graph.getIncomingEdgeStart(group + 1);
            int element = graph.getIncomingTarget(edge) | ((nextEdge - edge == 1 ? 1 : 0) << SINGLE_EDGE_SHIFT);
            int parity = Integer.bitCount(element) & 1;
            UnsafeApi.putInt(address + (long) group * Integer.BYTES, element | (parity << PARITY_SHIFT));
            edge = nextEdge;
        }
    }

    /**
     * Replaces the content of {@code targets} with those of {@code groups}, in any order. Overwrites {@code groups},
     * whose elements are not checked: they must be less than the group count, rounded up to a multiple of 64.
     */
    void listTargets(IndexList groups, IndexList targets, EdgeBatch batch) {
        targets.resize(0);
        if (elements.isAllocated()) {
            extractSingleTargets(groups, targets);
        } else {
            missedLookupCount += groups.getSize();
        }
        for (int first = 0; first < groups.getSize(); first += batch.rowCount) {
            batch.selectSources(true, groups, first, EdgeBatch.NO_PAYLOADS);
            batch.loadEdges(graph);
            targets.appendAll(batch.targets, batch.targetCount);
        }
    }

    @Override
    public boolean isIntact() {
        return !corrupt;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (elements.isAllocated()) {
            int group = (int) (bitIndex / Integer.SIZE % graph.getGroupCount());
            elements.put(group, elements.get(group) ^ (1L << (bitIndex % Integer.SIZE)));
        }
    }

    /** Removes the groups with one edge from {@code groups}, and lists their targets. */
    private void extractSingleTargets(IndexList groups, IndexList targets) {
        int count = groups.getSize();
        int[] values = targets.resize(count);
        gatherElements(elements.getAddress(0), groups.getValues(), count, values);
        if (!haveEvenParity(values, count)) {
            corrupt = true;
            throw new CorruptStateException("The target of an incoming group does not match its parity bit");
        }
        targets.resize(splitElements(groups.getValues(), values, count));
        groups.resize(count - targets.getSize());
    }

    private static void gatherElements(long address, int[] groups, int count, int[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = UnsafeApi.getInt(address + (long) groups[index] * Integer.BYTES);
        }
    }

    private static boolean haveEvenParity(int[] values, int count) {
        int bitCounts = 0;
        for (int index = 0; index < count; index++) {
            bitCounts |= Integer.bitCount(values[index]);
        }
        return (bitCounts & 1) == 0;
    }

    /** Compacts {@code values} to the single targets and {@code groups} to the others. Returns the target count. */
    private static int splitElements(int[] groups, int[] values, int count) {
        int targetCount = 0;
        for (int index = 0; index < count; index++) {
            int element = values[index];
            values[targetCount] = element & TARGET_MASK;
            groups[index - targetCount] = groups[index];
            targetCount += element >>> SINGLE_EDGE_SHIFT;
        }
        return targetCount;
    }
}
