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
    public void updateVertices(ShardVertex cursor, int vertexCount) {
        for (int position = 0; position < vertexCount; position++) {
            (CONSTANT == null ? program : CONSTANT).update(cursor.moveTo(position));
        }
    }
}
