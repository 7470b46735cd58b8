package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeBuffer;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.RowBatch;
import org.agrona.UnsafeApi;

/**
 * Adds one number per located row to the bytes of its targets, in loops without a branch on a row's length
 * (journal/edge-visits.md). A <b>chunk</b> is a 16-bit addend and the 48-bit address of 8 targets in the graph. The
 * <b>remainders</b>, the last 0 to 7 targets of each row, are copied. It belongs to the thread's workspace.
 */
final class RowChunks {
    /** How far the last target of a row is read past its end. */
    static final int ROW_SURPLUS_BYTES = Long.BYTES - GraphShard.TARGET_BYTES;

    private static final int LENGTH = 8;
    private static final int CHUNK_TARGET_BYTES = LENGTH * GraphShard.TARGET_BYTES;
    private static final int ADDEND_SHIFT = Long.SIZE - Short.SIZE;
    private static final long ADDRESS_MASK = (1L << ADDEND_SHIFT) - 1;

    /** The chunks that are written for a row without a branch. The next row overwrites the surplus. */
    private static final int UNROLL_COUNT = 8;

    /** Receives the multiples of 256 that a byte loses when it wraps. */
    interface CarryHandler {
        void addCarry(int vertex, int carry);
    }

    private final NativeBuffer buffer;

    RowChunks(NativeArena arena) {
        buffer = new NativeBuffer(arena);
    }

    /**
     * Adds one of {@code addends} per row of {@code batch} to the bytes from {@code address}, and returns the sum of all
     * additions. {@code mask} extracts a 24-bit target from a word, and bounds it by the number of bytes.
     */
    long addRows(RowBatch batch, int[] addends, long address, long mask, CarryHandler handler) {
        long targetBytes = (long) batch.rowCount * CHUNK_TARGET_BYTES;
        long addendBytes = (long) batch.rowCount * LENGTH * Short.BYTES;
        long chunkBytes = ((long) batch.targetCount / LENGTH + UNROLL_COUNT) * Long.BYTES;
        long targetsEnd = buffer.reserveBytes(targetBytes + addendBytes + chunkBytes) + targetBytes;
        long chunks = targetsEnd + addendBytes;
        long end = listChunks(batch.rowAddresses, batch.rowStarts, addends, batch.rowCount, chunks);
        for (long next = addChunksUntilWrap(address, mask, chunks, end);
                next != end;
                next = addChunksUntilWrap(address, mask, next + Long.BYTES, end)) {
            repairChunk(address, mask, UnsafeApi.getLong(next), handler);
        }
        long count = copyRemainders(batch.rowAddresses, batch.rowStarts, addends, batch.rowCount, targetsEnd, chunks);
        addRemainders(
                address,
                mask,
                targetsEnd - count * GraphShard.TARGET_BYTES,
                chunks - count * Short.BYTES,
                (int) count,
                handler);
        return sumAddends(batch.rowStarts, addends, batch.rowCount);
    }

    /** Adds to a byte, and returns the sum before it wraps. */
    static int addToByte(long element, int addend) {
        int sum = Byte.toUnsignedInt(UnsafeApi.getByte(element)) + addend;
        UnsafeApi.putByte(element, (byte) sum);
        return sum;
    }

    /** Adds to the byte of {@code vertex}, and passes any carry to {@code handler}. */
    static void addWithCarry(long address, long vertex, int addend, CarryHandler handler) {
        int carry = addToByte(address + vertex, addend) >> Byte.SIZE;
        if (carry != 0) {
            handler.addCarry((int) vertex, carry);
        }
    }

    /** Returns the address after the last chunk. */
    private static long listChunks(long[] addresses, int[] rowStarts, int[] addends, int rowCount, long start) {
        long output = start;
        for (int row = 0; row < rowCount; row++) {
            long chunk = addresses[row] + ((long) addends[row] << ADDEND_SHIFT);
            long end = output + ((rowStarts[row + 1] - rowStarts[row]) & -LENGTH);
            do {
                for (int lane = 0; lane < UNROLL_COUNT; lane++) {
                    UnsafeApi.putLong(output + (long) lane * Long.BYTES, chunk + (long) lane * CHUNK_TARGET_BYTES);
                }
                chunk += UNROLL_COUNT * CHUNK_TARGET_BYTES;
                output += UNROLL_COUNT * Long.BYTES;
            } while (RowBatch.isBefore(output, end));
            output = end;
        }
        return output;
    }

