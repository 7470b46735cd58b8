package io.tickgraph.engine.shard;

import io.tickgraph.api.VertexProgram;
import io.tickgraph.engine.jit.Specializer;
import java.lang.invoke.MethodHandles;
import org.jspecify.annotations.Nullable;

/** The update loop, which {@link Specializer} may clone for one program. */
final class UpdateLoopTemplate implements UpdateLoop {
    private static final @Nullable VertexProgram CONSTANT =
            Specializer.getConstant(MethodHandles.lookup(), VertexProgram.class);

    private final VertexProgram program;

    UpdateLoopTemplate(VertexProgram program) {
        this.program = program;
    }

    @Override
    public void updateVertices(ShardVertex cursor, int[] vertices, int start, int end) {
        for (int index = start; index < end; index++) {
            (CONSTANT == null ? program : CONSTANT).update(cursor.moveTo(vertices[index]));
        }
    }
}
