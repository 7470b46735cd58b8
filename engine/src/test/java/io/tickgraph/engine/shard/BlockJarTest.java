package io.tickgraph.engine.shard;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.reference.ReferenceEngine;
import io.tickgraph.scenario.ModelJars;
import io.tickgraph.scenario.ModelLoader;
import io.tickgraph.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** A {@code BlockProgram} in a jar. */
final class BlockJarTest {
    private static final int VERTEX_COUNT = 100;
    private static final int SHARD_COUNT = 2;

    @TempDir
    Path directory;

    @Test
    void receivesEachSmallShardAsOneBlock() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, SHARD_COUNT);
                LocalRun run = graph.startRun(loadModel(graph, "block.getVertex(0).addToCounter(calls, 1)"))) {
            assertEquals(SHARD_COUNT, run.executeNextTick().counters()[0]);
        }
    }

    @Test
    void bothEnginesRefuseIdentityHashCodeOfNewObject() throws IOException {
        try (TestGraph graph = TestGraph.createStar(directory, VERTEX_COUNT, SHARD_COUNT)) {
            ModelDefinition model = loadModel(graph, "new Custom().hashCode()");
            try (LocalRun run = graph.startRun(model);
                    var reference = new ReferenceEngine(graph.graph(), model, 1)) {
                for (Executable tick : List.<Executable>of(run::executeNextTick, reference::executeTick)) {
                    String message = assertThrows(RuntimeException.class, tick).toString();
                    assertTrue(message.contains("The identity hash code of a new lab.Custom"), message);
                }
            }
        }
    }

    private ModelDefinition loadModel(TestGraph graph, String initialStatement) throws IOException {
        ModelJars.buildJar(directory, """
                package lab;
                import io.tickgraph.api.*;
                public final class Custom implements Model, BlockProgram {
                    Counter calls;
                    public String getName() { return "custom"; }
                    public VertexProgram configure(ModelBuilder builder) {
                        calls = builder.addCounter("calls");
                        return this;
                    }
                    public void initializeBlock(VertexBlock block) { %s; }
                    public void updateBlock(VertexBlock block) {}
                }
                """.formatted(initialStatement));
        Path file = Files.writeString(directory.resolve("scenario.toml"), "ticks = 1\n[model]\njar = 'model.jar'");
        Scenario scenario = Scenario.readFile(file, List.of());
        return ModelLoader.loadModel(scenario, graph.graph().getManifest(), scenario.getModelJar());
    }
}
