package io.tickgraph.engine.state;

import io.tickgraph.engine.memory.IndexSet;
import io.tickgraph.engine.memory.NativeMemory;
import java.util.Objects;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;

/** Compares the timers of a region with a tick, in a loop that the JIT compiler vectorizes. */
final class TimerMatcher {
    private static final int[] LANE_BITS =
            IntStream.range(0, IndexSet.REGION_SIZE).map(index -> 1 << index).toArray();

    /** Element {@code i} is bit {@code i % 32} if timer {@code i} is due, and otherwise 0. */
    private final int[] matches = new int[IndexSet.REGION_SIZE];

    void matchTimers(long address, int count, int tick) {
        Objects.checkFromIndexSize(0, count, matches.length);
        // The compiler vectorizes the comparison only on an array.
        UnsafeApi.copyMemory(null, address, matches, NativeMemory.INT_ARRAY_OFFSET, (long) count * Integer.BYTES);
        compareTimers(matches, count, tick);
    }

    /** Returns a bit for each of 64 timers that is due. */
    long getWord(int wordIndex) {
        long offset = NativeMemory.INT_ARRAY_OFFSET + (wordIndex & (Long.SIZE - 1L)) * Long.SIZE * Integer.BYTES;
        return combineMatches(offset) | (combineMatches(offset + Integer.SIZE * Integer.BYTES) << Integer.SIZE);
    }

    private static void compareTimers(int[] matches, int count, int tick) {
        for (int index = 0; index < count; index++) {
            int difference = matches[index] ^ tick;
            matches[index] = ((difference - 1) >> (Integer.SIZE - 1)) & LANE_BITS[index];
        }
    }

    /** Returns the union of 32 elements, reading two at a time. */
    private long combineMatches(long offset) {
        long pairs = 0;
        for (int pair = 0; pair < Integer.SIZE / 2; pair++) {
            pairs |= UnsafeApi.getLong(matches, offset + (long) pair * Long.BYTES);
        }
        return (pairs | (pairs << Integer.SIZE)) >>> Integer.SIZE;
    }
}
