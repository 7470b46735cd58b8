package io.tickgraph.api;

/** The 64-bit mixing function behind state digests and counter-based random values. */
public final class Hashing {
    public static final long GAMMA = 0x9E3779B97F4A7C15L;

    private Hashing() {}

    /** Returns the SplitMix64 finalizer of {@code value}, a bijection on 64-bit integers. */
    public static long mix64(long value) {
        long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
