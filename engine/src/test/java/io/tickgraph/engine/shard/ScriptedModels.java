package io.tickgraph.engine.shard;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import java.util.function.Consumer;
import java.util.function.Function;

/** Defines small test models from lambdas. */
final class ScriptedModels {
    private ScriptedModels() {}

    /** Returns a model that runs the same code in tick 0 and in every update. */
    static ModelDefinition defineModel(TestGraph graph, Function<ModelBuilder, Consumer<Vertex>> declarations) {
        record Program(Consumer<Vertex> code) implements VertexProgram {
            @Override
            public void initialize(Vertex vertex) {
                code.accept(vertex);
            }

            @Override
            public void update(Vertex vertex) {
                code.accept(vertex);
            }
        }
        return ScopedValue.where(Loader.PROGRAM_FACTORY, builder -> new Program(declarations.apply(builder)))
                .call(() -> graph.loadModel(1, "name = '" + Loader.class.getName() + "'"));
    }

    /** The class that the scenario names. */
    public static final class Loader implements Model {
        private static final ScopedValue<Function<ModelBuilder, VertexProgram>> PROGRAM_FACTORY =
                ScopedValue.newInstance();

        @Override
        public String getName() {
            return "scripted";
        }

        @Override
        public VertexProgram configure(ModelBuilder builder) {
            return PROGRAM_FACTORY.get().apply(builder);
        }
    }
}
