package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.NativeArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One value per vertex, included in captures. It must be written through {@link #setBits}, which has the barrier. */
public class StateColumn extends CheckedArray {
    private final ColumnFormat format;
    private final int index;
    private @Nullable PreservedPages preservedPages;
    private boolean compact;

    /** The calls for one vertex, whether or not they changed its value. */
    private long writeCount;

    /** Values below this unsigned limit are written without the barrier. It is 0 while a capture is open. */
    private long writableLimit;

    StateColumn(String name, int index, int vertexCount, int sizeBytes, NativeArena arena) {
        super(vertexCount, sizeBytes, arena);
        this.index = index;
        format = new ColumnFormat(name, getSizeShift());
    }

    /** Stores the zero-extended {@code bits}, and returns the previous ones. */
    public final long setBits(int vertex, long bits) {
        writeCount++;
        if (Long.compareUnsigned(bits, writableLimit) >= 0 && !prepareWrite(vertex, bits)) {
            return bits;
        }
        return set(vertex, bits);
    }

    /** Like {@link #setBits} for {@code count} ascending vertices. {@code oldBits} gets the previous values. */
    public final void setAllBits(int[] vertices, long[] oldBits, long[] newBits, int count) {
        writeCount += count;
        ensureFits(findUsedBits(newBits, count));
        if (!isAllocated() || count == 0) {
            Arrays.fill(oldBits, 0, count, 0);
            return;
        }
        for (int position = 0; preservedPages != null && position < count; position++) {
            if (get(vertices[position]) != newBits[position]) {
                preservedPages.preserveValue(this, vertices[position]);
            }
        }
        exchangeElements(vertices, oldBits, newBits, count);
    }

    /** Replaces {@code count} elements from the start of a page, in a pass over the whole column. It updates neither the digest nor the index of a timer. */
    public final void overwriteRange(int firstVertex, long[] bits, int count) {
        ensureFits(findUsedBits(bits, count));
        if (preservedPages != null && firstVertex == 0) {
            preservedPages.preserveColumn(this);
        }
        if (isAllocated()) {
            replaceRange(firstVertex, bits, count);
        }
    }

    /** Stores the elements at the smallest size that holds every value so far. A write may then change the address. */
    final void enableCompactStorage() {
        compact = true;
    }

    final long getWriteCount() {
        return writeCount;
    }

    final int getIndex() {
        return index;
    }

    final ColumnFormat getFormat() {
        return format;
    }

    final void setPreservedPages(@Nullable PreservedPages pages) {
        preservedPages = pages;
        writableLimit = pages != null || !isAllocated() ? 0 : getValueMask() + (getValueMask() == -1 ? 0 : 1);
    }

    /** Allocates or widens the column unless an element already holds {@code bits}. */
    final void ensureFits(long bits) {
        if ((bits & ~getValueMask()) == 0) {
            return;
        }
        if (preservedPages != null) {
            preservedPages.preserveColumn(this);
        }
        int valueBytes = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(bits), Byte.SIZE);
        widenElements(compact ? valueBytes : 1 << format.sizeShift());
        setPreservedPages(preservedPages);
    }

    /** Returns the bitwise OR of {@code values[0..count)}. Without the inversions, C2 would not vectorize the loop. */
    private static long findUsedBits(long[] values, int count) {
        long unusedBits = -1;
        for (int position = 0; position < count; position++) {
            unusedBits &= ~values[position];
        }
        return ~unusedBits;
    }

    /** Returns false if the write would change nothing. */
    private boolean prepareWrite(int vertex, long bits) {
        if (bits == getAndMark(vertex)) {
            return false;
        }
        ensureFits(bits);
        if (preservedPages != null) {
            preservedPages.preserveValue(this, vertex);
        }
        return true;
    }
}
