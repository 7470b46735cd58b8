package io.tickgraph.engine.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.scenario.jar.runtime.ScopedProgram;
import org.junit.jupiter.api.Test;

final class InliningDirectiveTest {
    private record IdleProgram() implements VertexProgram {
        @Override
        public void initialize(Vertex vertex) {}

        @Override
        public void update(Vertex vertex) {}
    }

    @Test
    void namesPackageOfJarInsteadOfItsWrapper() {
        assertEquals(
                "io.tickgraph.engine.shard.", InliningDirective.findClassPrefix(new ScopedProgram(new IdleProgram())));
    }
}
