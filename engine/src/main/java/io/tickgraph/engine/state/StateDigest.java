package io.tickgraph.engine.state;

import io.tickgraph.api.Hashing;

/** The terms of the state digest, which is their sum modulo 2^64. */
public final class StateDigest {
    private StateDigest() {}

    public static long computeTerm(long vertexId, int fieldIndex, long bits) {
        return Hashing.mix64(computeSalt(vertexId, fieldIndex) ^ bits);
    }

    /** Returns the change of the digest when a field changes from {@code oldBits} to {@code newBits}. */
    public static long computeChange(long vertexId, int fieldIndex, long oldBits, long newBits) {
        long salt = computeSalt(vertexId, fieldIndex);
        return Hashing.mix64(salt ^ newBits) - Hashing.mix64(salt ^ oldBits);
    }

    private static long computeSalt(long vertexId, int fieldIndex) {
        return Hashing.mix64(vertexId + (fieldIndex + 1L) * Hashing.GAMMA);
    }
}
