package io.tickgraph.engine.signal;

import io.tickgraph.api.EdgeSignal;

/** Calls the functions of one signal type for the edges of a batch. */
interface EdgeLoop {
    /** Evaluates the first {@code count} edges of {@code cursor}, and stores 1 for each accepted signal, otherwise 0. */
    void evaluateEdges(EdgeEvaluator evaluator, SignalCursor cursor, int count, byte[] acceptFlags);

    /** Implements {@link EdgeEvaluator#computeValues}, and returns {@link ShardEdge#readAttributes}. */
    long computeLevels(EdgeEvaluator evaluator, EdgeBatch batch, int sign, int[] levels);

    /** Returns whether the edge function accepts {@code signal}. */
    boolean evaluateSignal(EdgeSignal signal);

    /** Stores the value of each row, or returns false if the wake function reads its edge. */
    boolean computeRowLevels(EdgeEvaluator evaluator, EdgeBatch batch, int sign, int[] levels);
}
