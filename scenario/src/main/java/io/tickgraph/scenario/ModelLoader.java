package io.tickgraph.scenario;

import io.tickgraph.api.BlockProgram;
import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelBuilder;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Models;
import io.tickgraph.api.Parameter;
import io.tickgraph.api.ResultSchema;
import io.tickgraph.api.ScenarioHistory;
import io.tickgraph.api.TickCalendar;
import io.tickgraph.api.VertexProgram;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.scenario.jar.ModelClassLoader;
import io.tickgraph.scenario.jar.runtime.IdentityHashes;
import io.tickgraph.scenario.jar.runtime.JarBlockProgram;
import io.tickgraph.scenario.jar.runtime.ScopedProgram;
import java.io.IOException;
import java.util.List;
import java.util.Objects;

/** Finds the model of a scenario and configures it for a graph. */
public final class ModelLoader {
    private static final String CONFIGURE_SCOPE_NAME = "<configure>";

    private record JarModel(Model model, ModelClassLoader loader) implements Model {
        @Override
        public String getName() {
            return model.getName();
        }

        @Override
        public VertexProgram configure(ModelBuilder builder) {
            if (builder.getParameters().getHistory().version() == ScenarioHistory.FIRST_VERSION) {
                loader.findCorrectedCall().ifPresent(builder::requireCorrectedRule);
            }
            VertexProgram program = Objects.requireNonNull(model.configure(builder), "configure returned null");
            return program instanceof BlockProgram blocks ? new JarBlockProgram(blocks) : new ScopedProgram(program);
        }
    }

    private ModelLoader() {}

    /** See {@link #loadModel(Scenario, GraphSchema, byte[])}. */
    public static ModelDefinition loadModel(Scenario scenario, GraphManifest graph, byte[] modelJar) {
        return loadModel(scenario, GraphSchemas.convertManifest(graph), modelJar);
    }

    /**
     * Runs {@link Model#configure} and refuses the keys that it did not read.
     *
     * @param modelJar the content of the user's jar; ignored for a built-in model
     * @throws InvalidInputException if the model is not found, or refuses the scenario or the graph
     */
    public static ModelDefinition loadModel(Scenario scenario, GraphSchema graph, byte[] modelJar) {
        TrackedParameter parameters = scenario.createModelParameters();
        TickCalendar calendar = scenario.findCalendar();
        if (calendar != null && parameters.getHistory().version() > ScenarioHistory.FOURTH_VERSION) {
            parameters.refuseDateNumbers(new DateNumbers(calendar, scenario.getFinalTick()));
        }
        ModelDefinition definition = configureModel(parameters, graph, scenario.getSeed(), modelJar, true);
        parameters.checkAllKeysRead(scenario::allowsUnreadKey);
        return definition;
    }

    /**
     * Returns the schema of a run that release 0.1.0 or 0.2.0 stored without a {@link StoredSchema}. A jar is loaded as
     * in that release: 0.1.0 neither replaced nor refused any call.
     */
    public static ResultSchema recoverSchema(Scenario scenario, GraphManifest graph, byte[] modelJar) {
        return configureModel(
                scenario.createModelParameters(),
                GraphSchemas.convertManifest(graph),
                scenario.getSeed(),
                modelJar,
                !hasUnrewrittenJar(scenario));
    }

    /**
     * Returns whether release 0.1.0 stored {@code scenario} with a jar. That release executed jars without rewriting
     * them, under the time zone and locale of each machine, so a later release may compute other results.
     */
    private static boolean hasUnrewrittenJar(Scenario scenario) {
        return scenario.createModelParameters().getHistory().version() == ScenarioHistory.FIRST_VERSION
                && scenario.getModelJarSha256().isPresent();
    }

    private static ModelDefinition configureModel(
            TrackedParameter parameters, GraphSchema graph, long seed, byte[] modelJar, boolean rewritesJar) {
        try {
            return parameters.getKeys().contains(Scenario.JAR_HASH_KEY)
                    ? configureJarModel(parameters, openJar(parameters, modelJar, rewritesJar), graph, seed)
                    : ModelDefinition.configure(findBuiltInModel(parameters), parameters, graph, seed);
        } catch (InvalidInputException exception) {
            throw parameters.findMisspelledKey(exception).orElse(exception);
        } catch (RuntimeException | Error exception) {
            StackTraceElement[] frames = exception.getStackTrace();
            InvalidInputException error = parameters.createError(
                    "configuring the model threw " + exception + (frames.length == 0 ? "" : " at " + frames[0]));
            error.initCause(exception);
            throw error;
        }
    }

    private static Model findBuiltInModel(Parameter parameters) {
        Parameter name = parameters.get("name");
        if (!name.isPresent()) {
            throw parameters.createError("expected 'name' for a built-in model, or 'jar' for your own");
        }
        return findNamedModel(name, ModelLoader.class.getClassLoader());
    }

    private static ModelDefinition configureJarModel(
            Parameter parameters, ModelClassLoader loader, GraphSchema graph, long seed) {
        IdentityHashes.enterInitializer(CONFIGURE_SCOPE_NAME);
        try {
            return ModelDefinition.configure(
                    new JarModel(findJarModel(parameters, loader), loader), parameters, graph, seed);
        } finally {
            IdentityHashes.exitInitializer(CONFIGURE_SCOPE_NAME);
        }
    }

    private static Model findJarModel(Parameter parameters, ClassLoader loader) {
        Parameter name = parameters.get("name");
        Parameter className = parameters.get("class");
        if (className.isPresent() || name.isPresent()) {
            return findNamedModel(className.isPresent() ? className : name, loader);
        }
        List<Model> models = Models.listModels(loader);
        if (models.size() != 1) {
            throw parameters.createError("the jar registers " + models.size() + " models in META-INF/services/"
                    + Model.class.getName() + ". Set 'class' to the fully qualified name of the model class.");
        }
        return models.getFirst();
    }

    private static ModelClassLoader openJar(Parameter parameters, byte[] modelJar, boolean rewritesClasses) {
        Parameter jarHash = parameters.get(Scenario.JAR_HASH_KEY);
        String actualHash = ScenarioFiles.computeSha256(modelJar);
        if (!actualHash.equals(jarHash.asString())) {
            throw jarHash.createError("expected a jar with SHA-256 " + jarHash.asString() + ", found "
                    + (modelJar.length == 0 ? "no jar" : actualHash));
        }
        try {
            return new ModelClassLoader(modelJar, rewritesClasses, ScenarioHistory.findFirstJarVersion(parameters));
        } catch (IOException | IllegalArgumentException exception) {
            throw jarHash.createError("the model jar is invalid: " + exception.getMessage());
        }
    }

    private static Model findNamedModel(Parameter name, ClassLoader loader) {
        return Models.findModel(name.asString(), loader).orElseThrow(() -> {
            List<String> names = Models.listModels(loader).stream()
                    .map(Model::getName)
                    .sorted()
                    .toList();
            return name.createError("unknown model '" + name.asString() + "'. "
                    + (names.isEmpty()
                            ? "Expected the fully qualified name of a class in the jar."
                            : Suggestions.formatSuggestion(name.asString(), names)));
        });
    }
}
