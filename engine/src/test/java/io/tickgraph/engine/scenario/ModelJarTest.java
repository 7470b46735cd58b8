package io.tickgraph.engine.scenario;

import static io.tickgraph.engine.scenario.ScenarioTest.GRAPH;
import static io.tickgraph.engine.scenario.ScenarioTest.assertRefused;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.Model;
import io.tickgraph.api.ModelDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ModelJarTest {
    @TempDir
    static Path directory;

    @BeforeAll
    static void buildJar() throws IOException {
        ModelJars.buildJar(directory, """
                package lab;
                import io.tickgraph.api.*;
                public final class Custom implements Model, VertexProgram {
                    public String getName() { return "custom"; }
                    public VertexProgram configure(ModelBuilder builder) {
                        builder.addCounter("c" + 6 / builder.getParameters().get("divisor").asLong());
                        return this;
                    }
                    public void initialize(Vertex vertex) {}
                    public void update(Vertex vertex) {}
                }
                """);
        Files.writeString(directory.resolve("s.toml"), "ticks = 1\n[model]\njar = 'model.jar'\ndivisor = 2");
    }

    @Test
    void loadsTheModelByServiceNameOrClass() {
        for (String override : List.of("seed=1", "model.name=custom", "model.class=lab.Custom")) {
            assertEquals("c3", loadModel(override).counters().getFirst().name());
        }
    }

    @Test
    void exposesOnlyTheApiAndTheJdk() throws ClassNotFoundException {
        ClassLoader loader = ModelJars.getJarProgram(loadModel()).getClass().getClassLoader();
        assertEquals(Model.class, loader.loadClass(Model.class.getName()));
        assertThrows(ClassNotFoundException.class, () -> loader.loadClass(Scenario.class.getName()));
        assertThrows(ClassNotFoundException.class, () -> loader.loadClass("org.tomlj.Toml"));
    }

    @Test
    void refusesInvalidJarsAndModels() {
        assertRefused("unknown model 'lab.Other'", () -> loadModel("model.class=lab.Other"));
        assertRefused("ArithmeticException", () -> loadModel("model.divisor=0"));
        assertRefused("jar is invalid", () -> loadModel("model.jar=" + directory.resolve("s.toml")));
        Scenario scenario = Scenario.readFile(directory.resolve("s.toml"), List.of());
        assertRefused("expected a jar with SHA-256", () -> ModelLoader.loadModel(scenario, GRAPH, new byte[1]));
    }

    /** Loads the model as a worker does: from the resolved JSON and the jar's bytes. */
    private static ModelDefinition loadModel(String... overrides) {
        Scenario scenario = Scenario.readFile(directory.resolve("s.toml"), List.of(overrides));
        return ModelLoader.loadModel(Scenario.parseJson(scenario.toJson()), GRAPH, scenario.getModelJar());
    }
}
