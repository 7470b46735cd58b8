package io.tickgraph.engine.state;

import io.tickgraph.api.Hashing;
import io.tickgraph.graph.GraphShard;

/** The terms of the state digest, which is their sum modulo 2^64. */
final class StateDigest {
    private StateDigest() {}

    /** Returns the sum of the first {@code count} terms of one field. The JIT compiler vectorizes the loop. */
    static long sumTerms(long[] vertexIds, int fieldIndex, long[] bits, int count) {
        long sum = 0;
        for (int row = 0; row < count; row++) {
            sum += Hashing.mix64(computeSalt(vertexIds[row], fieldIndex) ^ bits[row]);
        }
        return sum;
    }

    static void loadVertexIds(GraphShard graph, int firstVertex, int count, long[] vertexIds) {
        for (int row = 0; row < count; row++) {
            vertexIds[row] = graph.getVertexId(firstVertex + row);
        }
    }

    /** Returns the change of the digest when a field changes from {@code oldBits} to {@code newBits}. */
    static long computeChange(long vertexId, int fieldIndex, long oldBits, long newBits) {
        long salt = computeSalt(vertexId, fieldIndex);
        return Hashing.mix64(salt ^ newBits) - Hashing.mix64(salt ^ oldBits);
    }

    private static long computeSalt(long vertexId, int fieldIndex) {
        return Hashing.mix64(vertexId + (fieldIndex + 1L) * Hashing.GAMMA);
    }
}
