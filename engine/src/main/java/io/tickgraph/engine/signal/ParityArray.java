package io.tickgraph.engine.signal;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.memory.CheckedState;
import io.tickgraph.engine.memory.NativeArena;
import io.tickgraph.engine.memory.NativeArray;
import io.tickgraph.graph.Prefetcher;
import org.agrona.UnsafeApi;

/**
 * An off-heap array of 31-bit values that never change once it is built. A tick reads few of them, so each has 33 parity
 * bits, which are checked when it is read: an element is its value times {@link #MULTIPLIER}.
 */
final class ParityArray implements CheckedState {
    /** It is odd and above 2^32, and divides no 2^n +/- 1 for n < 64. So it divides no error in one 32-bit unit or two bits. */
    private static final long MULTIPLIER = 0x1_9E37_79B9L;

    /** The inverse of {@link #MULTIPLIER} modulo 2^64. */
    private static final long INVERSE = 0x42D682F144CBC89L;

    private final int length;
    private final NativeArray elements;
    private boolean corrupt;

    ParityArray(int length, NativeArena arena) {
        this.length = length;
        elements = new NativeArray(length, Long.BYTES, arena);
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
        UnsafeApi.putLong(getAddress(index), value * MULTIPLIER);
    }

    /** The index is not checked. */
    int get(int index) {
        long value = UnsafeApi.getLong(getAddress(index)) * INVERSE;
        if (value >>> (Integer.SIZE - 1) != 0) {
            corrupt = true;
            throw new CorruptStateException("An element of an index does not match its parity bits");
        }
        return (int) value;
    }

    /** Prefetches the elements at {@code indexes[0..count)}. */
    void prefetchElements(int[] indexes, int count) {
        Prefetcher.getCurrent().touchElements(getAddress(0), Long.BYTES, indexes, 0, count);
    }

    @Override
    public boolean isIntact() {
        return !corrupt;
    }

    @Override
    public void flipBit(long bitIndex) {
        if (isAllocated() && length > 0) {
            int index = (int) (bitIndex / Long.SIZE % length);
            elements.put(index, elements.get(index) ^ (1L << (bitIndex % Long.SIZE)));
        }
    }

    private long getAddress(int index) {
        return elements.getAddress(0) + (long) index * Long.BYTES;
    }
}
