package io.tickgraph.engine.shard;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.engine.jit.Specializer;
import java.lang.invoke.MethodHandles;

/** The three entry points of a program, each for a batch of vertices. */
record ProgramLoops(UpdateLoop initialize, UpdateLoop update, UpdateLoop adaptToFork) {
    /** If {@code specialized}, a per-vertex program is inlined into a loop of its own. */
    static ProgramLoops createLoops(VertexProgram program, boolean specialized) {
        if (specialized) {
            InliningDirective.addProgram(program.getClass()); // Also for the edge functions in its package.
        }
        if (program instanceof BlockProgram blocks) {
            return new ProgramLoops(
                    UpdateLoop.visitBlock(blocks::initializeBlock),
                    UpdateLoop.visitBlock(blocks::updateBlock),
                    UpdateLoop.visitBlock(blocks::adaptBlockToFork));
        }
        return new ProgramLoops(
                UpdateLoop.visitEachVertex(program::initialize),
                specialized ? specializeUpdates(program) : new UpdateLoopTemplate(program),
                UpdateLoop.visitEachVertex(program::adaptToFork));
    }

    private static UpdateLoop specializeUpdates(VertexProgram program) {
        return (UpdateLoop) Specializer.createClone(MethodHandles.lookup(), UpdateLoopTemplate.class, program);
    }
}
