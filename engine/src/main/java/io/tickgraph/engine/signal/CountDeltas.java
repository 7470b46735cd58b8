package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.CheckedLong;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.BoundaryRows;
import io.tickgraph.graph.GraphShard;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * For a type that only counts, what the starts and stops of early updates will add to each vertex's count on local edges.
 * A sender's row is thereby loaded once, for its targets and its boundary entries (journal/edge-visits.md). The bytes need
 * no checksum: a corrupt one makes the counts differ from theirs.
 */
final class CountDeltas implements CheckedState, RowChunks.CarryHandler {
    /** With fewer senders than one per this many vertices, a second visit costs less than the passes over all deltas. */
    private static final int DENSE_RATIO = 128;

    private final GraphShard graph;
    private final int targetMask;

    /** Each delta plus {@link SignalCounts#DELTA_BIAS}. */
    private final NativeArray bytes;

    private final CheckedLong deltaSum;

    /** The number of senders in the deltas until their tick ends; 0 if there are no valid deltas. */
    private final CheckedLong preparedSenderCount;

    /** The same after their tick. */
    private final CheckedLong committedSenderCount;

    CountDeltas(GraphShard graph, NativeArena arena, CheckedParts parts) {
        this.graph = graph;
        targetMask = BitUtil.findNextPositivePowerOfTwo(graph.getVertexCount()) - 1;
        bytes = new NativeArray(Math.max(Long.SIZE, targetMask + 1), 1, arena);
        deltaSum = parts.addPart(new CheckedLong());
        preparedSenderCount = parts.addPart(new CheckedLong());
        committedSenderCount = parts.addPart(new CheckedLong());
    }

    boolean isProfitable(int senderCount) {
        return senderCount > graph.getVertexCount() / DENSE_RATIO;
    }

    /** Like {@link BoundaryRows#loadEntries}, and sets the deltas to the weights in the {@code tags} of {@code senders}. */
    void loadRows(IndexList senders, int[] tags, BoundaryRows rows, Workspace workspace) {
        preparedSenderCount.set(senders.getSize());
        committedSenderCount.set(0);
        bytes.ensureAllocated();
        long address = bytes.getAddress(0);
        long sizeBytes = (long) IndexSet.countWords(graph.getVertexCount()) * Long.SIZE;
        UnsafeApi.setMemory(address, Math.min(2048, sizeBytes), (byte) SignalCounts.DELTA_BIAS);
        for (long offset = 2048; offset < sizeBytes; offset += 2048) {
            UnsafeApi.copyMemory(address, address + offset, Math.min(2048, sizeBytes - offset));
        }
        rows.clearEntries();
        EdgeBatch batch = workspace.edges;
        long sum = 0;
        for (int first = 0; first < senders.getSize(); first += batch.rowCount) {
            batch.selectSources(false, senders, first, EdgeBatch.NO_PAYLOADS);
            batch.locateLocalEdges(graph, BoundaryRows.BLOCK_BYTES);
            int[] addends = workspace.positions.resize(batch.rowCount);
            for (int row = 0; row < batch.rowCount; row++) {
                addends[row] = BoundaryRows.getWeight(tags[first + row]);
            }
            sum += workspace.chunks.addRows(batch, addends, address, targetMask, this);
            rows.appendCachedEntries(graph, senders.getValues(), tags, first, first + batch.rowCount);
        }
        deltaSum.set(sum);
    }

    /** A delta that exceeds its byte invalidates them all. */
    @Override
    public void addCarry(int vertex, int carry) {
        preparedSenderCount.set(0);
    }

    /** Must end every tick. {@code isCurrent} tells whether {@link #loadRows} has seen exactly the tick's changes. */
    void finishTick(boolean isCurrent) {
        committedSenderCount.set(isCurrent ? preparedSenderCount.get() : 0);
        preparedSenderCount.set(0);
    }

    /** Applies the last tick's deltas and returns true, if they stand for all {@code changeCount} pending changes. */
    boolean tryApplyTo(Inbox inbox, long changeCount, Workspace workspace) {
        if (changeCount == 0 || changeCount != committedSenderCount.get() || !inbox.counts.isDense()) {
            return false;
        }
        inbox.signalCount.add(deltaSum.get());
        inbox.counts.addDeltas(bytes.getAddress(0), deltaSum.get(), workspace);
        return true;
    }

    @Override
    public boolean isIntact() {
        return true;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (bytes.isAllocated()) {
            int vertex = (int) (bitIndex / Byte.SIZE % graph.getVertexCount());
            bytes.put(vertex, bytes.get(vertex) ^ (1L << (bitIndex % Byte.SIZE)));
        }
    }
}
