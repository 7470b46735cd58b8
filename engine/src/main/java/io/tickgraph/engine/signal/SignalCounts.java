package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The exact number of signals per vertex, in one byte each so that the array stays in the cache. The rest of a large count
 * is in a hash map; only a byte of at least {@link #MIN_LARGE_COUNT} can have an entry there.
 */
final class SignalCounts {
    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MIN_LARGE_COUNT = 128;

    /** The part of a large count that stays in its byte, so that 64 changes in either direction need no lookup. */
    private static final int RETAINED_COUNT = 192;

    private static final long LOW_BITS = 0x7F7F7F7F7F7F7F7FL;

    /** Multiplication by this moves the high bit of byte {@code i} to bit {@code 56 + i}. */
    private static final long GATHER_FACTOR = 0x0002040810204081L;

    private final int paddedLength;
    private byte[] counts = new byte[0];
    private final Int2IntOpenHashMap carries = new Int2IntOpenHashMap();

    /** The sum of the touched bytes. Storing it keeps the compiler from removing the loads. */
    int touchChecksum;

    SignalCounts(int vertexCount) {
        paddedLength = IndexSet.countWords(vertexCount) * Long.SIZE;
    }

    int getCount(int vertex) {
        byte count = counts[vertex];
        return count >= 0 ? count : Byte.toUnsignedInt(count) + carries.get(vertex);
    }

    /** Adds {@code delta}, which is 1 or -1, to the counts of the first {@code vertexCount} vertices. */
    void changeAll(int[] vertices, int vertexCount, int delta) {
        if (counts.length < paddedLength) {
            counts = new byte[paddedLength];
        }
        int boundary = delta > 0 ? 0 : MIN_LARGE_COUNT - 1;
        int index = changeUntilBoundary(counts, vertices, 0, vertexCount, delta, boundary);
        while (index < vertexCount) {
            int vertex = vertices[index];
            int count = (delta > 0 ? 2 * MIN_LARGE_COUNT : boundary) + carries.remove(vertex);
            counts[vertex] = 0;
            addCount(vertex, count);
            index = changeUntilBoundary(counts, vertices, index + 1, vertexCount, delta, boundary);
        }
    }

    void addCount(int vertex, int addend) {
        int count = Math.addExact(getCount(vertex), addend);
        int retained = Math.min(count, RETAINED_COUNT);
        counts[vertex] = (byte) retained;
        if (count >= MIN_LARGE_COUNT) {
            carries.put(vertex, count - retained);
        }
    }

    /** Reads one count per cache line, as a prefetch. */
    void touchCounts() {
        int checksum = 0;
        for (int vertex = 0; vertex < counts.length; vertex += NativeMemory.CACHE_LINE_BYTES) {
            checksum += counts[vertex];
        }
        touchChecksum = checksum;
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

    /** Returns the first index whose byte became {@code boundary}, or {@code end}. A call in this loop would force spills. */
    private static int changeUntilBoundary(byte[] bytes, int[] vertices, int start, int end, int delta, int boundary) {
        for (int index = start; index < end; index++) {
            int vertex = vertices[index];
            byte count = (byte) (bytes[vertex] + delta);
            bytes[vertex] = count;
            if (count == boundary) {
                return index;
            }
        }
        return end;
    }
}
