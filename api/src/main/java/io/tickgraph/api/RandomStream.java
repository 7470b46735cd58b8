package io.tickgraph.api;

/**
 * Counter-based random values for one purpose. {@code key} depends on the seed and the name only, so scenarios with the
 * same seed share their random values.
 */
public record RandomStream(int index, String name, long key) {
    /**
     * Returns 64 random bits. A constant {@code tick} gives a vertex a constant value, which survives a fork's
     * change of the seed only in a {@linkplain ModelBuilder#addPersistentStream(String) persistent stream}.
     */
    public long draw(long vertexId, int tick, int drawIndex) {
        return drawWithKey(computeTickKey(tick, drawIndex), vertexId);
    }

    public long drawForEdge(long sourceId, long targetId, int parallelIndex, int tick) {
        return drawWithKey(draw(sourceId, tick, parallelIndex), targetId);
    }

    /** Returns the part of {@link #draw} that is common to all vertices. */
    public long computeTickKey(int tick, int drawIndex) {
        return drawWithKey(key, ((long) drawIndex << 32) | Integer.toUnsignedLong(tick));
    }

    /** Returns element {@code position} of the SplitMix64 sequence that starts at {@code key}. */
    public static long drawWithKey(long key, long position) {
        return Hashing.mix64(key + position * Hashing.GAMMA);
    }

    /** Maps the 53 high bits of {@code bits} to [0, 1). */
    public static double toUnitInterval(long bits) {
        return (bits >>> 11) * 0x1p-53;
    }
}
