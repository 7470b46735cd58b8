package io.tickgraph.api;

/** The argument of an {@link EdgeFunction}. Tick, triggers and aggregates are those of the tick of sending. */
public interface EdgeSignal extends Edge, TickView {
    long getPayload(int wordIndex);

    /**
     * Sets a delivered word, which must be within its combiner's bounds. A word that is not set does not contribute to
     * its combiner, and is 0 in an uncombined signal.
     */
    void setWord(int wordIndex, long value);

    /** Replaces the probability of the type's {@link RandomWake}, if any, for this signal. It must be at least 0. */
    void setWakeProbability(double probability);
}
