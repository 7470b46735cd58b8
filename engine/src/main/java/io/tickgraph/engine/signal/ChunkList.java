package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.RowBatch;
import org.agrona.UnsafeApi;

/**
 * An off-heap list of chunks. A chunk has 24-bit targets of one source, its owner, as the graph stores them. Its unused
 * elements address the padding counters of {@link SignalCounts}. A chunk is free if its owner does not send.
 */
final class ChunkList {
    static final int CHUNK_LENGTH = RowBatch.PACKED_BLOCK_LENGTH;
    static final long CHUNK_BYTES = (long) CHUNK_LENGTH * GraphShard.TARGET_BYTES;

    private static final int OWNER_BLOCK_LENGTH = 12;
    private static final long RETAINED_BYTES = 1 << 20;

    private final NativeBuffer targets;
    private final NativeBuffer owners;
    private int count;

    /** The sum of the prefetched bytes. Storing it keeps the compiler from removing the loads. */
    int prefetchChecksum;

    ChunkList(NativeArena arena) {
        targets = new NativeBuffer(arena);
        owners = new NativeBuffer(arena);
    }

    int getCount() {
        return count;
    }

    /** Returns the address of a chunk. Eight readable bytes follow the last. */
    long getAddress(int chunk) {
        return targets.getAddress() + chunk * CHUNK_BYTES;
    }

    void clear() {
        trimCapacity(RETAINED_BYTES);
    }

    void freeMemory() {
        trimCapacity(0);
    }

    void shrinkCapacity() {
        targets.shrinkCapacity(count * CHUNK_BYTES + Long.BYTES);
        owners.shrinkCapacity((long) count * Integer.BYTES);
    }

    void prefetchChunks(int start, int end) {
        prefetchChecksum = NativeMemory.prefetchRange(getOwnerAddress(start), (end - start) * Integer.BYTES)
                + NativeMemory.prefetchRange(getAddress(start), (int) ((end - start) * CHUNK_BYTES));
    }

    /** Appends the rows that {@link RowBatch#locatePackedRows} found. */
    void appendRows(GraphShard graph, RowBatch batch) {
        reserveChunks((long) count + batch.rowCount + batch.targetCount / CHUNK_LENGTH + OWNER_BLOCK_LENGTH);
        int firstPaddingTarget = SignalCounts.getFirstPaddingIndex(graph.getVertexCount());
        for (int row = 0; row < batch.rowCount; row++) {
            int length = batch.getRowLength(row);
            long address = getAddress(count);
            batch.copyPackedRow(graph, row, address);
            writePadding(
                    address + (long) length * GraphShard.TARGET_BYTES,
                    firstPaddingTarget + ((row * CHUNK_LENGTH) & (SignalCounts.PADDING_COUNT - 1)));
            long owner = getOwnerAddress(count);
            count += Math.ceilDiv(length, CHUNK_LENGTH);
            writeOwners(owner, getOwnerAddress(count), batch.sources[row]);
        }
    }

    /** Lists the free chunks in {@code start..end-1}, ascending. */
    void listFreeChunks(int start, int end, IndexSet senders, IndexList freeChunks) {
        freeChunks.resize(0);
        for (int first = start; first < end; first += Long.SIZE) {
            freeChunks.appendBits(
                    first, findFreeChunks(getOwnerAddress(first), Math.min(Long.SIZE, end - first), senders));
        }
    }

    void removeTrailingFreeChunks(IndexSet senders) {
        while (count > 0 && !senders.contains(UnsafeApi.getInt(getOwnerAddress(count - 1)))) {
            count--;
        }
    }

    /** Removes the last {@code end - start} chunks and stores them at {@code indexes[start..end)} of {@code output}. */
    void moveLastChunks(ChunkList output, int[] indexes, int start, int end) {
        count -= end - start;
        long source = getAddress(count);
        long owner = getOwnerAddress(count);
        for (int position = start; position < end; position++) {
            int chunk = indexes[position];
            long destination = output.getAddress(chunk);
            for (int offset = 0; offset < (int) CHUNK_BYTES; offset += Long.BYTES) {
                UnsafeApi.putLong(destination + offset, UnsafeApi.getLong(source + offset));
            }
            UnsafeApi.putInt(output.getOwnerAddress(chunk), UnsafeApi.getInt(owner));
            source += CHUNK_BYTES;
            owner += Integer.BYTES;
        }
    }

    /** Appends all chunks to another list and removes them from this one. */
    void moveAllTo(ChunkList output) {
        output.reserveChunks((long) output.count + count);
        UnsafeApi.copyMemory(getAddress(0), output.getAddress(output.count), count * CHUNK_BYTES);
        UnsafeApi.copyMemory(getOwnerAddress(0), output.getOwnerAddress(output.count), (long) count * Integer.BYTES);
        output.count += count;
        count = 0;
    }

    /** Returns a bit for each of at most 64 owners that does not send. */
    private static long findFreeChunks(long owners, int count, IndexSet senders) {
        long usedBits = -1;
        long address = owners + (long) count * Integer.BYTES;
        if (count % 2 != 0) {
            address -= Integer.BYTES;
            usedBits = 2 * usedBits + senders.getBitUnchecked(UnsafeApi.getInt(address));
        }
        while (address != owners) {
            address -= Long.BYTES;
            usedBits = 4 * usedBits
                    + 2 * senders.getBitUnchecked(UnsafeApi.getInt(address + Integer.BYTES))
                    + senders.getBitUnchecked(UnsafeApi.getInt(address));
        }
        return ~usedBits;
    }

    /** Writes the targets {@code first..first+7}, as three words in which the constants have one field per target. */
    private static void writePadding(long address, long first) {
        UnsafeApi.putLong(address, first * 0x0001_000001_000001L + 0x0002_000001_000000L);
        UnsafeApi.putLong(
                address + Long.BYTES, (first >>> 16) + first * 0x01_000001_000001_00L + 0x05_000004_000003_00L);
        UnsafeApi.putLong(
                address + 2 * Long.BYTES, (first >>> 8) + first * 0x000001_000001_0000L + 0x000007_000006_0000L);
    }

    /** Fills a range of owners in whole blocks, and at least one, so that the number of iterations is predictable. */
    private static void writeOwners(long start, long end, long owner) {
        long block = start;
        do {
            for (int offset = 0; offset < OWNER_BLOCK_LENGTH * Integer.BYTES; offset += Long.BYTES) {
                UnsafeApi.putLong(block + offset, (owner << Integer.SIZE) | owner);
            }
            block += OWNER_BLOCK_LENGTH * Integer.BYTES;
        } while (Long.compareUnsigned(block, end) < 0);
    }

    private void reserveChunks(long capacity) {
        targets.reserveBytes(capacity * CHUNK_BYTES + Long.BYTES);
        owners.reserveBytes(capacity * Integer.BYTES);
    }

    private void trimCapacity(long retainedBytes) {
        count = 0;
        targets.trimCapacity(retainedBytes);
        owners.trimCapacity(retainedBytes);
    }

    private long getOwnerAddress(int chunk) {
        return owners.getAddress() + (long) chunk * Integer.BYTES;
    }
}
