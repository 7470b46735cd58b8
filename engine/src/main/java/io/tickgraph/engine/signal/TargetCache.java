package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import org.agrona.UnsafeApi;

/**
 * A contiguous copy of the targets of the sources that keep broadcasting a signal without words. Every signal is still
 * applied in every tick, but by one sequential scan: only a new source costs cache misses in the graph. The cache never
 * changes a result and is not captured.
 *
 * <p>A source owns one or more chunks of equal length, in no particular order. Unused elements of a chunk address the
 * padding counters of {@link SignalCounts}.
 */
final class TargetCache {
    /** Above one sender per this many sources, the graph is read almost sequentially and a copy only costs memory. */
    private static final int MIN_SOURCES_PER_SENDER = 3;

    private static final int LONG_CHUNK_LENGTH = 8;

    private final GraphShard graph;
    private final boolean remote;
    private final int sourceCount;
    private final int chunkLength;
    private final long chunkBytes;
    private final int firstPaddingTarget;
    private final NativeBuffer chunks;
    private final NativeBuffer owners;
    private IndexSet senders;

    /** The senders of the previous delivery. If {@link #populated}, exactly these have chunks. */
    private IndexSet previousSenders;

    /** The sum of the touched bytes. Storing it keeps the compiler from removing the loads. */
    int touchChecksum;

    private boolean populated;
    private int chunkCount;

    /** Creates a cache of incoming groups if {@code remote}, otherwise of local rows. */
    TargetCache(GraphShard graph, boolean remote, NativeArena arena) {
        this.graph = graph;
        this.remote = remote;
        sourceCount = remote ? graph.getGroupCount() : graph.getVertexCount();
        int meanDegree = (remote ? graph.getIncomingEdgeCount() : graph.getLocalEdgeCount()) / Math.max(1, sourceCount);
        chunkLength = meanDegree < LONG_CHUNK_LENGTH / 2 ? 1 : LONG_CHUNK_LENGTH;
        chunkBytes = (long) chunkLength * GraphShard.TARGET_BYTES;
        firstPaddingTarget = SignalCounts.getFirstPaddingIndex(graph.getVertexCount());
        chunks = new NativeBuffer(arena);
        owners = new NativeBuffer(arena);
        senders = new IndexSet(sourceCount);
        previousSenders = new IndexSet(sourceCount);
    }

    /** Returns the sources of the next delivery, to which the caller adds. */
    IndexSet getSenders() {
        return senders;
    }

    /** Delivers a signal along each edge of {@link #getSenders}, clears that set and returns the number of signals. */
    long deliverSignals(Inbox inbox, Workspace workspace) {
        int senderCount = senders.countMembers();
        if (senderCount == 0 && !populated) {
            return 0;
        }
        IndexList loadedSources = workspace.senders;
        senders.listDifference(previousSenders, loadedSources);
        boolean worthCaching = 2 * loadedSources.getSize() < senderCount
                && senderCount <= sourceCount / MIN_SOURCES_PER_SENDER
                && firstPaddingTarget + SignalCounts.PADDING_COUNT <= GraphShard.MAX_VERTEX_COUNT;
        if (!worthCaching || !populated) {
            senders.listMembers(loadedSources);
            chunkCount = 0;
            chunks.trimCapacity(0);
            owners.trimCapacity(0);
        }
        populated = worthCaching;
        long signalCount = worthCaching
                ? deliverCached(loadedSources, inbox, workspace)
                : deliverUncached(loadedSources, inbox, workspace.edges);
        IndexSet recycled = previousSenders;
        previousSenders = senders;
        senders = recycled;
        senders.clear();
        return signalCount;
    }

    private long deliverUncached(IndexList sources, Inbox inbox, EdgeBatch batch) {
        long signalCount = 0;
        for (int first = 0; first < sources.getSize(); first += batch.rowCount) {
            loadBatch(sources, first, batch);
            inbox.deliverBatch(batch);
            signalCount += batch.targetCount;
        }
        return signalCount;
    }

    private long deliverCached(IndexList addedSources, Inbox inbox, Workspace workspace) {
        IndexList freeChunks = workspace.freeChunks;
        listFreeChunks(freeChunks);
        EdgeBatch batch = workspace.edges;
        for (int first = 0; first < addedSources.getSize(); first += batch.rowCount) {
            loadBatch(addedSources, first, batch);
            storeRows(batch, freeChunks);
        }
        removeChunks(freeChunks);
        return inbox.deliverPackedTargets(chunks.getAddress(), Math.multiplyExact(chunkCount, chunkLength));
    }

