package io.tickgraph.engine.reference;

import java.util.Arrays;

/** An append-only list of primitive values. */
final class LongList {
    private long[] elements = {};
    private int size;

    int size() {
        return size;
    }

    long get(int index) {
        return elements[index];
    }

    void add(long value) {
        if (size == elements.length) {
            elements = Arrays.copyOf(elements, Math.addExact(size, Math.max(16, size)));
        }
        elements[size++] = value;
    }

    /** Returns the backing array, which starts with the elements. */
    long[] getBuffer() {
        return elements;
    }

    /** Fills {@code destination} with the elements from {@code index} on. */
    void copyTo(int index, long[] destination) {
        System.arraycopy(elements, index, destination, 0, destination.length);
    }
}
