package io.tickgraph.engine.signal;

import io.tickgraph.api.SignalType;
import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.doubles.DoubleArrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * For each incoming group a 64-bit element with its targets, if it has at most three, as almost all have. This spares one of
 * the two cache misses in the graph, and a loop per group (journal/edge-visits.md). Each element has a parity bit,
 * which is checked when it is read.
 */
final class GroupTargets implements CheckedState {
    /** The targets are below this bit. Their number, or 0 if they do not fit, is in the two bits from it. */
    private static final int COUNT_SHIFT = 60;

    private static final int MAX_TARGET_COUNT = 3;

    /** The bit below it is zero, so that an element is no NaN. */
    private static final int PARITY_SHIFT = Long.SIZE - 1;

    /** The memory of a lookup. It belongs to the thread's workspace. */
    static final class Buffers {
        /** More cache misses overlap in floating-point registers than in others. */
        private double[] elements = DoubleArrays.EMPTY_ARRAY;

        private final IndexList groups = new IndexList();
        private final IndexList targets = new IndexList();
    }

    private final GraphShard graph;
    private final NativeArray elements;
    private final int targetBits;

    /** The lookups that the table would have served. It only decides when the table is built. */
    private long missedLookupCount;

    private boolean corrupt;

    GroupTargets(GraphShard graph, NativeArena arena) {
        this.graph = graph;
        elements = new NativeArray(graph.getGroupCount(), Long.BYTES, arena);
        targetBits = Integer.SIZE - Integer.numberOfLeadingZeros(Math.max(1, graph.getVertexCount() - 1));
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
            long element = encodeGroup(edge, nextEdge - edge);
            long parity = Long.bitCount(element);
            UnsafeApi.putLong(address + (long) group * Long.BYTES, element | (parity << PARITY_SHIFT));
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
            batch.selectSources(true, groups, first);
            batch.loadEdges(graph);
            targets.appendAll(batch.targets, batch.targetCount);
        }
    }

    /** Like the overload, for the first {@code count} of {@code groups}, which it preserves. The result is in {@code buffers}. */
    IndexList listTargets(int[] groups, int count, Buffers buffers, EdgeBatch batch) {
        buffers.groups.resize(0);
        buffers.groups.appendAll(groups, count);
        listTargets(buffers.groups, buffers.targets, buffers, batch);
        return buffers.targets;
    }

    @Override
    public boolean isIntact() {
        return !corrupt;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (elements.isAllocated()) {
            int group = (int) (bitIndex / Long.SIZE % graph.getGroupCount());
            elements.put(group, elements.get(group) ^ (1L << bitIndex));
        }
    }

    private long encodeGroup(int firstEdge, int edgeCount) {
        if (edgeCount > Math.min(MAX_TARGET_COUNT, COUNT_SHIFT / targetBits)) {
            return 0;
        }
        long element = (long) edgeCount << COUNT_SHIFT;
        for (int index = 0; index < edgeCount; index++) {
            long target = Objects.checkIndex(graph.getIncomingTarget(firstEdge + index), graph.getVertexCount());
            element |= target << (index * targetBits);
        }
        return element;
    }

    /** Removes the groups whose targets are in the table from {@code groups}, and lists those targets. */
    private void extractShortGroups(IndexList groups, IndexList targets, Buffers buffers) {
        int count = groups.getSize();
        buffers.elements = DoubleArrays.grow(buffers.elements, count, 0);
        gatherElements(elements.getAddress(0), groups.getValues(), count, buffers.elements);
        if (!haveEvenParity(buffers.elements, count)) {
            corrupt = true;
            throw new CorruptStateException("The element of an incoming group does not match its parity bit");
        }
        int[] output = targets.resize(Math.multiplyExact(count, MAX_TARGET_COUNT));
        int[] groupValues = groups.getValues();
        double[] values = buffers.elements;
        long mask = (1L << targetBits) - 1;
        long pairMask = mask | (mask << Integer.SIZE);
        int thirdShift = 2 * targetBits;
        long targetCount = 0;
        int groupCount = 0;
        for (int index = 0; index < count; index++) {
            long element = Double.doubleToRawLongBits(values[index]);
            long offset = NativeMemory.INT_ARRAY_OFFSET + targetCount * Integer.BYTES;
            UnsafeApi.putLong(output, offset, Long.expand(element, pairMask));
            UnsafeApi.putInt(output, offset + Long.BYTES, (int) ((element >>> thirdShift) & mask));
            targetCount += (element >>> COUNT_SHIFT) & MAX_TARGET_COUNT;
            if (element == 0) {
                groupValues[groupCount++] = groupValues[index];
            }
        }
        targets.resize((int) targetCount);
        groups.resize(groupCount);
    }

    /** The cache misses overlap only in a loop that does nothing else. */
    private static void gatherElements(long address, int[] groups, int count, double[] output) {
        for (int index = 0; index < count; index++) {
            output[index] = UnsafeApi.getDouble(address + (long) groups[index] * Long.BYTES);
        }
    }

    private static boolean haveEvenParity(double[] values, int count) {
        int bitCounts = 0;
        for (int index = 0; index < count; index++) {
            bitCounts |= Long.bitCount(Double.doubleToRawLongBits(values[index]));
        }
        return (bitCounts & 1) == 0;
    }
}
