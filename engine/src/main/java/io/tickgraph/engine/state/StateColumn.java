package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.NativeMemory;
import org.jspecify.annotations.Nullable;

/** One off-heap value per vertex, included in captures. Vertex indexes are not checked. */
public final class StateColumn {
    private final ColumnFormat format;
    private final int index;
    private final int sizeShift;
    private final long address;
    private @Nullable PreservedPages preservedPages;

    StateColumn(ColumnFormat format, int index, long address) {
        this.format = format;
        this.index = index;
        this.sizeShift = format.sizeShift();
        this.address = address;
    }

    /** Returns the value of {@code vertex}, zero-extended. */
    public long getBits(int vertex) {
        return NativeMemory.getUnsigned(getAddress(vertex), sizeShift);
    }

    public void setBits(int vertex, long bits) {
        if (preservedPages != null) {
            preservedPages.preserveValue(this, vertex);
        }
        NativeMemory.putTruncated(getAddress(vertex), sizeShift, bits);
    }

    long getAddress(int vertex) {
        return address + ((long) vertex << sizeShift);
    }

    int getIndex() {
        return index;
    }

    ColumnFormat getFormat() {
        return format;
    }

    void setPreservedPages(@Nullable PreservedPages pages) {
        preservedPages = pages;
    }
}
