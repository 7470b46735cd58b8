package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.floats.FloatArrays;
import org.agrona.UnsafeApi;

/**
 * For each incoming group its target if it has one edge, as most have, or its first edge if it has two. This spares the
 * cache miss of the graph's edge starts (journal/remote-edge-visits.md). Each element has a parity bit, which is checked when it is read.
 */
final class GroupTargets implements CheckedState {
    private static final int TARGET_MASK = GraphShard.MAX_VERTEX_COUNT - 1;
    private static final int SINGLE_EDGE_SHIFT = Integer.SIZE - 1;
    private static final int PARITY_SHIFT = Integer.SIZE - 2;
    private static final int TWO_EDGES_SHIFT = Integer.SIZE - 3;

    /** Bit 28 of an element is zero, so that it is no NaN. */
    private static final int EDGE_MASK = (1 << 28) - 1;

    /** The memory of a lookup. It belongs to the thread's workspace. */
    static final class Buffers {
        /** More cache misses overlap in floating-point registers than in others. */
        private float[] elements = FloatArrays.EMPTY_ARRAY;

        private final IndexList pairEdges = new IndexList();
    }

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
            int element = encodeGroup(edge, nextEdge - edge);
            int parity = Integer.bitCount(element) & 1;
            UnsafeApi.putInt(address + (long) group * Integer.BYTES, element | (parity << PARITY_SHIFT));
            edge = nextEdge;
        }
    }

    /**
     * Replaces the content of {@code targets} with those of {@code groups}, in any order. Overwrites {@code groups},
     * whose elements are not checked: they must be less than the group count, rounded up to a multiple of 64.
     */
    void listTargets(IndexList groups, IndexList targets, Buffers buffers, EdgeBatch batch) {
        targets.resize(0);
        if (elements.isAllocated()) {
            extractShortGroups(groups, targets, buffers);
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

    private int encodeGroup(int firstEdge, int edgeCount) {
        if (edgeCount == 1) {
            return (1 << SINGLE_EDGE_SHIFT) | graph.getIncomingTarget(firstEdge);
        }
        return edgeCount == 2 && (firstEdge & ~EDGE_MASK) == 0 ? (1 << TWO_EDGES_SHIFT) | firstEdge : 0;
    }

    /** Removes the groups with one or two edges from {@code groups}, and lists their targets. */
    private void extractShortGroups(IndexList groups, IndexList targets, Buffers buffers) {
        int count = groups.getSize();
        long address = elements.getAddress(0);
        buffers.elements = FloatArrays.grow(buffers.elements, count, 0);
        gatherElements(address, groups.getValues(), count, buffers.elements);
        if (!haveEvenParity(buffers.elements, count)) {
            corrupt = true;
            throw new CorruptStateException("The element of an incoming group does not match its parity bit");
        }
        int singleCount = extractSingleTargets(buffers.elements, groups.getValues(), count, targets.resize(count));
        int[] pairEdges = buffers.pairEdges.resize(count - singleCount);
        int pairCount = extractPairEdges(address, groups.getValues(), count - singleCount, pairEdges);
        groups.resize(count - singleCount - pairCount);
        int[] output = targets.resize(singleCount + 2 * pairCount);
        for (int pair = 0; pair < pairCount; pair++) {
            output[singleCount + pair] = graph.getIncomingTarget(pairEdges[pair]);
        }
        for (int pair = 0; pair < pairCount; pair++) {
            output[singleCount + pairCount + pair] = graph.getIncomingTarget(pairEdges[pair] + 1);
        }
    }

    /** The cache misses overlap only in a loop that does nothing else. */
    private static void gatherElements(long address, int[] groups, int count, float[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = UnsafeApi.getFloat(address + (long) groups[index] * Integer.BYTES);
        }
    }

    private static boolean haveEvenParity(float[] values, int count) {
        int bitCounts = 0;
        for (int index = 0; index < count; index++) {
            bitCounts |= Integer.bitCount(Float.floatToRawIntBits(values[index]));
        }
        return (bitCounts & 1) == 0;
    }

    /** Lists the targets of the groups with one edge, and returns their number. Compacts the other {@code groups}. */
    private static int extractSingleTargets(float[] values, int[] groups, int count, int[] targets) {
        int targetCount = 0;
        for (int index = 0; index < count; index++) {
            int element = Float.floatToRawIntBits(values[index]);
            targets[targetCount] = element & TARGET_MASK;
            groups[index - targetCount] = groups[index];
            targetCount += element >>> SINGLE_EDGE_SHIFT;
        }
        return targetCount;
    }

    /** Like {@link #extractSingleTargets}, for the first edges of the groups with two. Checks the parity again. */
    private static int extractPairEdges(long address, int[] groups, int count, int[] edges) {
        int edgeCount = 0;
        for (int index = 0; index < count; index++) {
            int element = UnsafeApi.getInt(address + (long) groups[index] * Integer.BYTES);
            edges[edgeCount] = element & EDGE_MASK;
            groups[index - edgeCount] = groups[index];
            edgeCount += (element >>> TWO_EDGES_SHIFT) & ~Integer.bitCount(element) & 1;
        }
        return edgeCount;
    }
}
