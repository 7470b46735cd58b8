package io.tickgraph.engine.memory;

/**
 * Mutable memory with a linear checksum. A write adds the difference between the new value and the stored one to the
 * checksum, which is never recomputed from memory. A flipped bit therefore remains detectable after it is overwritten.
 */
public interface CheckedState {
    /** Returns whether all memory that was accessed since the previous call matches its checksum. */
    boolean isIntact();

    /** Fault injection: inverts the bit at the non-negative {@code bitIndex}, modulo the size, but not the checksum. */
    void flipBit(long bitIndex);

    /**
     * Returns the checksum of {@code words[start..end)}. C2 does not vectorize a loop that only reduces, so the loop
     * inverts each word's highest bit, and the last term undoes that (journal/update-passes.md).
     */
    static long sumRange(long[] words, int start, int end) {
        long sum = 0;
        for (int index = start; index < end; index++) {
            sum += words[index] ^ Long.MIN_VALUE;
        }
        return sum + (end - start) * Long.MIN_VALUE;
    }
}
