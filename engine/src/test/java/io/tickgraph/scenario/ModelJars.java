package io.tickgraph.scenario;

import static io.tickgraph.engine.testing.JdkTools.runTool;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.scenario.jar.runtime.ScopedProgram;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

public final class ModelJars {
    private ModelJars() {}

    static Object getJarProgram(ModelDefinition definition) {
        return ((ScopedProgram) definition.program()).program();
    }

    /** Writes {@code directory/model.jar}. {@code source} declares the model {@code lab.Custom}. */
    public static void buildJar(Path directory, String source) throws IOException {
        Path sourceFile = Files.writeString(directory.resolve("Custom.java"), source);
        Path classes = directory.resolve("classes");
        Path services = Files.createDirectories(classes.resolve("META-INF/services"));
        Files.writeString(services.resolve(Model.class.getName()), "lab.Custom");
        runTool("javac", "-cp", System.getProperty("java.class.path"), "-d", classes.toString(), sourceFile.toString());
        runTool("jar", "-cf", directory.resolve("model.jar").toString(), "-C", classes.toString(), ".");
    }
}
