package io.tickgraph.api;

/**
 * A {@link VertexProgram} that receives its vertices in blocks, and works on them by column. A short loop per step
 * costs a fraction of a chain of calls per vertex.
 *
 * <p>The engine chooses the blocks, so the effects on a row must not depend on the other rows or on their number. The
 * reference engine passes one vertex at a time, so a comparison with it reveals such a dependence.
 */
public interface BlockProgram extends VertexProgram {
    /** Does what {@link #initialize} specifies for each row. */
    void initializeBlock(VertexBlock block);

    /** Does what {@link #update} specifies for each row. */
    void updateBlock(VertexBlock block);

    /** Does what {@link #adaptToFork} specifies for each row. */
    default void adaptBlockToFork(VertexBlock block) {}

    @Override
    default void initialize(Vertex vertex) {
        initializeBlock(new SingleVertexBlock(vertex));
    }

    @Override
    default void update(Vertex vertex) {
        updateBlock(new SingleVertexBlock(vertex));
    }

    @Override
    default void adaptToFork(Vertex vertex) {
        adaptBlockToFork(new SingleVertexBlock(vertex));
    }
}
