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
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * The exact number of signals per vertex, in one byte each so that the array stays in the cache. A byte that would
 * overflow moves {@link #CARRY} to a hash map instead; only a byte of at least that value can have an entry there.
 */
final class SignalCounts {
    /**
     * The number of counters after those of the vertices, which packed lists address to fill unused elements. With few of
     * them, close increments of one address would defeat the processor's memory disambiguation.
     */
    static final int PADDING_COUNT = 512;

    /** The number of packed targets that are incremented between two checks for overflow. */
    private static final int GROUP_LENGTH = 8;

    private static final int GROUP_BYTES = GROUP_LENGTH * GraphShard.TARGET_BYTES;
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int CARRY = 128;
    private static final int PACKED_BLOCK_LENGTH = 16 << 10;
    private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;

    /** Multiplication by this moves the high bit of byte {@code i} to bit {@code 56 + i}. */
    private static final long GATHER_FACTOR = 0x0002040810204081L;

    private final int paddedLength;
    private byte[] counts = new byte[0];
    private final Int2IntOpenHashMap carries = new Int2IntOpenHashMap();

    /** The sum of the touched bytes. Storing it keeps the compiler from removing the loads. */
    int touchChecksum;

    SignalCounts(int vertexCount, boolean acceptsPackedTargets) {
        paddedLength = getFirstPaddingIndex(vertexCount) + (acceptsPackedTargets ? PADDING_COUNT : 0);
    }

    static int getFirstPaddingIndex(int vertexCount) {
        return IndexSet.countWords(vertexCount) * Long.SIZE;
    }

    /** Returns an element of a packed list of 24-bit targets, which one readable byte must follow. */
    static int getPackedTarget(long address, int index) {
        return UnsafeApi.getInt(address + (long) index * GraphShard.TARGET_BYTES) & (GraphShard.MAX_VERTEX_COUNT - 1);
    }

    int getCount(int vertex) {
        byte count = counts[vertex];
        return count >= 0 ? count : Byte.toUnsignedInt(count) + carries.get(vertex);
    }

    void incrementAll(int[] vertices, int vertexCount) {
        allocateCounts();
        for (int index = 0; index < vertexCount; index++) {
            incrementCount(vertices[index]);
        }
    }

    /** Increments the counts of a packed list and returns how many of its elements were not padding. */
    int incrementPacked(long address, int length) {
        byte[] bytes = allocateCounts();
        int groupedLength = length & -GROUP_LENGTH;
        for (int start = 0; start < groupedLength; start += PACKED_BLOCK_LENGTH) {
            long group = address + (long) start * GraphShard.TARGET_BYTES;
            int blockBytes = Math.min(PACKED_BLOCK_LENGTH, groupedLength - start) * GraphShard.TARGET_BYTES;
            long end = group + blockBytes;
            touchChecksum += NativeMemory.touchRange(group, blockBytes);
            for (group = incrementUntilOverflow(bytes, group, end);
                    group < end;
                    group = incrementUntilOverflow(bytes, group + GROUP_BYTES, end)) {
                repairGroup(group);
            }
        }
        for (int index = groupedLength; index < length; index++) {
            incrementCount(getPackedTarget(address, index));
        }
        int signalCount = length;
        for (int padding = paddedLength - PADDING_COUNT; padding < paddedLength; padding++) {
            signalCount -= getCount(padding);
            if (bytes[padding] < 0) {
                carries.remove(padding);
            }
            bytes[padding] = 0;
        }
        return signalCount;
    }

    void addCount(int vertex, int addend) {
        allocateCounts();
        int count = Math.addExact(getCount(vertex), addend);
        counts[vertex] = (byte) Math.min(count, CARRY);
        if (count >= CARRY) {
            carries.put(vertex, count - CARRY);
        }
    }

    /** Adds every vertex with a positive count to {@code vertices}, reading eight counts at a time. */
    void collectNonZero(IndexSet vertices) {
        for (int wordIndex = 0; wordIndex < vertices.getWordCount(); wordIndex++) {
            long bits = 0;
            for (int offset = 0; offset < Long.SIZE; offset += Long.BYTES) {
                long bytes = (long) LONG_VIEW.get(counts, wordIndex * Long.SIZE + offset);
                long highBits = (((bytes & LOW_BITS) + LOW_BITS) | bytes) & ~LOW_BITS;
                bits |= ((highBits * GATHER_FACTOR) >>> (Long.SIZE - Byte.SIZE)) << offset;
            }
            vertices.addWord(wordIndex, bits);
        }
    }

    /** Sets all counts to zero. {@code vertices} has every vertex with a positive count, or is null. */
    void clearCounts(@Nullable IndexList vertices) {
        carries.clear();
        if (vertices == null) {
            Arrays.fill(counts, (byte) 0);
            return;
        }
        for (int index = 0; index < vertices.getSize(); index++) {
            counts[vertices.getValues()[index]] = 0;
        }
    }

    /** Increments whole groups. Returns the address of the first in which a count wrapped, or {@code end}. */
    private static long incrementUntilOverflow(byte[] bytes, long start, long end) {
        for (long group = start; group != end; group += GROUP_BYTES) {
            int usedBits = 0;
            for (int lane = 0; lane < GROUP_LENGTH; lane++) {
                int vertex = getPackedTarget(group, lane);
                int count = Byte.toUnsignedInt(bytes[vertex]) + 1;
                bytes[vertex] = (byte) count;
                usedBits |= count;
            }
            if (usedBits >= 2 * CARRY) {
                return group;
            }
        }
        return end;
    }

    /** Undoes the wrapping increments of a group and repeats them with carries. */
    private void repairGroup(long group) {
        for (int lane = 0; lane < GROUP_LENGTH; lane++) {
            counts[getPackedTarget(group, lane)]--;
        }
        for (int lane = 0; lane < GROUP_LENGTH; lane++) {
            incrementCount(getPackedTarget(group, lane));
        }
    }

    private void incrementCount(int vertex) {
        if (++counts[vertex] == 0) {
            counts[vertex] = (byte) CARRY;
            carries.addTo(vertex, CARRY);
        }
    }

    private byte[] allocateCounts() {
        if (counts.length < paddedLength) {
            counts = new byte[paddedLength];
        }
        return counts;
    }
}
