package io.tickgraph.engine.signal;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.Prefetcher;
import org.agrona.UnsafeApi;

/**
 * An off-heap array of 31-bit values that never change once it is built. A tick reads few of them, so each has a parity
 * bit, which is checked when it is read.
 */
final class ParityArray implements CheckedState {
    private final int length;
    private final NativeArray elements;
    private boolean corrupt;

    ParityArray(int length, NativeArena arena) {
        this.length = length;
        elements = new NativeArray(length, Integer.BYTES, arena);
    }

    boolean isAllocated() {
        return elements.isAllocated();
    }

    /** Allocates the zeroed array, which must precede every access. */
    void allocateElements() {
        elements.ensureAllocated();
    }

    /** The index is not checked. */
    void set(int index, int value) {
        UnsafeApi.putInt(getAddress(index), value | (Integer.bitCount(value) << (Integer.SIZE - 1)));
    }

    /** The index is not checked. */
    int get(int index) {
        int element = UnsafeApi.getInt(getAddress(index));
        if ((Integer.bitCount(element) & 1) != 0) {
            corrupt = true;
            throw new CorruptStateException("An element of an index does not match its parity bit");
        }
        return element & Integer.MAX_VALUE;
    }

    /** Prefetches the elements at {@code indexes[0..count)}. */
    void prefetchElements(int[] indexes, int count) {
        Prefetcher.getCurrent().touchElements(getAddress(0), Integer.BYTES, indexes, 0, count);
    }

    @Override
    public boolean isIntact() {
        return !corrupt;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (isAllocated() && length > 0) {
            int index = (int) (bitIndex / Integer.SIZE % length);
            elements.put(index, elements.get(index) ^ (1L << (bitIndex % Integer.SIZE)));
        }
    }

    private long getAddress(int index) {
        return elements.getAddress(0) + (long) index * Integer.BYTES;
    }
}
