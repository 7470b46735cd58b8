package io.tickgraph.engine.shard;

import io.tickgraph.api.VertexBlock;
import io.tickgraph.engine.DryRuns;
import io.tickgraph.engine.jit.Specializer;
import java.lang.invoke.MethodHandles;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** Evaluates a function of a vertex's attributes and fields, such as a classifier, for the vertices of a batch. */
interface ReadLoop {
    /** Stores the result for each position of the batch in {@code results}, from {@code offset}. */
    void readVertices(ShardVertex cursor, int vertexCount, int[] results, int offset);

    /** If {@code specialized}, {@code function} is inlined into a loop of its own. */
    static ReadLoop createLoop(ToIntFunction<ShardVertex> function, boolean specialized) {
        ReadLoop loop = specialized
                ? (ReadLoop) Specializer.createClone(MethodHandles.lookup(), ReadLoopTemplate.class, function)
                : new ReadLoopTemplate(function);
        return (cursor, vertexCount, results, offset) -> {
            DryRuns.callInReverse(vertexCount, cursor.getMaxDryRunCount(), position -> {
                var _ = function.applyAsInt(cursor.moveTo(position));
            });
            loop.readVertices(cursor, vertexCount, results, offset);
        };
    }

    /** {@code function} returns a column of results. */
    static ReadLoop readBlock(Function<VertexBlock, long[]> function) {
        return (cursor, vertexCount, results, offset) -> {
            long[] column = function.apply(ShardBlock.createForBatch(cursor));
            for (int position = 0; position < vertexCount; position++) {
                results[offset + position] = (int) column[position];
            }
        };
    }
}
