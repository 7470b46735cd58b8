package io.tickgraph.api;

import java.util.List;
import java.util.Optional;
import java.util.ServiceConfigurationError;
import java.util.ServiceLoader;

/** Model lookup. */
public final class Models {
    private Models() {}

    /** Returns the registered model called {@code name}, or else an instance of the class with that binary name. */
    public static Optional<Model> findModel(String name, ClassLoader loader) {
        for (Model model : listModels(loader)) {
            if (model.getName().equals(name)) {
                return Optional.of(model);
            }
        }
        try {
            Class<?> modelClass = Class.forName(name, false, loader);
            if (!Model.class.isAssignableFrom(modelClass)) {
                throw new InvalidInputException("Class " + name + " does not implement " + Model.class.getName());
            }
            return Optional.of(
                    modelClass.asSubclass(Model.class).getConstructor().newInstance());
        } catch (ClassNotFoundException exception) {
            return Optional.empty();
        } catch (ReflectiveOperationException | LinkageError exception) {
            throw new InvalidInputException(
                    "Cannot call the public no-argument constructor of model class " + name + ": " + exception,
                    exception);
        }
    }

    /** Returns the models that are registered as services in {@code loader}. */
    public static List<Model> listModels(ClassLoader loader) {
        try {
            return ServiceLoader.load(Model.class, loader).stream()
                    .map(ServiceLoader.Provider::get)
                    .toList();
        } catch (ServiceConfigurationError | LinkageError error) {
            throw new InvalidInputException("Cannot load a registered model: " + error.getMessage(), error);
        }
    }
}
