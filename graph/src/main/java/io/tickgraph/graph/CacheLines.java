package io.tickgraph.graph;

import org.agrona.UnsafeApi;

/** A substitute for the prefetch instruction, which Java lacks. */
public final class CacheLines {
    private CacheLines() {}

    /**
     * Loads the line of a readable native {@code address}. The compiler keeps a volatile load whose value is unused, and
     * no instruction waits for it, so more misses overlap than in a loop that sums the values
     * (journal/incremental-signals.md).
     */
    public static void touchLine(long address) {
        UnsafeApi.getByteVolatile(null, address);
    }
}
