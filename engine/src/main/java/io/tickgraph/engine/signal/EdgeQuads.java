package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.Column;
import io.tickgraph.graph.GraphShard;
import io.tickgraph.graph.RowBatch;
import org.agrona.UnsafeApi;

/**
 * The edges of located rows in <b>quads</b> of four, each with a 16-bit key. The last quad of a row is padded with the
 * edges that follow it. Loops over quads have no branch that depends on a row's length, and the compiler vectorizes the
 * arithmetic on keys. It belongs to the thread's workspace.
 */
final class EdgeQuads {
    static final int LENGTH = 4;

    /** How far the targets of a quad are read past the end of its row. */
    static final int ROW_SURPLUS_BYTES = (LENGTH - 1) * GraphShard.TARGET_BYTES + Long.BYTES;

    private static final int QUAD_BYTES = LENGTH * GraphShard.TARGET_BYTES;
    private static final long LOW_LANE_BITS = 0x0001_0001_0001_0001L;

    /** The quads that are written for a row without a branch. The next row overwrites the surplus. */
    private static final int UNROLL_COUNT = 8;

    int quadCount;

    /** The address of the 24-bit targets of each quad. */
    long[] addresses = new long[0];

    int[] firstEdges = new int[0];

    /** The keys of each quad, from its lowest bits. */
    long[] keys = new long[0];

    private long[] values = new long[0];

    static int countQuads(int rowLength) {
        return (rowLength + LENGTH - 1) >>> 2;
    }

    int getKey(int quad, int lane) {
        return (char) (keys[quad] >>> (lane * Character.SIZE));
    }

    int getTarget(int quad, int lane) {
        return UnsafeApi.getInt(getTargetAddress(quad, lane)) & (GraphShard.MAX_VERTEX_COUNT - 1);
    }

    long getTargetAddress(int quad, int lane) {
        return addresses[quad] + (long) lane * GraphShard.TARGET_BYTES;
    }

    /** Divides the rows of {@code batch}. An edge's key is one of {@code rowKeys}; that of padding is 0. */
    void divideRows(RowBatch batch, int[] rowKeys) {
        reserveQuads(batch.targetCount / LENGTH + batch.rowCount + UNROLL_COUNT);
        int quad = 0;
        for (int row = 0; row < batch.rowCount; row++) {
            int length = batch.getRowLength(row);
            int end = quad + countQuads(length);
            fillQuads(quad, end, batch.rowAddresses[row], batch.firstEdges[row], rowKeys[row] * LOW_LANE_BITS);
            keys[Math.max(0, end - 1)] &= -1L >>> ((-length & (LENGTH - 1)) * Character.SIZE);
            quad = end;
        }
        quadCount = quad;
    }

    /** Adds each edge's packed value in {@code column}, of at most 14 bits, to its key, shifted left by {@code shift}. */
    void addColumn(Column column, int shift) {
        column.gatherPackedValues(firstEdges, quadCount, values);
        int bitWidth = column.getBitWidth();
        splitLanes(values, quadCount, (1L << (2 * bitWidth)) - 1, 2 * bitWidth, Integer.SIZE - 2 * bitWidth);
        splitLanes(
                values,
                quadCount,
                ((1L << bitWidth) - 1) * (1 + (1L << Integer.SIZE)),
                bitWidth,
                Character.SIZE - bitWidth);
        addShifted(values, shift, keys, quadCount);
    }

    /** Stores the element of {@code table} at each key, which must be valid, and returns their sum. */
    long lookUpKeys(int[] table, int[] output) {
        long[] input = keys;
        long sum = 0;
        for (int index = 0, count = quadCount * LENGTH; index < count; index++) {
            long key = UnsafeApi.getChar(input, NativeMemory.LONG_ARRAY_OFFSET + (long) index * Character.BYTES);
            int value = UnsafeApi.getInt(table, NativeMemory.INT_ARRAY_OFFSET + key * Integer.BYTES);
            output[index] = value;
            sum += value;
        }
        return sum;
    }

    /** Replaces the {@linkplain Levels bases} of the quads with their levels under the factors of their rows, and returns the sum. */
    static long scaleBases(RowBatch batch, int[] factors, int[] values) {
        long sum = 0;
        int index = 0;
        for (int row = 0; row < batch.rowCount; row++) {
            int factor = factors[row];
            for (int end = index + countQuads(batch.getRowLength(row)) * LENGTH;
                    RowBatch.isBefore(index, end);
                    index += LENGTH) {
                sum += scaleBase(values, index, factor)
                        + scaleBase(values, index + 1, factor)
                        + scaleBase(values, index + 2, factor)
                        + scaleBase(values, index + 3, factor);
            }
        }
        return sum;
    }

    private static int scaleBase(int[] values, int index, int factor) {
        int level = Levels.scaleBase(values[index], factor);
        values[index] = level;
        return level;
    }

    private void fillQuads(long start, long end, long rowAddress, int firstEdge, long key) {
        long[] addressOutput = addresses;
        long[] keyOutput = keys;
        int[] edgeOutput = firstEdges;
        long address = rowAddress;
        int edge = firstEdge;
        long quad = start;
        do {
            long longOffset = NativeMemory.LONG_ARRAY_OFFSET + quad * Long.BYTES;
            long intOffset = NativeMemory.INT_ARRAY_OFFSET + quad * Integer.BYTES;
            for (int lane = 0; lane < UNROLL_COUNT; lane++) {
                UnsafeApi.putLong(
                        addressOutput, longOffset + (long) lane * Long.BYTES, address + (long) lane * QUAD_BYTES);
                UnsafeApi.putLong(keyOutput, longOffset + (long) lane * Long.BYTES, key);
                UnsafeApi.putInt(edgeOutput, intOffset + (long) lane * Integer.BYTES, edge + lane * LENGTH);
            }
            address += UNROLL_COUNT * QUAD_BYTES;
            edge += UNROLL_COUNT * LENGTH;
            quad += UNROLL_COUNT;
        } while (RowBatch.isBefore(quad, end));
    }

    /** Keeps the bits in {@code mask}, and moves as many from {@code bitWidth} above them further left by {@code shift}. */
    private static void splitLanes(long[] values, int count, long mask, int bitWidth, int shift) {
        long upperMask = mask << bitWidth;
        for (int quad = 0; quad < count; quad++) {
            values[quad] = (values[quad] & mask) | ((values[quad] & upperMask) << shift);
        }
    }

    private static void addShifted(long[] values, int shift, long[] keys, int count) {
        for (int quad = 0; quad < count; quad++) {
            keys[quad] += values[quad] << shift;
        }
    }

    private void reserveQuads(int count) {
        if (keys.length < count) {
            int capacity = count + count / 2;
            addresses = new long[capacity];
            firstEdges = new int[capacity];
            keys = new long[capacity];
            values = new long[capacity];
        }
    }
}
