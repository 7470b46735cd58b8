package io.tickgraph.engine.state;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.GraphShard;

/**
 * The terms of the state digest, which is their sum modulo 2^64. Each loop mixes at most once, because the JIT compiler
 * does not vectorize a larger body.
 */
final class StateDigest {
    private StateDigest() {}

    /** Returns the sum of the first {@code count} terms of one field. {@code salts} is scratch space. */
    static long sumTerms(long[] vertexIds, int fieldIndex, long[] bits, long[] salts, int count) {
        for (int row = 0; row < count; row++) {
            salts[row] = computeSaltInput(vertexIds[row], fieldIndex);
        }
        convertToSalts(salts, count);
        return sumSaltedTerms(salts, bits, 0, count);
    }

    static void loadVertexIds(GraphShard graph, int firstVertex, int count, long[] vertexIds) {
        for (int row = 0; row < count; row++) {
            vertexIds[row] = graph.getVertexId(firstVertex + row);
        }
    }

    /** Replaces each of {@code count} results of {@link #computeSaltInput} with its salt. */
    static void convertToSalts(long[] values, int count) {
        for (int index = 0; index < count; index++) {
            values[index] = Hashing.mix64(values[index]);
        }
    }

    static long sumSaltedTerms(long[] salts, long[] bits, int bitsOffset, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += Hashing.mix64(salts[index] ^ bits[bitsOffset + index]);
        }
        return sum;
    }

    static long computeSaltInput(long vertexId, int fieldIndex) {
        return vertexId + (fieldIndex + 1L) * Hashing.GAMMA;
    }
}
