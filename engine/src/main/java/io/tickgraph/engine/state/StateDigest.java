package io.tickgraph.engine.state;

import io.tickgraph.api.Hashing;
import io.tickgraph.engine.jit.VectorApi;
import io.tickgraph.graph.GraphShard;

/**
 * The terms of the state digest, which is their sum modulo 2^64. Each loop mixes at most once, because the JIT compiler
 * does not vectorize a larger body.
 */
public final class StateDigest {
    private StateDigest() {}

    /** Returns the sum of the first {@code count} terms of one field. {@code salts} is scratch space. */
    static long sumTerms(long[] vertexIds, int fieldIndex, long[] bits, long[] salts, int count) {
        computeSalts(vertexIds, fieldIndex, salts, count);
        return sumSaltedTerms(salts, bits, count);
    }

    /** Returns the change of the digest by {@code count} writes to one field. {@code salts} is scratch space. */
    static long sumChanges(long[] vertexIds, int fieldIndex, long[] oldBits, long[] newBits, long[] salts, int count) {
        int vectorCount = VectorApi.countVectorized(count);
        if (vectorCount > 0) {
            long sum =
                    StateDigestSimd.sumChanges(vertexIds, computeSaltOffset(fieldIndex), oldBits, newBits, vectorCount);
            for (int index = vectorCount; index < count; index++) {
                sum += computeChange(vertexIds[index], fieldIndex, oldBits[index], newBits[index]);
            }
            return sum;
        }
        computeSalts(vertexIds, fieldIndex, salts, count);
        return sumSaltedTerms(salts, newBits, count) - sumSaltedTerms(salts, oldBits, count);
    }

    static long computeChange(long vertexId, int fieldIndex, long oldBits, long newBits) {
        long salt = Hashing.mix64(vertexId + computeSaltOffset(fieldIndex));
        return Hashing.mix64(salt ^ newBits) - Hashing.mix64(salt ^ oldBits);
    }

    static void loadVertexIds(GraphShard graph, int firstVertex, int count, long[] vertexIds) {
        for (int row = 0; row < count; row++) {
            vertexIds[row] = graph.getVertexId(firstVertex + row);
        }
    }

    private static void computeSalts(long[] vertexIds, int fieldIndex, long[] salts, int count) {
        long offset = computeSaltOffset(fieldIndex);
        for (int index = 0; index < count; index++) {
            salts[index] = Hashing.mix64(vertexIds[index] + offset);
        }
    }

    private static long sumSaltedTerms(long[] salts, long[] bits, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += Hashing.mix64(salts[index] ^ bits[index]);
        }
        return sum;
    }

    public static long computeSaltOffset(int fieldIndex) {
        return (fieldIndex + 1L) * Hashing.GAMMA;
    }
}
