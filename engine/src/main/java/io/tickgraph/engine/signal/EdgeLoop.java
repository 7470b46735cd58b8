package io.tickgraph.engine.signal;

/** Calls an edge function for a range of the edges that an {@link EdgeEvaluator} has selected. */
interface EdgeLoop {
    void evaluateEdges(EdgeEvaluator evaluator, int start, int end);

    /** Stores the level of each edge of {@code batch}. Requires a function with a wake function. */
    void computeWakeLevels(WakeLevelCursor cursor, EdgeBatch batch, int payloadWordCount, int[] levels);
}
