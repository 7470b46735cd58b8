package io.tickgraph.engine.signal;

import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.engine.memory.NativeMemory;
import io.tickgraph.graph.CacheLines;

/** Loops that load many cache lines at once, ahead of code that is too long to overlap their misses. */
final class Prefetcher {
    private Prefetcher() {}

    static void touchElements(NativeArray array, int[] indexes, int start, int end) {
        touchElements(array.getAddress(0), array.getAddress(1) - array.getAddress(0), indexes, start, end);
    }

    static void touchElements(long address, long strideBytes, int[] indexes, int start, int end) {
        for (int position = start; position < end; position++) {
            CacheLines.touchLine(address + indexes[position] * strideBytes);
        }
    }

    static void touchRange(long address, int sizeBytes) {
        for (int offset = 0; offset < sizeBytes; offset += NativeMemory.CACHE_LINE_BYTES) {
            CacheLines.touchLine(address + offset);
        }
    }
}
