package io.tickgraph.api;

/**
 * Reduces one word of all signals of one type that reach a vertex in a tick.
 *
 * @param maxValue the largest word of a single signal, or {@link #UNBOUNDED}
 */
public record Combiner(Reduction reduction, long maxValue) {
    /** Admits every {@code long}; as an unsigned number it is the largest one. */
    public static final long UNBOUNDED = -1;

    /** Returns a combiner of arbitrary words. A sum wraps modulo 2^64. */
    public static Combiner of(Reduction reduction) {
        return new Combiner(reduction, UNBOUNDED);
    }

    /**
     * Returns a combiner of words in {@code 0..maxValue}; any other word fails the run. A bounded sum never overflows:
     * the model is refused if {@code maxValue} times the graph's maximum degree exceeds 2^63-1. Tight bounds give
     * narrower, faster accumulators.
     */
    public static Combiner ofBounded(Reduction reduction, long maxValue) {
        if (maxValue < 0) {
            throw new IllegalArgumentException("maxValue=" + maxValue + " must not be negative");
        }
        return new Combiner(reduction, maxValue);
    }

    public boolean isBounded() {
        return maxValue != UNBOUNDED;
    }

    /** Throws {@link IllegalArgumentException} if {@code word} is out of bounds. */
    public void checkWord(long word) {
        if (Long.compareUnsigned(word, maxValue) > 0) {
            throw new IllegalArgumentException("Signal word=" + word + " is outside the declared range 0.." + maxValue);
        }
    }
}
