package io.tickgraph.engine.selection;

import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.IndexList;
import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeArena;
import java.util.Objects;
import org.agrona.UnsafeApi;

/** The class of each vertex plus one, in as few bits as the classes need. Each bit of 64 consecutive vertices is a word. */
final class VertexClasses {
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

    int getClass(int vertex) {
        int firstWord = (vertex >>> IndexSet.WORD_SHIFT) * bitCount;
        int code = 0;
        // An unsigned comparison keeps the compiler from splitting and unrolling this short loop.
        for (int bit = 0; Integer.compareUnsigned(bit, bitCount) < 0; bit++) {
            code |= ((int) (words.getAndMark(firstWord + bit) >>> vertex) & 1) << bit;
        }
        return code - 1;
    }

    void replaceClass(int vertex, int previousClass, int classIndex) {
        for (int bits = (previousClass + 1) ^ (classIndex + 1); bits != 0; bits &= bits - 1) {
            int word = (vertex >>> IndexSet.WORD_SHIFT) * bitCount + Integer.numberOfTrailingZeros(bits);
            words.set(word, words.get(word) ^ (1L << vertex));
        }
    }

    /** Removes the elements of {@code vertices}, from {@code start}, that are in another class. */
    void retainClass(int classIndex, IndexList vertices, int start) {
        int[] values = vertices.getValues();
        int count = start;
        for (int index = start, end = vertices.getSize(); index < end; index++) {
            int vertex = values[index];
            int firstWord = (vertex >>> IndexSet.WORD_SHIFT) * bitCount;
            words.markAccessed(firstWord);
            words.markAccessed(firstWord + bitCount - 1);
            values[count] = vertex;
            count += (int) (matchClass(words.getAddress(firstWord), classIndex) >>> vertex) & 1;
        }
        vertices.resize(count);
    }

    /** Appends all vertices of a class. */
    void appendMembers(int classIndex, IndexList vertices) {
        words.markAccessed(0, getWordCount());
        long strideBytes = (long) bitCount * Long.BYTES;
        // Every member has this bit, and most words of a rare class lack it.
        long testedAddress = words.getAddress(Integer.numberOfTrailingZeros(classIndex + 1));
        for (int word = 0, wordCount = IndexSet.countWords(vertexCount); word < wordCount; word++) {
            if (UnsafeApi.getLong(testedAddress + word * strideBytes) != 0) {
                vertices.appendBits(
                        word << IndexSet.WORD_SHIFT, matchClass(words.getAddress(word * bitCount), classIndex));
            }
        }
        if (vertices.getSize() > 0) {
            // Corrupt padding must not become an address.
            Objects.checkIndex(vertices.getValues()[vertices.getSize() - 1], vertexCount);
        }
    }

    /** Returns a bit for each of the 64 vertices at {@code address} that is in a class. */
    private long matchClass(long address, int classIndex) {
        long matches = -1;
        for (int bit = 0; Integer.compareUnsigned(bit, bitCount) < 0; bit++) {
            matches &= UnsafeApi.getLong(address + (long) bit * Long.BYTES) ^ ((((classIndex + 1) >>> bit) & 1) - 1L);
        }
        return matches;
    }
}
