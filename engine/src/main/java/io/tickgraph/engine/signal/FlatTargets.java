package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** The cached targets of incoming groups, most of which have one edge. An entry is a group and one of its targets. */
final class FlatTargets implements CachedTargets {
    private static final int BLOCK_LENGTH = 2048;

    /** {@link #singleTargets} is built once one per this many groups has been loaded, which amortizes its cost. */
    private static final int GROUPS_PER_LOAD = 4;

    private final GraphShard graph;
    private final NativeBuffer entries;

    /** The target of each group with one edge, and -1 for the others. It spares one of a group's two cache misses. */
    private final NativeArray singleTargets;

    private long loadedGroupCount;
    private int entryCount;

    /** The sum of the prefetched bytes. Storing it keeps the compiler from removing the loads. */
    int prefetchChecksum;

    FlatTargets(GraphShard graph, NativeArena arena) {
        this.graph = graph;
        entries = new NativeBuffer(arena);
        singleTargets = new NativeArray(graph.getGroupCount(), Integer.BYTES, arena);
    }

    @Override
    public long deliverSignals(IndexSet senders, IndexList addedSources, Inbox inbox, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        int previousCount = entryCount;
        entryCount = 0;
        inbox.prefetchCounts(previousCount);
        for (int start = 0; start < previousCount; start += BLOCK_LENGTH) {
            batch.resetRows(true, 0, 0);
            batch.reserveTargets(BLOCK_LENGTH);
            int count = Math.min(BLOCK_LENGTH, previousCount - start);
            prefetchChecksum = NativeMemory.prefetchRange(getAddress(start), count * Long.BYTES);
            batch.targetCount = retainEntries(getAddress(start), count, senders, getAddress(entryCount), batch.targets);
            inbox.deliverBatch(batch);
            entryCount += batch.targetCount;
        }
        loadedGroupCount += addedSources.getSize();
        if (loadedGroupCount > graph.getGroupCount() / GROUPS_PER_LOAD) {
            appendSingleTargets(addedSources, batch);
            inbox.deliverBatch(batch);
        }
        for (int first = 0; first < addedSources.getSize(); first += batch.rowCount) {
            batch.selectSources(true, addedSources, first, EdgeBatch.NO_PAYLOADS);
            batch.loadEdges(graph);
            inbox.deliverBatch(batch);
            appendEntries(batch);
        }
        entries.shrinkCapacity((long) entryCount * Long.BYTES);
        return entryCount;
    }

    @Override
    public void clear() {
        entryCount = 0;
        entries.trimCapacity(0);
    }

    /** Moves the entries of {@code senders} to {@code destination}, lists their targets and returns their number. */
    private static int retainEntries(long source, int count, IndexSet senders, long destination, int[] targets) {
        Objects.checkFromIndexSize(0, count, targets.length);
        long retainedCount = 0;
        for (int index = 0; index < count; index++) {
            long entry = UnsafeApi.getLong(source + (long) index * Long.BYTES);
            UnsafeApi.putInt(targets, NativeMemory.INT_ARRAY_OFFSET + retainedCount * Integer.BYTES, (int) entry);
            UnsafeApi.putLong(destination + retainedCount * Long.BYTES, entry);
            retainedCount += senders.getBitUnchecked(entry >>> Integer.SIZE);
        }
        return (int) retainedCount;
    }

    /**
     * Removes the groups with one edge from {@code groups}, appends their entries and lists their targets in
     * {@code batch}.
     */
    private void appendSingleTargets(IndexList groups, EdgeBatch batch) {
        if (!singleTargets.isAllocated()) {
            findSingleTargets();
        }
        int[] values = groups.getValues();
        int groupCount = groups.getSize();
        batch.resetRows(true, 0, 0);
        batch.reserveTargets(groupCount);
        int[] targets = batch.targets;
        long table = singleTargets.getAddress(0);
        for (int index = 0; index < groupCount; index++) {
            targets[index] = UnsafeApi.getInt(table + (long) values[index] * Integer.BYTES);
        }
        entries.reserveBytes(((long) entryCount + groupCount) * Long.BYTES);
        long address = getAddress(entryCount);
        int otherCount = 0;
        for (int index = 0; index < groupCount; index++) {
            int group = values[index];
            int target = targets[index];
            values[otherCount] = group;
            targets[index - otherCount] = target;
            UnsafeApi.putLong(address + (long) (index - otherCount) * Long.BYTES, encodeEntry(group, target));
            otherCount += target >>> (Integer.SIZE - 1);
        }
        groups.resize(otherCount);
        batch.targetCount = groupCount - otherCount;
        entryCount += batch.targetCount;
    }

    private void findSingleTargets() {
        singleTargets.ensureAllocated();
        for (int group = 0; group < graph.getGroupCount(); group++) {
            int edge = graph.getIncomingEdgeStart(group);
            singleTargets.put(
                    group, graph.getIncomingEdgeStart(group + 1) == edge + 1 ? graph.getIncomingTarget(edge) : -1);
        }
    }

    private static long encodeEntry(int group, int target) {
        return ((long) group << Integer.SIZE) | target;
    }

    private void appendEntries(EdgeBatch batch) {
        entries.reserveBytes(((long) entryCount + batch.targetCount) * Long.BYTES);
        long address = getAddress(entryCount);
        for (int position = 0; position < batch.targetCount; position++) {
            UnsafeApi.putLong(
                    address + (long) position * Long.BYTES,
                    encodeEntry(batch.sources[batch.targetRows[position]], batch.targets[position]));
        }
        entryCount += batch.targetCount;
    }

    private long getAddress(int entryIndex) {
        return entries.getAddress() + (long) entryIndex * Long.BYTES;
    }
}
