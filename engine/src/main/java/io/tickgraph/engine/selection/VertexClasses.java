package io.tickgraph.engine.selection;

import io.tickgraph.api.Selection;
import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** The class of each vertex plus one, in as few bits as the classes need. Each bit of 64 consecutive vertices is a word. */
final class VertexClasses {
    private static final ThreadLocal<IndexList> CLASSES = ThreadLocal.withInitial(IndexList::new);
    private static final ThreadLocal<long[]> MATCHES = ThreadLocal.withInitial(() -> new long[Long.SIZE]);

    private final int vertexCount;
    private final int bitCount;

    /** By 64 vertices, then by bit. */
    final CheckedArray words;

    VertexClasses(int vertexCount, int classCount, NativeArena arena) {
        this.vertexCount = vertexCount;
        bitCount = Integer.SIZE - Integer.numberOfLeadingZeros(classCount);
        words = new CheckedArray(IndexSet.countWords(vertexCount) * bitCount, Long.BYTES, arena);
        words.enableAccessTracking();
    }

    int getWordCount() {
        return IndexSet.countWords(vertexCount) * bitCount;
    }

    /** Stores the classes of the first {@code count} of the ascending {@code vertices}. */
    void readClasses(int[] vertices, int count, int[] classes) {
        markVertices(vertices, count);
        Arrays.fill(classes, 0, count, Selection.NO_CLASS);
        for (int bit = 0; bit < bitCount; bit++) {
            addBits(words.getAddress(bit), (long) bitCount * Long.BYTES, bit, vertices, count, classes);
        }
    }

    private static void addBits(long address, long strideBytes, int bit, int[] vertices, int count, int[] classes) {
        for (int position = 0; position < count; position++) {
            int vertex = vertices[position];
            long word = UnsafeApi.getLong(address + (vertex >>> IndexSet.WORD_SHIFT) * strideBytes);
            classes[position] += ((int) (word >>> vertex) & 1) << bit;
        }
    }

    private void markVertices(int[] vertices, int count) {
        int start = (vertices[0] >>> IndexSet.WORD_SHIFT) * bitCount;
        int end = ((vertices[count - 1] >>> IndexSet.WORD_SHIFT) + 1) * bitCount;
        if ((end - start) >>> CheckedArray.PAGE_SHIFT <= count / 2) {
            words.markAccessed(start, end);
            return;
        }
        for (int position = 0; position < count; position++) {
            int firstWord = (vertices[position] >>> IndexSet.WORD_SHIFT) * bitCount;
            words.markAccessed(firstWord);
            words.markAccessed(firstWord + bitCount - 1);
        }
    }

    void replaceClass(int vertex, int previousClass, int classIndex) {
        for (int bits = (previousClass + 1) ^ (classIndex + 1); bits != 0; bits &= bits - 1) {
            int word = (vertex >>> IndexSet.WORD_SHIFT) * bitCount + Integer.numberOfTrailingZeros(bits);
            words.set(word, words.get(word) ^ (1L << vertex));
        }
    }

    /** Removes the elements of the ascending {@code vertices} that are in another class. */
    void retainClass(int classIndex, IndexList vertices) {
        int[] values = vertices.getValues();
        int count = 0;
        if (vertices.getSize() > 0) {
            int[] classes = CLASSES.get().resize(vertices.getSize());
            readClasses(values, vertices.getSize(), classes);
            for (int index = 0, end = vertices.getSize(); index < end; index++) {
                values[count] = values[index];
                count += (((classes[index] ^ classIndex) & 0xFF) - 1) >>> (Integer.SIZE - 1);
            }
        }
        vertices.resize(count);
    }

    /** Appends all vertices of a class. */
    void appendMembers(int classIndex, IndexList vertices) {
        words.markAccessed(0, getWordCount());
        long[] matches = MATCHES.get();
        for (int first = 0, wordCount = IndexSet.countWords(vertexCount); first < wordCount; first += matches.length) {
            int count = Math.min(matches.length, wordCount - first);
            Arrays.fill(matches, -1);
            long anyMatches = -1;
            // Every member has the first of these bits, and most words of a rare class lack it.
            for (int step = 0; step < bitCount && anyMatches != 0; step++) {
                int bit = (Integer.numberOfTrailingZeros(classIndex + 1) + step) % bitCount;
                long inversion = (((classIndex + 1) >>> bit) & 1) - 1L;
                anyMatches = retainWords(words.getAddress(first * bitCount + bit), inversion, count, matches);
            }
            if (anyMatches != 0) {
                vertices.appendSparseWords(first << IndexSet.WORD_SHIFT, matches, count);
            }
        }
        if (vertices.getSize() > 0) {
            // Corrupt padding must not become an address.
            Objects.checkIndex(vertices.getValues()[vertices.getSize() - 1], vertexCount);
        }
    }

    /** Intersects {@code matches} with one bit of each 64 vertices from {@code address}, and returns their union. */
    private long retainWords(long address, long inversion, int count, long[] matches) {
        long strideBytes = (long) bitCount * Long.BYTES;
        long union = 0;
        for (int index = 0; index < count; index++) {
            matches[index] &= UnsafeApi.getLong(address + index * strideBytes) ^ inversion;
            union |= matches[index];
        }
        return union;
    }
}
