package io.tickgraph.engine.memory;

/**
 * Mutable memory with a {@linkplain Checksums linear checksum}. A write adds the difference between the new value and the stored one to the
 * checksum, which is never recomputed from memory. A flipped bit therefore remains detectable after it is overwritten.
 */
public interface CheckedState {
    /** Returns whether all memory that was accessed since the previous call matches its checksum. */
    boolean isIntact();

    /** Fault injection: inverts the bit at the non-negative {@code bitIndex}, modulo the size, but not the checksum. */
    void flipBit(long bitIndex);
}
