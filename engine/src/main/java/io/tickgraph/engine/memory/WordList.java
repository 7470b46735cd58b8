package io.tickgraph.engine.memory;

import it.unimi.dsi.fastutil.longs.LongArrays;

/** A reusable list of 64-bit words whose array is exposed to hot loops. Unlike a library list, it grows without clearing. */
public final class WordList {
    private long[] words = LongArrays.EMPTY_ARRAY;
    private int size;

    /** Returns the backing array, which is valid until the list next grows. */
    public long[] getWords() {
        return words;
    }

    public int getSize() {
        return size;
    }

    /** Sets the size and returns the backing array. Added elements are undefined. */
    public long[] resize(int newSize) {
        words = LongArrays.grow(words, newSize);
        size = newSize;
        return words;
    }

    public void append(long word) {
        resize(size + 1)[size - 1] = word;
    }
}
