package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/**
 * The edges of the local or of the remote sources that keep broadcasting one payload, for {@link DeferredSignals}. An
 * <b>entry</b> is a 24-bit target followed by its signal's 8-bit level. A source owns chunks of entries, in no
 * particular order; an unused entry has level 0. A chunk's <b>header</b> has its owner, its first edge and its number
 * of edges.
 */
final class WakeLevelCache {
    /** The cache is used between one sender per this many sources and one per {@link #MIN_SOURCES_PER_SENDER}. */
    private static final int MAX_SOURCES_PER_SENDER = 256;

    private static final int MIN_SOURCES_PER_SENDER = 3;
    private static final int LOCAL_CHUNK_SHIFT = 3;
    private static final int LENGTH_BITS = 4;
    private static final int EDGE_BITS = 30;
    private static final int BLOCK_LENGTH = 4096;

    private final GraphShard graph;
    private final boolean remote;
    private final int sourceCount;
    private final int chunkShift;
    private final EdgeLoop loop;
    private final WakeLevelCursor cursor;
    private final NativeBuffer entries;
    private final NativeBuffer headers;

    /** The senders of the previous update whose payload has not been replaced since. */
    private final IndexSet unchangedSenders;

    private boolean populated;
    private int chunkCount;
    private long signalCount;

    /** The sum of the prefetched bytes. Storing it keeps the compiler from removing the loads. */
    int prefetchChecksum;

    WakeLevelCache(GraphShard graph, boolean remote, EdgeLoop loop, NativeArena arena) {
        this.graph = graph;
        this.remote = remote;
        this.loop = loop;
        sourceCount = remote ? graph.getGroupCount() : graph.getVertexCount();
        chunkShift = remote ? 0 : LOCAL_CHUNK_SHIFT;
        cursor = new WakeLevelCursor(graph);
        entries = new NativeBuffer(arena);
        headers = new NativeBuffer(arena);
        unchangedSenders = new IndexSet(sourceCount);
    }

    long getSignalCount() {
        return signalCount;
    }

    /** Records that the first {@code count} of {@code sources} have a new payload. */
    void invalidateSources(int[] sources, int count) {
        unchangedSenders.prefetchIfDense(count);
        for (int index = 0; index < count; index++) {
            unchangedSenders.remove(sources[index]);
        }
    }

    /**
     * Stores the edges of {@code senders}. Stores none and returns false if they are too few, too many or mostly new.
     */
    boolean updateEdges(IndexSet senders, NativeArray[] payloads, Workspace workspace) {
        unchangedSenders.retainAll(senders);
        listFreeChunks(workspace.freeChunks);
        IndexList addedSources = workspace.senders;
        int senderCount = unchangedSenders.replaceMembers(senders, addedSources);
        if (2 * addedSources.getSize() >= senderCount
                || senderCount < sourceCount / MAX_SOURCES_PER_SENDER
                || senderCount > sourceCount / MIN_SOURCES_PER_SENDER) {
            populated = false;
            chunkCount = 0;
        } else {
            if (!populated) {
                senders.listMembers(addedSources);
            }
            populated = true;
            addSources(addedSources, payloads, workspace);
            removeChunks(workspace.freeChunks);
        }
        entries.shrinkCapacity((long) getEntryCount() * Integer.BYTES);
        headers.shrinkCapacity((long) chunkCount * Long.BYTES);
        return populated;
    }

    /** Adds the level of each edge to its target's element of {@code sums}, with saturation. */
    void addLevels(byte[] sums) {
        for (int start = 0; start < getEntryCount(); start += BLOCK_LENGTH) {
            addBlock(getEntryAddress(start), prefetchBlock(start), sums);
        }
    }

    /**
     * Fills {@code workspace.edges} with the next edges into {@code readers} from entry {@code start}, one per row.
     * Returns the entry at which to continue.
     */
    int selectEdges(int start, IndexSet readers, NativeArray[] payloads, Workspace workspace) {
        int[] positions = workspace.selectedPositions.resize(2 * BLOCK_LENGTH);
        int count = 0;
        int next = start;
        for (; next < getEntryCount() && count < EdgeBatch.TARGET_ROW_COUNT; next += BLOCK_LENGTH) {
            count = selectBlock(entries.getAddress(), next, next + prefetchBlock(next), readers, positions, count);
        }
        EdgeBatch batch = workspace.edges;
        batch.resetRows(remote, count, payloads.length);
        for (int row = 0; row < count; row++) {
            int position = positions[row];
            long header = UnsafeApi.getLong(getHeaderAddress(position >>> chunkShift));
            batch.sources[row] = (int) (header >>> (EDGE_BITS + LENGTH_BITS));
            batch.firstEdges[row] =
                    ((int) (header >>> LENGTH_BITS) & ((1 << EDGE_BITS) - 1)) + (position & ((1 << chunkShift) - 1));
            batch.targets[row] = UnsafeApi.getInt(getEntryAddress(position)) >>> Byte.SIZE;
            batch.rowStarts[row + 1] = row + 1;
        }
        batch.rowCount = count;
        batch.targetCount = count;
        batch.loadPayloads(payloads);
        return next;
    }

    int getEntryCount() {
        return chunkCount << chunkShift;
    }

    private static void addBlock(long address, int count, byte[] sums) {
        for (int index = 0; index < count; index++) {
            long entry = Integer.toUnsignedLong(UnsafeApi.getInt(address + (long) index * Integer.BYTES));
            // storeRows has checked the bounds of the target.
            long offset = NativeMemory.BYTE_ARRAY_OFFSET + (entry >>> Byte.SIZE);
            int sum = Byte.toUnsignedInt(UnsafeApi.getByte(sums, offset)) + ((int) entry & DeferredSignals.MAX_LEVEL);
            UnsafeApi.putByte(sums, offset, (byte) Math.min(sum, DeferredSignals.MAX_LEVEL));
        }
    }

