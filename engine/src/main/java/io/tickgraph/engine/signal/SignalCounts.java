package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.GraphShard;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The exact number of signals per vertex, in one byte each so that the array stays in the cache. A byte that would
 * overflow moves {@link #CARRY} to a hash map instead; only a byte of at least that value can have an entry there.
 */
final class SignalCounts {
    /**
     * The number of counters after those of the vertices, which packed lists address to fill unused elements. With few
     * of them, close increments of one address would defeat the processor's memory disambiguation.
     */
    static final int PADDING_COUNT = 512;

    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int CARRY = 128;
    private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;

    /** Multiplication by this moves the high bit of byte {@code i} to bit {@code 56 + i}. */
    private static final long GATHER_FACTOR = 0x0002040810204081L;

    private final int firstPaddingIndex;

    /** A power of two if chunks are accepted, so that the mask that extracts a target also bounds it. */
    private final int capacity;

    private byte[] counts = new byte[0];
    private final Int2IntOpenHashMap carries = new Int2IntOpenHashMap();

    /** The sum of the prefetched bytes. Storing it keeps the compiler from removing the loads. */
    int prefetchChecksum;

    SignalCounts(int vertexCount, boolean acceptsChunks) {
        firstPaddingIndex = getFirstPaddingIndex(vertexCount);
        capacity = acceptsChunks && hasPadding(vertexCount)
                ? BitUtil.findNextPositivePowerOfTwo(firstPaddingIndex + PADDING_COUNT)
                : firstPaddingIndex;
    }

    /** Returns whether 24-bit targets can address the padding counters of a shard. */
    static boolean hasPadding(int vertexCount) {
        return getFirstPaddingIndex(vertexCount) + PADDING_COUNT <= GraphShard.MAX_VERTEX_COUNT;
    }

    static int getFirstPaddingIndex(int vertexCount) {
        return IndexSet.countWords(vertexCount) * Long.SIZE;
    }

    /** Returns an element of the chunks at {@code address}, which have been passed to {@link #incrementChunks}. */
    int getPackedTarget(long address, int index) {
        return (int) getTarget(address, index, counts.length - 1L);
    }

    int getCount(int vertex) {
        byte count = counts[vertex];
        return count >= 0 ? count : Byte.toUnsignedInt(count) + carries.get(vertex);
    }

    /** Prefetches all counts if {@code signalCount} signals would read most of their cache lines anyway. */
    void prefetchIfDense(int signalCount) {
        if (signalCount > firstPaddingIndex / NativeMemory.CACHE_LINE_BYTES) {
            byte[] bytes = allocateCounts();
            int checksum = 0;
            for (int vertex = 0; vertex < firstPaddingIndex; vertex += NativeMemory.CACHE_LINE_BYTES) {
                checksum += bytes[vertex];
            }
            prefetchChecksum = checksum;
        }
    }

    /** Prefetches the counts of {@code count} vertices and returns a checksum. */
    int prefetchCounts(int[] vertices, int count) {
        int checksum = 0;
        for (int index = 0; index < count; index++) {
            checksum += counts[vertices[index]];
        }
        return checksum;
    }

    void incrementAll(int[] vertices, int vertexCount) {
        byte[] bytes = allocateCounts();
        for (int index = incrementUntilOverflow(bytes, vertices, 0, vertexCount);
                index < vertexCount;
                index = incrementUntilOverflow(bytes, vertices, index + 1, vertexCount)) {
            addCarry(vertices[index]);
        }
    }

    /** Increments the counts of all elements of the chunks of a {@link ChunkList}, including the padding. */
    void incrementChunks(long address, int chunkCount) {
        byte[] bytes = allocateCounts();
        long end = address + chunkCount * ChunkList.CHUNK_BYTES;
        for (long chunk = address; chunk < end; chunk += ChunkList.CHUNK_BYTES) {
            chunk = incrementUntilOverflow(bytes, chunk, end);
            if (chunk < end) {
                repairChunk(chunk);
            }
        }
    }

    /** Resets the padding counters and returns their sum. */
    long drainPadding() {
        byte[] bytes = allocateCounts();
        long sum = 0;
        for (int padding = firstPaddingIndex; padding < firstPaddingIndex + PADDING_COUNT; padding++) {
            sum += Byte.toUnsignedInt(bytes[padding]) + (bytes[padding] < 0 ? carries.remove(padding) : 0);
            bytes[padding] = 0;
        }
        return sum;
    }

    /**
     * Sets each count, which must be zero, to the local neighbors in {@code senders} (null for all), and returns their
     * sum.
     */
    long countNeighbors(GraphShard graph, @Nullable IndexSet senders) {
        byte[] bytes = allocateCounts();
        long sum = 0;
        for (int vertex = 0; vertex < graph.getVertexCount(); vertex++) {
            int degree = senders == null
                    ? graph.getLocalDegree(vertex)
                    : graph.countLocalTargets(vertex, senders.getWords());
            sum += degree;
            if (degree < CARRY) {
                bytes[vertex] = (byte) degree;
            } else {
                addCount(vertex, degree);
            }
        }
        return sum;
    }

    void addCount(int vertex, int addend) {
        allocateCounts();
        int count = Math.addExact(getCount(vertex), addend);
        counts[vertex] = (byte) Math.min(count, CARRY);
        if (count >= CARRY) {
            carries.put(vertex, count - CARRY);
        }
    }

    /** Returns a bit for each vertex of a word of an {@link IndexSet} whose count is positive. */
    long findNonZero(int wordIndex) {
        long bits = 0;
        for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
            long bytes = (long) LONG_VIEW.get(counts, wordIndex * Long.SIZE + offset);
            long highBits = (((bytes & LOW_BITS) + LOW_BITS) | bytes) & ~LOW_BITS;
            bits |= ((highBits * GATHER_FACTOR) >>> (Long.SIZE - Byte.SIZE)) << offset;
        }
        return bits;
    }

    /** Returns the byte of each vertex. A value of at least 128 is only a lower bound of its count. */
    byte[] getBytes() {
        return allocateCounts();
    }

    /** Visits the vertices whose count may exceed their byte. */
    void forEachCarry(IntConsumer visitor) {
        carries.keySet().forEach(visitor);
    }

    /** Sets all counts to zero. {@code vertices} has every vertex with a positive count, or is null. */
    void clearCounts(@Nullable IndexList vertices) {
        carries.clear();
        if (vertices == null) {
            Arrays.fill(counts, 0, firstPaddingIndex, (byte) 0);
            return;
        }
        for (int index = 0; index < vertices.getSize(); index++) {
            counts[vertices.getValues()[index]] = 0;
        }
    }

    /** Returns the index of the first of {@code vertices[start..end)} whose count wrapped, or {@code end}. */
    private static int incrementUntilOverflow(byte[] bytes, int[] vertices, int start, int end) {
        for (int index = start; index < end; index++) {
            if (++bytes[vertices[index]] == 0) {
                return index;
            }
        }
        return end;
    }

    /** Increments whole chunks. Returns the address of the first in which a count wrapped, or {@code end}. */
    private static long incrementUntilOverflow(byte[] bytes, long start, long end) {
        long mask = bytes.length - 1L;
        for (long chunk = start; chunk != end; chunk += ChunkList.CHUNK_BYTES) {
            int usedBits = 0;
            for (int lane = 0; lane < ChunkList.CHUNK_LENGTH; lane++) {
                long offset = NativeMemory.BYTE_ARRAY_OFFSET + getTarget(chunk, lane, mask);
                int count = Byte.toUnsignedInt(UnsafeApi.getByte(bytes, offset)) + 1;
                UnsafeApi.putByte(bytes, offset, (byte) count);
                usedBits |= count;
            }
            if (usedBits >= 2 * CARRY) {
                return chunk;
            }
        }
        return end;
    }

    private static long getTarget(long address, int index, long mask) {
        return UnsafeApi.getLong(address + (long) index * GraphShard.TARGET_BYTES) & mask;
    }

    /** Undoes the wrapping increments of a chunk and repeats them with carries. */
    private void repairChunk(long chunk) {
        for (int lane = 0; lane < ChunkList.CHUNK_LENGTH; lane++) {
            counts[getPackedTarget(chunk, lane)]--;
        }
        for (int lane = 0; lane < ChunkList.CHUNK_LENGTH; lane++) {
            if (++counts[getPackedTarget(chunk, lane)] == 0) {
                addCarry(getPackedTarget(chunk, lane));
            }
        }
    }

    private void addCarry(int vertex) {
        counts[vertex] = (byte) CARRY;
        carries.addTo(vertex, CARRY);
    }

    private byte[] allocateCounts() {
        if (counts.length < capacity) {
            counts = new byte[capacity];
        }
        return counts;
    }
}
