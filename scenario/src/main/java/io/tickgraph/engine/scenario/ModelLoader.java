package io.tickgraph.engine.scenario;

import io.tickgraph.api.GraphSchema;
import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Models;
import io.tickgraph.api.Parameter;
import io.tickgraph.engine.guard.ModelClassLoader;
import io.tickgraph.graph.GraphManifest;
import java.io.IOException;
import java.util.List;

/** Finds the model of a scenario and configures it for a graph. */
public final class ModelLoader {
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
        ModelDefinition definition;
        try {
            Model model = findModel(parameters, modelJar);
            definition = ModelDefinition.configure(model, parameters, graph, scenario.getSeed());
            if (model.getClass().getClassLoader() instanceof ModelClassLoader loader) {
                loader.recordDefinition(definition);
            }
        } catch (InvalidInputException exception) {
            throw exception;
        } catch (RuntimeException | Error exception) {
            StackTraceElement[] frames = exception.getStackTrace();
            InvalidInputException error = parameters.createError(
                    "configuring the model threw " + exception + (frames.length == 0 ? "" : " at " + frames[0]));
            error.initCause(exception);
            throw error;
        }
        parameters.checkAllKeysRead(scenario::isInlined);
        return definition;
    }

    private static Model findModel(Parameter parameters, byte[] modelJar) {
        Parameter name = parameters.get("name");
        if (!parameters.getKeys().contains(Scenario.JAR_HASH_KEY)) {
            if (!name.isPresent()) {
                throw parameters.createError("expected 'name' for a built-in model, or 'jar' for your own");
            }
            return findNamedModel(name, ModelLoader.class.getClassLoader());
        }
        Parameter jarHash = parameters.get(Scenario.JAR_HASH_KEY);
        ClassLoader loader = openJar(jarHash, modelJar);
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

    private static ClassLoader openJar(Parameter jarHash, byte[] modelJar) {
        String actualHash = ScenarioFiles.computeSha256(modelJar);
        if (!actualHash.equals(jarHash.asString())) {
            throw jarHash.createError("expected a jar with SHA-256 " + jarHash.asString() + ", found "
                    + (modelJar.length == 0 ? "no jar" : actualHash));
        }
        try {
            return new ModelClassLoader(modelJar);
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
