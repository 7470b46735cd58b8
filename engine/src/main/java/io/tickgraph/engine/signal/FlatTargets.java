package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.graph.GraphShard;
import org.agrona.UnsafeApi;

/** The cached targets of incoming groups, most of which have one edge. An entry is a group and one of its targets. */
final class FlatTargets implements CachedTargets {
    private static final int BLOCK_LENGTH = 2048;

    private final GraphShard graph;
    private final NativeBuffer entries;
    private int entryCount;

    FlatTargets(GraphShard graph, NativeArena arena) {
        this.graph = graph;
        entries = new NativeBuffer(arena);
    }

    @Override
    public long deliverSignals(IndexSet senders, IndexList addedSources, Inbox inbox, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        int previousCount = entryCount;
        entryCount = 0;
        inbox.touchCounts(previousCount);
        for (int start = 0; start < previousCount; start += BLOCK_LENGTH) {
            batch.reset(true, 0, 0);
            batch.reserveTargets(BLOCK_LENGTH);
            batch.targetCount = retainEntries(
                    getAddress(start),
                    Math.min(BLOCK_LENGTH, previousCount - start),
                    senders,
                    getAddress(entryCount),
                    batch.targets);
            inbox.deliverBatch(batch);
            entryCount += batch.targetCount;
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
        int retainedCount = 0;
        for (int index = 0; index < count; index++) {
            long entry = UnsafeApi.getLong(source + (long) index * Long.BYTES);
            targets[retainedCount] = (int) entry;
            UnsafeApi.putLong(destination + (long) retainedCount * Long.BYTES, entry);
            retainedCount += (int) senders.getBitUnchecked(entry >>> Integer.SIZE);
        }
        return retainedCount;
    }

    private void appendEntries(EdgeBatch batch) {
        entries.reserveBytes(((long) entryCount + batch.targetCount) * Long.BYTES);
        long address = getAddress(entryCount);
        for (int position = 0; position < batch.targetCount; position++) {
            UnsafeApi.putLong(
                    address + (long) position * Long.BYTES,
                    ((long) batch.sources[batch.targetRows[position]] << Integer.SIZE) | batch.targets[position]);
        }
        entryCount += batch.targetCount;
    }

    private long getAddress(int entryIndex) {
        return entries.getAddress() + (long) entryIndex * Long.BYTES;
    }
}
