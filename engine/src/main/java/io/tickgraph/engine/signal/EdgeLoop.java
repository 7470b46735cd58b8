package io.tickgraph.engine.signal;

/** Calls the functions of one signal type for the edges of a batch. Both methods return the attributes that they read. */
interface EdgeLoop {
    /**
     * Evaluates the edges of {@code input} at {@code positions[start..end)} into the rows of {@code workspace.evaluated},
     * whose words are preset. Each accepted signal becomes a target, which is its edge's position.
     */
    long evaluateEdges(
            EdgeEvaluator evaluator, EdgeBatch input, int[] positions, int start, int end, Workspace workspace);

    /** Stores {@code sign} times the level of each edge of {@code batch}. Requires a function with a wake function. */
    long computeLevels(EdgeEvaluator evaluator, EdgeBatch batch, int sign, int[] levels);
}
