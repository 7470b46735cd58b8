package io.tickgraph.engine.testing;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Vertex;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.graph.Graph;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.util.function.Consumer;
import java.util.function.Function;

/** A model defined by a lambda. It runs the same code as {@code initialize}, {@code update} and {@code adaptToFork}. */
public final class ScriptedModel implements Model {
    private static final ScopedValue<Function<ModelBuilder, VertexProgram>> CONFIGURATION = ScopedValue.newInstance();

    public static ModelDefinition defineModel(Graph graph, Function<ModelBuilder, Consumer<Vertex>> configuration) {
        return defineProgram(graph, 1, configuration.andThen(Program::new));
    }

    /** Like {@link #defineModel}, with separate code for each method. */
    public static ModelDefinition defineProgram(
            Graph graph, long seed, Function<ModelBuilder, VertexProgram> configuration) {
        return loadModel(graph, createScenario(seed), configuration);
    }

    /** Like {@link #defineModel}, for a run that was stored with the scenario version {@code version}. */
    public static ModelDefinition defineStoredModel(
            Graph graph, int version, Function<ModelBuilder, Consumer<Vertex>> configuration) {
        return loadModel(graph, createStoredScenario(version), configuration.andThen(Program::new));
    }

    /** Like {@link #defineModel}, for a new fork at tick 0 of a run with the scenario version {@code parentVersion}. */
    public static ModelDefinition defineForkModel(
            Graph graph, int parentVersion, Function<ModelBuilder, Consumer<Vertex>> configuration) {
        Scenario fork = createScenario(1).asForkOf(createStoredScenario(parentVersion), 0);
        return loadModel(graph, fork, configuration.andThen(Program::new));
    }

    private static Scenario createStoredScenario(int version) {
        return Scenario.parseJson(createScenario(1)
                .toJson()
                .replaceFirst("\"format_version\": ?[0-9]+", "\"format_version\":" + version));
    }

    private static Scenario createScenario(long seed) {
        return Scenario.parseToml(
                "seed = " + seed + "\nticks = 0\nmodel.name = '" + ScriptedModel.class.getName() + "'");
    }

    private static ModelDefinition loadModel(
            Graph graph, Scenario scenario, Function<ModelBuilder, VertexProgram> configuration) {
        return ScopedValue.where(CONFIGURATION, configuration)
                .call(() -> ModelLoader.loadModel(scenario, graph.getManifest(), new byte[0]));
    }

    @Override
    public String getName() {
        return "scripted";
    }

    @Override
    public VertexProgram configure(ModelBuilder builder) {
        return CONFIGURATION.get().apply(builder);
    }

    private record Program(Consumer<Vertex> code) implements VertexProgram {
        @Override
        public void initialize(Vertex vertex) {
            code.accept(vertex);
        }

        @Override
        public void update(Vertex vertex) {
            code.accept(vertex);
        }

        @Override
        public void adaptToFork(Vertex vertex) {
            code.accept(vertex);
        }
    }
}
