package io.tickgraph.engine.shard;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.RandomWake;
import io.tickgraph.api.SignalType;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.api.bulk.BulkClassifier;
import io.tickgraph.engine.jit.Specializer;
import java.lang.invoke.MethodHandles;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The entry points of a model, each for a batch of vertices.
 *
 * @param classifiers by selection
 * @param minWakeUnits {@link RandomWake#computeMinUnits} by the index of each signal type with a wake scale
 */
record ProgramLoops(
        UpdateLoop initialize,
        UpdateLoop update,
        UpdateLoop adaptToFork,
        List<ReadLoop> classifiers,
        Map<Integer, ReadLoop> minWakeUnits) {
    /** If {@code specialized}, each function of one vertex is inlined into a loop of its own. */
    static ProgramLoops createLoops(ModelDefinition model, boolean specialized) {
        VertexProgram program = model.program();
        if (specialized) {
            InliningDirective.addProgram(program); // Also for the edge functions in its package.
        }
        List<ReadLoop> classifiers = model.selections().stream()
                .map(selection -> selection.classifier() instanceof BulkClassifier classifier
                        ? ReadLoop.readBlock(classifier::classifyRows)
                        : ReadLoop.createLoop(selection::classifyVertex, specialized))
                .toList();
        var minWakeUnits = new HashMap<Integer, ReadLoop>();
        for (SignalType type : model.signalTypes()) {
            RandomWake wake = type.randomWake();
            if (wake != null && wake.scale() != null) {
                minWakeUnits.put(
                        type.index(),
                        ReadLoop.createLoop(vertex -> wake.computeMinUnits(vertex, vertex.getTick()), specialized));
            }
        }
        if (program instanceof BlockProgram blocks) {
            return new ProgramLoops(
                    UpdateLoop.visitBlock(blocks::initializeBlock),
                    UpdateLoop.visitBlock(blocks::updateBlock),
                    UpdateLoop.visitBlock(blocks::adaptBlockToFork),
                    classifiers,
                    minWakeUnits);
        }
        return new ProgramLoops(
                UpdateLoop.visitEachVertex(program::initialize),
                specialized ? specializeUpdates(program) : new UpdateLoopTemplate(program),
                UpdateLoop.visitEachVertex(program::adaptToFork),
                classifiers,
                minWakeUnits);
    }

    private static UpdateLoop specializeUpdates(VertexProgram program) {
        return (UpdateLoop) Specializer.createClone(MethodHandles.lookup(), UpdateLoopTemplate.class, program);
    }
}
