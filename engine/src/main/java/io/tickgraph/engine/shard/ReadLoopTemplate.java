package io.tickgraph.engine.shard;

import io.tickgraph.engine.jit.Specializer;
import java.lang.invoke.MethodHandles;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The read loop, which {@link Specializer} may clone for one function. */
final class ReadLoopTemplate implements ReadLoop {
    @SuppressWarnings("unchecked") // The constant is the constructor's argument.
    private static final @Nullable ToIntFunction<ShardVertex> CONSTANT =
            Specializer.getConstant(MethodHandles.lookup(), ToIntFunction.class);

    private final ToIntFunction<ShardVertex> function;

    ReadLoopTemplate(ToIntFunction<ShardVertex> function) {
        this.function = function;
    }

    @Override
    public void readVertices(ShardVertex cursor, int vertexCount, int[] results, int offset) {
        for (int position = 0; position < vertexCount; position++) {
            results[offset + position] = (CONSTANT == null ? function : CONSTANT).applyAsInt(cursor.moveTo(position));
        }
    }
}
