package io.tickgraph.scenario.jar.runtime;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.VertexBlock;
import java.util.function.Consumer;

/**
 * A jar's {@link BlockProgram}. Unlike {@link ScopedProgram} it opens no scope of {@link IdentityHashes}, because the hash
 * codes of a row's objects would depend on the rows before it.
 */
public record JarBlockProgram(BlockProgram program) implements BlockProgram {
    @Override
    public void initializeBlock(VertexBlock block) {
        visitBlock(program::initializeBlock, block);
    }

    @Override
    public void updateBlock(VertexBlock block) {
        visitBlock(program::updateBlock, block);
    }

    @Override
    public void adaptBlockToFork(VertexBlock block) {
        visitBlock(program::adaptBlockToFork, block);
    }

    private static void visitBlock(Consumer<VertexBlock> visitor, VertexBlock block) {
        try {
            visitor.accept(block);
        } catch (OutOfMemoryError error) {
            throw ScopedProgram.recordError(error);
        }
    }
}
