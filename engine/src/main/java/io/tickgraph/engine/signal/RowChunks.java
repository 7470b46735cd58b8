package io.tickgraph.engine.signal;

import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.RowBatch;
import org.agrona.UnsafeApi;

/**
 * The 24-bit targets of located rows, as a native list of the addresses of chunks of 8 targets. A loop over the chunks
 * has no branch that depends on a row's length (journal/sender-phases.md). Whole chunks stay in the graph; the
 * remaining targets of all rows are packed into further chunks.
 *
 * @param restAddress the fewer than 8 targets that are in no chunk
 */
record RowChunks(long listAddress, int chunkCount, long restAddress, int restCount) {
    static final int CHUNK_LENGTH = 8;
    private static final int CHUNK_BYTES = CHUNK_LENGTH * GraphShard.TARGET_BYTES;

    /** The list entries that are written for a row without a branch. The next row overwrites the surplus. */
    private static final int UNROLL_COUNT = 7;

    /** Divides the rows {@code firstRow..endRow-1}. The result is valid until the workspace's operands are next used. */
    static RowChunks divideRows(RowBatch batch, int firstRow, int endRow, Workspace workspace) {
        int listLength = (batch.rowStarts[endRow] - batch.rowStarts[firstRow]) / CHUNK_LENGTH;
        int packedWordCount = (endRow - firstRow + 1) * (CHUNK_BYTES / Long.BYTES);
        long packedEnd = workspace.reserveOperands(packedWordCount + listLength + UNROLL_COUNT)
                + (long) packedWordCount * Long.BYTES;
        long packed = packRemainders(batch.rowAddresses, batch.rowStarts, firstRow, endRow, packedEnd);
        long listEnd = listChunks(batch.rowAddresses, batch.rowStarts, firstRow, endRow, packedEnd);
        for (; packed + CHUNK_BYTES <= packedEnd; packed += CHUNK_BYTES, listEnd += Long.BYTES) {
            UnsafeApi.putLong(listEnd, packed);
        }
        return new RowChunks(packedEnd, listLength, packed, (int) (packedEnd - packed) / GraphShard.TARGET_BYTES);
    }

    long getChunkAddress(int chunk) {
        return UnsafeApi.getLong(listAddress + (long) chunk * Long.BYTES);
    }

    /**
     * Copies the targets after each row's last whole chunk to the memory before {@code endAddress}, and returns its start.
     * Copying backward loads no cache line after a row; the bytes before any row belong to the graph file too.
     */
    private static long packRemainders(long[] rowAddresses, int[] rowStarts, int firstRow, int endRow, long endAddress) {
        long output = endAddress;
        for (int row = firstRow; row < endRow; row++) {
            long length = rowStarts[row + 1] - rowStarts[row];
            long rowEnd = rowAddresses[row] + length * GraphShard.TARGET_BYTES;
            UnsafeApi.putLong(output - 8, UnsafeApi.getLong(rowEnd - 8));
            UnsafeApi.putLong(output - 16, UnsafeApi.getLong(rowEnd - 16));
            UnsafeApi.putLong(output - 24, UnsafeApi.getLong(rowEnd - 24));
            output -= (length & (CHUNK_LENGTH - 1)) * GraphShard.TARGET_BYTES;
        }
        return output;
    }

    /** Stores the addresses of the rows' whole chunks from {@code listAddress}, and returns the end of that list. */
    private static long listChunks(long[] rowAddresses, int[] rowStarts, int firstRow, int endRow, long listAddress) {
        long output = listAddress;
        for (int row = firstRow; row < endRow; row++) {
            long chunk = rowAddresses[row];
            long end = output + (long) ((rowStarts[row + 1] - rowStarts[row]) >>> 3) * Long.BYTES;
            do {
                for (int lane = 0; lane < UNROLL_COUNT; lane++) {
                    UnsafeApi.putLong(output + (long) lane * Long.BYTES, chunk + (long) lane * CHUNK_BYTES);
                }
                chunk += UNROLL_COUNT * CHUNK_BYTES;
                output += UNROLL_COUNT * Long.BYTES;
            } while (RowBatch.isBefore(output, end));
            output = end;
        }
        return output;
    }
}
