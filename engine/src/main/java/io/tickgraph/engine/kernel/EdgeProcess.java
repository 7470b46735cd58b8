package io.tickgraph.engine.kernel;

import static io.tickgraph.api.event.AttemptProcess.POISSON_LIMIT;

import io.tickgraph.api.RandomStream;

/**
 * The steps of one edge's process in docs/transmission-methods.md. The <b>survival</b> is its product P, which falls as the
 * thresholds rise.
 */
final class EdgeProcess {
    static final int EDGES_PER_WORD = Long.BYTES;

    private EdgeProcess() {}

    /** Returns the position of the draw with the leading bytes of the edge at {@code rank}. */
    static long getLeadingPosition(int rank) {
        return -1L - rank / EDGES_PER_WORD;
    }

    static double computeFirstSurvival(long leadingBytes, int rank, long edgeKey) {
        long leadingByte = leadingBytes >>> (rank * Byte.SIZE);
        return 1 - RandomStream.toUnitInterval((leadingByte << (Long.SIZE - Byte.SIZE)) | (edgeKey >>> Byte.SIZE));
    }

    /** Returns the index, in a window of {@code tickCount} ticks, of the tick of the point that has drawn {@code bits}. */
    static long selectOffset(long bits, long tickCount) {
        return ((bits & 0xFFFF_FFFFL) * tickCount) >>> Integer.SIZE;
    }

    static double computeNextSurvival(double survival, long bits) {
        return survival * (1 - ((double) (bits >>> Integer.SIZE) + 0.5) * 0x1p-32);
    }

    static double computeThreshold(double survival, int tickCount) {
        return -StrictMath.log(survival) / tickCount;
    }

    /** Returns the survival of a tick without a point. */
    static double drawHighSurvival(long edgeKey, int offset) {
        return 1 - RandomStream.toUnitInterval(RandomStream.drawWithKey(edgeKey, -1 - offset));
    }

    static double computeHighThreshold(double survival) {
        return POISSON_LIMIT - StrictMath.log(survival);
    }
}
