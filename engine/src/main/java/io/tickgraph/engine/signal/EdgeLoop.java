package io.tickgraph.engine.signal;

/** Calls the functions of one signal type for the edges of a batch. A {@code long} result is {@link ShardEdge#readAttributes}. */
interface EdgeLoop {
    /**
     * Evaluates the edges of {@code input} at {@code positions[start..end)} into the rows of {@code workspace.evaluated},
     * whose words are preset. Each accepted signal becomes a target, which is its edge's position.
     */
    long evaluateEdges(
            EdgeEvaluator evaluator, EdgeBatch input, int[] positions, int start, int end, Workspace workspace);

    /** Stores {@code sign} times the level of each edge of {@code batch}. Requires a function with a wake function. */
    long computeLevels(EdgeEvaluator evaluator, EdgeBatch batch, int sign, int[] levels);

    /** Stores {@code sign} times the level of each row, or returns false if the wake function reads its edge. */
    boolean computeRowLevels(EdgeEvaluator evaluator, EdgeBatch batch, int sign, int[] levels);
}
