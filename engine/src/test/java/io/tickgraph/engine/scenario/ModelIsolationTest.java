package io.tickgraph.engine.scenario;

import static io.tickgraph.engine.scenario.ScenarioTest.GRAPH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.guard.ModelAbortError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ModelIsolationTest {
    private static final int TABLE_LENGTH = 5_000_000;

    @TempDir
    Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "System.exit(3);",
                "try { System.exit(3); } catch (Exception exception) {}",
                "Runtime.getRuntime().exit(3);",
                "Runtime.getRuntime().halt(3);",
                "((IntConsumer) System::exit).accept(3);",
                "((IntConsumer) Runtime.getRuntime()::halt).accept(3);",
                "do { new StringBuilder(index > 1 ? 1 : 2); } while (++index < 3); System.exit((int) index);"
            })
    void convertsExitIntoError(String statement) throws IOException {
        LongConsumer program = (LongConsumer) loadProgram(writeScenario(statement));
        assertEquals(
                "The model tried to exit the process with status 3",
                assertThrows(ModelAbortError.class, () -> program.accept(0)).getMessage());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            LIST.add(new long[100]);                                               | static fields
            LIST.add(new long[45_000]);                                            | static fields
            LIST.add(index);                                                       | static fields
            map.put(index, index);                                                 | program object
            for (var list = new LinkedList<long[]>(); ; ) list.add(new long[100]); | one call
            """)
    void stopsOnlyModelThatFillsHeap(String statement, String expectedCause) throws Exception {
        Path outputFile = directory.resolve("output.txt");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx256m",
                        "-XX:+UseG1GC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ModelIsolationTest.class.getName(),
                        writeScenario(statement).toString())
                .redirectErrorStream(true)
                .redirectOutput(outputFile.toFile())
                .start();
        try {
            assertTrue(process.waitFor(2, TimeUnit.MINUTES), "The child JVM did not exit");
        } finally {
            process.destroyForcibly();
        }
        String output = Files.readString(outputFile);
        assertEquals(0, process.exitValue(), output);
        assertTrue(output.contains(expectedCause), output);
    }

    /** Runs the defective statement beside a second model, which has a large constant table and allocates garbage. */
    public static void main(String[] arguments) {
        var defective = (LongConsumer) loadProgram(Path.of(arguments[0]));
        var healthy = (LongSupplier) loadProgram(Path.of(arguments[0]));
        var isStopped = new AtomicBoolean();
        CompletableFuture<Void> healthyRun = CompletableFuture.runAsync(() -> {
            while (!isStopped.get()) {
                assertEquals(TABLE_LENGTH, healthy.getAsLong());
            }
        });
        ModelAbortError error = assertThrows(ModelAbortError.class, () -> {
            for (long index = 0; ; index++) {
                defective.accept(index);
            }
        });
        isStopped.set(true);
        healthyRun.join();
        assertEquals(TABLE_LENGTH, healthy.getAsLong());
        System.out.println(error.getMessage());
    }

    private Path writeScenario(String statement) throws IOException {
        ModelJars.buildJar(directory, """
                package lab;
                import io.tickgraph.api.*;
                import java.util.*;
                import java.util.function.*;
                public final class Custom implements Model, VertexProgram, LongConsumer, LongSupplier {
                    static final long[] TABLE = new long[%d];
                    static final List<Object> LIST = new LinkedList<>();
                    final Map<Long, Long> map = new TreeMap<>();
                    public String getName() { return "custom"; }
                    public VertexProgram configure(ModelBuilder builder) { return this; }
                    public void initialize(Vertex vertex) {}
                    public void update(Vertex vertex) {}
                    public void accept(long index) { %s }
                    public long getAsLong() { return Long.parseLong(String.format("%%d", TABLE.length)); }
                }
                """.formatted(TABLE_LENGTH, statement));
        return Files.writeString(directory.resolve("scenario.toml"), "ticks = 1\n[model]\njar = 'model.jar'");
    }

    private static Object loadProgram(Path scenarioFile) {
        Scenario scenario = Scenario.readFile(scenarioFile, List.of());
        return ModelJars.getJarProgram(ModelLoader.loadModel(scenario, GRAPH, scenario.getModelJar()));
    }
}