    private static int selectBlock(
            long address, int start, int end, IndexSet readers, int[] positions, int firstIndex) {
        int count = firstIndex;
        for (int position = start; position < end; position++) {
            long entry = Integer.toUnsignedLong(UnsafeApi.getInt(address + (long) position * Integer.BYTES));
            if (readers.getBitUnchecked(entry >>> Byte.SIZE) != 0) {
                positions[count] = position;
                count += Integer.signum((int) entry & DeferredSignals.MAX_LEVEL);
            }
        }
        return count;
    }

    /** Prefetches the block of entries from {@code start} and returns its length. */
    private int prefetchBlock(int start) {
        int length = Math.min(BLOCK_LENGTH, getEntryCount() - start);
        prefetchChecksum = NativeMemory.prefetchRange(getEntryAddress(start), length * Integer.BYTES);
        return length;
    }

    /** Lists the chunks whose owner is not in {@link #unchangedSenders}, ascending, and counts the other signals. */
    private void listFreeChunks(IndexList freeChunks) {
        int[] values = freeChunks.resize(chunkCount);
        int freeCount = 0;
        long retainedSignalCount = 0;
        for (int chunk = 0; chunk < chunkCount; chunk++) {
            long header = UnsafeApi.getLong(getHeaderAddress(chunk));
            long retained = unchangedSenders.getBitUnchecked(header >>> (EDGE_BITS + LENGTH_BITS));
            values[freeCount] = chunk;
            freeCount += 1 - (int) retained;
            retainedSignalCount += header & ((1 << LENGTH_BITS) - 1) & -retained;
        }
        freeChunks.resize(freeCount);
        signalCount = retainedSignalCount;
    }

    private void addSources(IndexList sources, NativeArray[] payloads, Workspace workspace) {
        EdgeBatch batch = workspace.edges;
        for (int first = 0; first < sources.getSize(); first += batch.rowCount) {
            batch.selectSources(remote, sources, first, payloads);
            batch.loadEdges(graph);
            int[] levels = workspace.wakeUnits.resize(batch.targetCount);
            cursor.setBatch(batch);
            try {
                loop.computeWakeLevels(cursor, batch, payloads.length, levels);
            } catch (Throwable _) {
                // Whether a run fails must not depend on the cache. At the highest level, every edge into a waking
                // vertex is evaluated, which reports the failure if a delivered signal has it.
                Arrays.fill(levels, 0, batch.targetCount, DeferredSignals.MAX_LEVEL);
            }
            storeRows(batch, levels);
            signalCount += batch.targetCount;
        }
    }

    private void storeRows(EdgeBatch batch, int[] levels) {
        for (int position = 0; position < batch.targetCount; position++) {
            levels[position] |= Objects.checkIndex(batch.targets[position], graph.getVertexCount()) << Byte.SIZE;
        }
        int chunkLength = 1 << chunkShift;
        long maxChunkCount = (long) chunkCount + batch.rowCount + (batch.targetCount >>> chunkShift);
        entries.reserveBytes(maxChunkCount * chunkLength * Integer.BYTES);
        headers.reserveBytes(maxChunkCount * Long.BYTES);
        for (int row = 0; row < batch.rowCount; row++) {
            int start = batch.rowStarts[row];
            int end = batch.rowStarts[row + 1];
            long firstEdge = ((long) batch.sources[row] << EDGE_BITS)
                    | Objects.checkFromIndexSize(batch.firstEdges[row], end - start, graph.getEdgeIndexCount());
            for (int position = start; position < end; position += chunkLength) {
                int length = Math.min(chunkLength, end - position);
                UnsafeApi.putLong(
                        getHeaderAddress(chunkCount), ((firstEdge + position - start) << LENGTH_BITS) | length);
                storeChunk(getEntryAddress(getEntryCount()), levels, position, length);
                chunkCount++;
            }
        }
    }

    private void storeChunk(long address, int[] values, int position, int length) {
        UnsafeApi.putInt(address, values[position]);
        for (int lane = 1; !remote && lane < 1 << LOCAL_CHUNK_SHIFT; lane++) {
            // Unused entries have different targets, because additions to one address would wait for each other.
            int unusedEntry = ((position + lane) & (Long.SIZE - 1)) << Byte.SIZE;
            UnsafeApi.putInt(
                    address + (long) lane * Integer.BYTES, lane < length ? values[position + lane] : unusedEntry);
        }
    }

    /**
     * Fills each free chunk with the last one. In descending order, the last chunk is in use or is that chunk itself.
     */
    private void removeChunks(IndexList freeChunks) {
        for (int index = freeChunks.getSize() - 1; index >= 0; index--) {
            int chunk = freeChunks.getValues()[index];
            chunkCount--;
            UnsafeApi.putLong(getHeaderAddress(chunk), UnsafeApi.getLong(getHeaderAddress(chunkCount)));
            long source = getEntryAddress(getEntryCount());
            long destination = getEntryAddress(chunk << chunkShift);
            UnsafeApi.putInt(destination, UnsafeApi.getInt(source));
            for (int offset = 0; !remote && offset < Integer.BYTES << LOCAL_CHUNK_SHIFT; offset += Long.BYTES) {
                UnsafeApi.putLong(destination + offset, UnsafeApi.getLong(source + offset));
            }
        }
    }

    private long getEntryAddress(int position) {
        return entries.getAddress() + (long) position * Integer.BYTES;
    }

    private long getHeaderAddress(int chunk) {
        return headers.getAddress() + (long) chunk * Long.BYTES;
    }
}