    private void loadBatch(IndexList sources, int first, EdgeBatch batch) {
        batch.selectSources(remote, sources, first, EdgeBatch.NO_PAYLOADS);
        batch.loadEdges(graph);
    }

    /** Lists the chunks whose owner no longer sends, ascending. */
    private void listFreeChunks(IndexList freeChunks) {
        int[] values = freeChunks.resize(chunkCount);
        int freeCount = 0;
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            values[freeCount] = chunk;
            freeCount += 1 - senders.getBit(UnsafeApi.getInt(getOwnerAddress(chunk)));
        }
        freeChunks.resize(freeCount);
    }

    /** Stores the rows in chunks from the end of {@code freeChunks}, then in new ones. */
    private void storeRows(EdgeBatch batch, IndexList freeChunks) {
        long maxChunkCount = (long) chunkCount + batch.rowCount + batch.targetCount / chunkLength;
        chunks.reserveBytes(maxChunkCount * chunkBytes + Integer.BYTES);
        owners.reserveBytes(maxChunkCount * Integer.BYTES);
        int[] free = freeChunks.getValues();
        int freeCount = freeChunks.getSize();
        int firstReused = (int) Math.max(0, freeCount - (maxChunkCount - chunkCount));
        touchChecksum += NativeMemory.touchElements(
                chunks.getAddress() + chunkBytes / 2, chunkBytes, free, firstReused, freeCount);
        // In descending order, so that a row can be padded over the start of the next one.
        for (int row = batch.rowCount - 1; row >= 0; row--) {
            int end = batch.rowStarts[row + 1];
            if (chunkLength > 1) {
                padRow(batch.targets, end, row);
            }
            for (int position = batch.rowStarts[row]; position < end; position += chunkLength) {
                int chunk = freeCount > 0 ? free[--freeCount] : chunkCount++;
                UnsafeApi.putInt(getOwnerAddress(chunk), batch.sources[row]);
                storeChunk(getChunkAddress(chunk), batch.targets, position);
            }
        }
        freeChunks.resize(freeCount);
    }

    private void padRow(int[] targets, int end, int row) {
        int padding = firstPaddingTarget + ((row * LONG_CHUNK_LENGTH) & (SignalCounts.PADDING_COUNT - 1));
        for (int lane = 0; lane < LONG_CHUNK_LENGTH; lane++) {
            targets[end + lane] = padding + lane;
        }
    }

    /** Packs 1 or 8 targets of 24 bits. */
    private void storeChunk(long address, int[] targets, int position) {
        if (chunkLength == 1) {
            UnsafeApi.putShort(address, (short) targets[position]);
            UnsafeApi.putByte(address + Short.BYTES, (byte) (targets[position] >>> Short.SIZE));
            return;
        }
        long third = targets[position + 2];
        long sixth = targets[position + 5];
        UnsafeApi.putLong(address, targets[position] | ((long) targets[position + 1] << 24) | (third << 48));
        UnsafeApi.putLong(
                address + Long.BYTES,
                (third >>> 16)
                        | ((long) targets[position + 3] << 8)
                        | ((long) targets[position + 4] << 32)
                        | (sixth << 56));
        UnsafeApi.putLong(
                address + 2 * Long.BYTES,
                (sixth >>> 8) | ((long) targets[position + 6] << 16) | ((long) targets[position + 7] << 40));
    }

    /** Fills each free chunk with the last one. In descending order, the last chunk is in use or is that chunk itself. */
    private void removeChunks(IndexList freeChunks) {
        for (int index = freeChunks.getSize() - 1; index >= 0; index--) {
            int chunk = freeChunks.getValues()[index];
            chunkCount--;
            UnsafeApi.putInt(getOwnerAddress(chunk), UnsafeApi.getInt(getOwnerAddress(chunkCount)));
            UnsafeApi.copyMemory(getChunkAddress(chunkCount), getChunkAddress(chunk), chunkBytes);
        }
    }

    private long getOwnerAddress(int chunk) {
        return owners.getAddress() + (long) chunk * Integer.BYTES;
    }

    private long getChunkAddress(int chunk) {
        return chunks.getAddress() + chunk * chunkBytes;
    }
}
