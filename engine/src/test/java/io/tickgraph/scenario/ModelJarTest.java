package io.tickgraph.scenario;

import static io.tickgraph.scenario.ScenarioTest.GRAPH;
import static io.tickgraph.scenario.ScenarioTest.assertRefused;
import static io.tickgraph.testing.ExpectedFailure.expectFailure;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tickgraph.api.InvalidInputException;
import io.tickgraph.api.Model;
import io.tickgraph.api.ModelDefinition;
import io.tickgraph.graph.GraphDirectory;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void selectsTheModelThatAnOverrideOfNameGivesDespiteClass() {
        Scenario scenario = Scenario.readFile(directory.resolve("s.toml"), List.of("model.class=lab.Other"));
        Function<List<String>, ModelDefinition> loadWithOverrides = overrides -> ModelLoader.loadModel(
                Scenario.parseJson(scenario.withOverrides(overrides).toJson()), GRAPH, scenario.getModelJar());

        assertEquals(
                "c3",
                loadWithOverrides
                        .apply(List.of("model.name=custom"))
                        .counters()
                        .getFirst()
                        .name());
        assertRefused("unknown model 'absent'", () -> loadWithOverrides.apply(List.of("model.name=absent")));
        assertRefused("unknown model 'lab.Other'", () -> loadWithOverrides.apply(List.of("seed=2")));
        assertRefused(
                "unknown model 'lab.Third'",
                () -> loadWithOverrides.apply(List.of("model.class=lab.Third", "model.name=custom")));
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Math.exp(1)                        | [java.lang.Math.exp in class lab.Custom of the model jar]
            java.util.Set.of(1, 2).iterator()  | [java.util.Set.of in class lab.Custom of the model jar]
            java.time.ZoneId.systemDefault()   | [java.time.ZoneId.systemDefault in class lab.Custom of the model jar]
            java.util.Set.of(1, 2).contains(1) | []
            StrictMath.exp(Math.sqrt(2))       | []
            """)
    void marksStoredRunWhoseJarUsesCorrectedCall(String statement, String expectedRules, @TempDir Path jarDirectory)
            throws IOException {
        ModelJars.buildJar(jarDirectory, """
                package lab;
                import io.tickgraph.api.*;
                public final class Custom implements Model, VertexProgram {
                    public String getName() { return "custom"; }
                    public VertexProgram configure(ModelBuilder builder) { return this; }
                    public void initialize(Vertex vertex) {}
                    public void update(Vertex vertex) { %s; }
                }
                """.formatted(statement));
        Scenario scenario = Scenario.readFile(
                Files.writeString(jarDirectory.resolve("s.toml"), "ticks = 1\n[model]\njar = 'model.jar'"), List.of());
        Scenario stored = Scenario.parseJson(scenario.formatInputs());
        assertEquals(
                expectedRules,
                ModelLoader.loadModel(stored, GRAPH, scenario.getModelJar())
                        .correctedRules()
                        .toString());
        assertEquals(
                List.of(),
                ModelLoader.loadModel(scenario, GRAPH, scenario.getModelJar()).correctedRules());
    }

    /** Releases 0.1.0 and 0.2.0 stored no schema, so reading a run's results configures its jar. */
    @Test
    void recoversSchemaOfStoredJarWithoutTheFileThatItRead(@TempDir Path jarDirectory) throws IOException {
        ModelJars.buildJar(jarDirectory, """
                package lab;
                import io.tickgraph.api.*;
                import java.nio.file.*;
                public final class Custom implements Model, VertexProgram {
                    public String getName() { return "custom"; }
                    public VertexProgram configure(ModelBuilder builder) {
                        try {
                            builder.addCounter(Files.readString(Path.of(builder.getParameters().get("file").asString())));
                        } catch (java.io.IOException exception) {
                            throw new java.io.UncheckedIOException(exception);
                        }
                        return this;
                    }
                    public void initialize(Vertex vertex) {}
                    public void update(Vertex vertex) {}
                }
                """);
        Path file = Files.writeString(jarDirectory.resolve("counter.txt"), "cases");
        Scenario scenario = Scenario.readFile(
                Files.writeString(
                        jarDirectory.resolve("s.toml"), "ticks = 1\n[model]\njar = 'model.jar'\nfile = '" + file + "'"),
                List.of());
        Path graphDirectory = jarDirectory.resolve("graph");
        new GraphGenerator(GeneratorSpec.of(Profile.UNIFORM, 100, 1, 1)).writeGraph(graphDirectory);
        GraphManifest graph = GraphDirectory.readManifest(graphDirectory);
        Executable checkSchema = () -> assertEquals(
                "cases",
                ModelLoader.recoverSchema(Scenario.parseJson(scenario.formatInputs()), graph, scenario.getModelJar())
                        .counters()
                        .getFirst()
                        .name());
        assertDoesNotThrow(checkSchema);
        Files.delete(file);
        expectFailure(InvalidInputException.class, "counter.txt", checkSchema);
    }

    /** Loads the model as a worker does: from the resolved JSON and the jar's bytes. */
    private static ModelDefinition loadModel(String... overrides) {
        Scenario scenario = Scenario.readFile(directory.resolve("s.toml"), List.of(overrides));
        return ModelLoader.loadModel(Scenario.parseJson(scenario.toJson()), GRAPH, scenario.getModelJar());
    }
}
