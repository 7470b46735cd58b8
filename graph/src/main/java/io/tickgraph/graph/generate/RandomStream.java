package io.tickgraph.graph.generate;

import io.tickgraph.api.Hashing;

/** A keyed SplitMix64 stream. Unlike the JDK's generators, its bounded values cannot change with the Java version. */
final class RandomStream {
    /** Separates the streams of one seed. The names are part of the key. */
    enum Purpose {
        REGION,
        DESTINATIONS,
        LOCAL_EDGES,
        CUT_EDGES,
        WEIGHTS,
        HUB_WEIGHTS
    }

    private long state;

    RandomStream(long seed, Purpose purpose, long... keys) {
        state = Hashing.mix64(
                Hashing.mix64(seed + Hashing.GAMMA) + purpose.name().hashCode());
        for (long key : keys) {
            state = Hashing.mix64(state + key);
        }
    }

    /** Returns a value in 0..bound-1, with a relative bias below 2^-33. */
    int nextInt(int bound) {
        return (int) Math.unsignedMultiplyHigh(nextLong(), bound);
    }

    /** Returns a value in [0, 1). */
    double nextDouble() {
        return (nextLong() >>> 11) * 0x1p-53;
    }

    private long nextLong() {
        state += Hashing.GAMMA;
        return Hashing.mix64(state);
    }
}
