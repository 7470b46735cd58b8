package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;

/** Models that are compiled against the API alone and reach the workers as a jar. */
class UserModelTest extends SystemTestBase {
    @Test
    void runsExampleJarOnWorkerThatJoinsLater() throws Exception {
        Path jar = buildJar(
                Cli.REPOSITORY.resolve("examples/custom-model/src/main/java/org/example/adoption/AdoptionModel.java"));
        cluster.createCluster(1, 3);
        TestRun run = submitRun(createJarWorkload(jar, "org.example.adoption.AdoptionModel")
                .withOverrides(
                        "ticks=3000",
                        "model.initial_fraction=0.05",
                        "model.required_neighbors=3",
                        "model.max_delay=1000"));
        run.waitForTick(1);
        cluster.destroyProcesses(List.of("worker-1", "worker-2"));
        cluster.addMachine();
        assertRunCompletes(run);
        assertExportMatches(run, 500);
        cluster.runCommand("verify", run.id(), "--graph", run.workload().graph());
    }

    @Test
    void failsOnlyRunWhoseModelThrows() throws Exception {
        RunStatus failed = runFaultyModel(
                "if (vertex.getTick() == 30 && vertex.getId() == 0) throw new IllegalStateException(\"planted defect\");");
        assertMatches("shard 0 at tick 30.*planted defect", failed.reason());
        assertTrue(failed.committedTick() < 30, failed::toString);
    }

    @Test
    void failsOnlyRunWhoseModelReadsClock() throws Exception {
        assertMatches(
                "shard \\d+ at tick \\d+",
                runFaultyModel("vertex.setLong(value, System.nanoTime());").reason());
    }

    private RunStatus runFaultyModel(String updateStatement) throws Exception {
        Path jar = buildJar(Files.writeString(directory.resolve("FaultyModel.java"), """
                import io.tickgraph.api.*;

                public final class FaultyModel implements Model {
                    public String getName() {
                        return "faulty";
                    }

                    public VertexProgram configure(ModelBuilder builder) {
                        Field value = builder.addField("value", FieldType.INT64);
                        return new VertexProgram() {
                            public void initialize(Vertex vertex) {
                                vertex.stayActive();
                            }

                            public void update(Vertex vertex) {
                                vertex.stayActive();
                                %s
                            }
                        };
                    }
                }
                """.formatted(updateStatement)));
        TestRun healthy = startAuditRun(1, 3);
        TestRun faulty = submitRun(createJarWorkload(jar, "FaultyModel"));
        RunStatus failed = faulty.waitForState(RunState.FAILED);
        assertMatches(
                "shard \\d+ at tick \\d+",
                cluster.startCommand("wait", faulty.id()).waitForExit(1).stderr());
        assertRunContinues(healthy);
        return failed;
    }

    private Workload createJarWorkload(Path jar, String className) throws Exception {
        return createWorkload(
                generateGraph(4000, 8), """
                seed = 1
                %s
                [model]
                jar = "%s"
                class = "%s"
                """.formatted(UNREACHABLE_TICK_COUNT, jar.getFileName(), className));
    }

    private Path buildJar(Path source) throws IOException {
        Path apiJar = Directories.listFiles(Cli.REPOSITORY.resolve("cli/target/lib"), "tickgraph-api")
                .getFirst();
        String classDirectory = createPath("classes").toString();
        Path jar = createPath("model.jar");
        runTool("javac", "-cp", apiJar.toString(), "-d", classDirectory, source.toString());
        runTool("jar", "--create", "--file", jar.toString(), "-C", classDirectory, ".");
        return jar;
    }

    private static void runTool(String name, String... arguments) {
        assertEquals(0, ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments));
    }
}
