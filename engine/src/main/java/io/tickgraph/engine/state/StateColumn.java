package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.CheckedArray;
import io.tickgraph.engine.memory.NativeArena;
import org.jspecify.annotations.Nullable;

/** One value per vertex, included in captures. It must be written through {@link #setBits}, which has the barrier. */
public class StateColumn extends CheckedArray {
    private final ColumnFormat format;
    private final int index;
    private @Nullable PreservedPages preservedPages;

    /** Whether the column is allocated and no capture is open. */
    private boolean writable;

    StateColumn(String name, int index, int vertexCount, int sizeBytes, NativeArena arena) {
        super(vertexCount, sizeBytes, arena);
        this.index = index;
        format = new ColumnFormat(name, getSizeShift());
    }

    public final void setBits(int vertex, long bits) {
        if (writable) {
            set(vertex, bits);
        } else {
            setBitsWithBarrier(vertex, bits);
        }
    }

    final int getIndex() {
        return index;
    }

    final ColumnFormat getFormat() {
        return format;
    }

    final void setPreservedPages(@Nullable PreservedPages pages) {
        preservedPages = pages;
        writable = pages == null && isAllocated();
    }

    private void setBitsWithBarrier(int vertex, long bits) {
        if (bits == getAndMark(vertex)) {
            return;
        }
        if (preservedPages != null) {
            preservedPages.preserveValue(this, vertex);
        }
        ensureAllocated();
        writable = preservedPages == null;
        set(vertex, bits);
    }
}