    /**
     * Copies the 8 targets before each row's end toward lower addresses, where the next row overwrites the surplus. Returns
     * the number of remainders.
     */
    private static long copyRemainders(
            long[] addresses, int[] rowStarts, int[] addends, int rowCount, long targetsEnd, long addendsEnd) {
        long targetOutput = targetsEnd;
        long addendOutput = addendsEnd;
        for (int row = 0; row < rowCount; row++) {
            int length = rowStarts[row + 1] - rowStarts[row];
            long rowEnd = addresses[row] + (long) length * GraphShard.TARGET_BYTES;
            long lanes = (char) addends[row] * 0x0001_0001_0001_0001L;
            UnsafeApi.putLong(targetOutput - 8, UnsafeApi.getLong(rowEnd - 8));
            UnsafeApi.putLong(targetOutput - 16, UnsafeApi.getLong(rowEnd - 16));
            UnsafeApi.putLong(targetOutput - 24, UnsafeApi.getLong(rowEnd - 24));
            UnsafeApi.putLong(addendOutput - 8, lanes);
            UnsafeApi.putLong(addendOutput - 16, lanes);
            targetOutput -= (length & (LENGTH - 1L)) * GraphShard.TARGET_BYTES;
            addendOutput -= (length & (LENGTH - 1L)) * Short.BYTES;
        }
        return (addendsEnd - addendOutput) / Short.BYTES;
    }

    /** Adds the chunks from the address {@code start} through the first in which a byte wraps. Returns its address, or {@code end}. */
    private static long addChunksUntilWrap(long address, long mask, long start, long end) {
        for (long next = start; RowBatch.isBefore(next, end); next += Long.BYTES) {
            long chunk = UnsafeApi.getLong(next);
            long targets = chunk & ADDRESS_MASK;
            int addend = (int) (chunk >> ADDEND_SHIFT);
            int usedBits = addToQuad(address, mask, targets, addend)
                    | addToQuad(address, mask, targets + CHUNK_TARGET_BYTES / 2, addend);
            if ((usedBits & ~0xFF) != 0) {
                return next;
            }
        }
        return end;
    }

    /** Adds to the bytes of four targets, and returns the bitwise or of the sums. */
    private static int addToQuad(long address, long mask, long targets, int addend) {
        long first = readTarget(targets, 0, mask);
        long second = readTarget(targets, 1, mask);
        long third = readTarget(targets, 2, mask);
        long fourth = readTarget(targets, 3, mask);
        return addToByte(address + first, addend)
                | addToByte(address + second, addend)
                | addToByte(address + third, addend)
                | addToByte(address + fourth, addend);
    }

    /** Undoes the wrapping additions of a chunk and repeats them with carries. */
    private static void repairChunk(long address, long mask, long chunk, CarryHandler handler) {
        int addend = (int) (chunk >> ADDEND_SHIFT);
        for (int index = 0; index < LENGTH; index++) {
            addToByte(address + readTarget(chunk & ADDRESS_MASK, index, mask), -addend);
        }
        for (int index = 0; index < LENGTH; index++) {
            addWithCarry(address, readTarget(chunk & ADDRESS_MASK, index, mask), addend, handler);
        }
    }

    private static void addRemainders(
            long address, long mask, long targets, long addends, int count, CarryHandler handler) {
        long target = targets;
        long end = addends + (long) count * Short.BYTES;
        for (long addend = addends; RowBatch.isBefore(addend, end); addend += Short.BYTES) {
            addWithCarry(address, readTarget(target, 0, mask), UnsafeApi.getShort(addend), handler);
            target += GraphShard.TARGET_BYTES;
        }
    }

    private static long readTarget(long targets, long index, long mask) {
        return UnsafeApi.getLong(targets + index * GraphShard.TARGET_BYTES) & mask;
    }

    private static long sumAddends(int[] rowStarts, int[] addends, int rowCount) {
        long sum = 0;
        for (int row = 0; row < rowCount; row++) {
            sum += (long) (rowStarts[row + 1] - rowStarts[row]) * addends[row];
        }
        return sum;
    }
}
