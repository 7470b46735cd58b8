package io.tickgraph.scenario;

import static io.tickgraph.engine.testing.JdkTools.runTool;
import static io.tickgraph.scenario.ScenarioTest.GRAPH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deterministic jars that the rewriting of classes must neither refuse nor break. */
public class ValidJarTest {
    private static final String SOURCE = """
            package lab;
            import io.tickgraph.api.*;
            import java.util.*;
            import java.util.concurrent.*;
            import java.util.function.*;
            public final class Custom implements Model, VertexProgram {
                MEMBERS
                Object result;
                public String getName() { return "custom"; }
                public VertexProgram configure(ModelBuilder builder) { STATEMENTS return this; }
                public void initialize(Vertex vertex) {}
                public void update(Vertex vertex) {}
                public String toString() { return String.valueOf(result); }
            }
            class Absent {}
            """;

    @TempDir
    Path directory;

    @Test
    void passesLookupTableToItsOwnMethods() throws IOException {
        buildJar("""
                record Lookup(int offset, Map<Object, Integer> table) {}
                static class Holder { Holder(Map<Object, Integer> table) {} }
                static int copyOf(Map<Object, Integer> table) { return table.get(Long.class); }
                """, """
                var table = new IdentityHashMap<Object, Integer>(Map.of(Long.class, 8, Byte.class, 1));
                Function<Map<Object, Integer>, Holder> factory = Holder::new;
                factory.apply(table);
                result = new Lookup(0, table).table().get(Byte.class) + copyOf(table);
                """);

        assertEquals("9", configureModel(directory));
    }

    @Test
    void copiesLookupTableOnlyIntoATableWithItsOwnOrder() throws IOException {
        String members = """
                static class Holder {
                    Map<Object, Integer> copy = %s;
                    Holder(Map<Object, Integer> table) { copy.putAll(table); }
                }
                """;
        String statements = """
                var table = new IdentityHashMap<Object, Integer>(Map.of(Long.class, 8, Byte.class, 1));
                result = new Holder(table).copy.get(Long.class);
                """;
        buildJar(members.formatted("new IdentityHashMap<>()"), statements);
        assertEquals("8", configureModel(directory));

        for (String target : List.of("new LinkedHashMap<>()", "Collections.synchronizedMap(new LinkedHashMap<>())")) {
            buildJar(members.formatted(target), statements);
            Throwable error = assertThrows(Throwable.class, () -> configureModel(directory));
            assertTrue(error.toString().contains("Iterating over an IdentityHashMap"), error.toString());
        }
    }

    @Test
    void hashesClassThatNamesAnAbsentType() throws IOException {
        buildJar("""
                static class Key { Absent plugin; public void install(Absent plugin) {} }
                static class SubKey extends Key { public Absent getPlugin() { return null; } }
                static class Table extends HashMap<Object, Integer> { public void install(Absent plugin) {} }
                """, """
                var table = new Table();
                table.put(new Key(), 1);
                table.put(new SubKey(), 2);
                result = (new SubKey().hashCode() != new Key().hashCode()) + " " + table.keySet().size();
                """);

        assertEquals("true 2", configureModel(directory));
    }

    /** The API is loaded anew, because any earlier jar that names an enum of the API sets its hash codes. */
    @Test
    void iteratesOverTriggerKeys() throws Exception {
        buildJar("", """
                var table = new HashMap<Trigger, Integer>();
                table.put(builder.addTrigger("first", TriggerRule.ALWAYS), 1);
                table.put(builder.addTrigger("second", TriggerRule.ALWAYS), 2);
                result = table.values().stream().mapToInt(value -> value).sum();
                """);
        var urls = new ArrayList<URL>();
        for (String entry : Pattern.compile(File.pathSeparator)
                .splitAsStream(System.getProperty("java.class.path"))
                .toList()) {
            urls.add(Path.of(entry).toUri().toURL());
        }

        try (var loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            assertEquals(
                    "3",
                    loader.loadClass(getClass().getName())
                            .getMethod("configureModel", Path.class)
                            .invoke(null, directory));
        }
    }

    @Test
    void storedRunAndItsForksKeepTheirCallsUntilTheJarIsReplaced() throws IOException {
        String statements = """
                var table = new LinkedHashMap<Object, Integer>();
                table.putAll(new IdentityHashMap<Object, Integer>(Map.of(Long.class, 8, Byte.class, 1)));
                new HashSet<>(List.of(Long.class, Byte.class)).removeIf(_ -> false);
                var terms = new ConcurrentHashMap<Integer, Integer>();
                for (int index = 0; index < 999; index++) { terms.put(index, 1); }
                var future = new CompletableFuture<Integer>();
                ((Executor) ForkJoinPool.commonPool()).execute(() -> future.complete(7));
                result = List.of(
                        table.get(Long.class),
                        terms.reduceValues(1, (sum, _) -> sum + 1),
                        ForkJoinPool.getCommonPoolParallelism(),
                        future.join(),
                        future.orTimeout(1, TimeUnit.DAYS).join());
                """;
        buildJar("", statements);
        var terms = new ConcurrentHashMap<Integer, Integer>();
        IntStream.range(0, 999).forEach(index -> terms.put(index, 1));
        String expected = List.of(
                        8, terms.reduceValues(1, (sum, _) -> sum + 1), ForkJoinPool.getCommonPoolParallelism(), 7, 7)
                .toString();
        Scenario submitted = readScenario(directory);
        Scenario stored = Scenario.parseJson(
                        submitted.toJson().replaceFirst("\"format_version\":\\d+", "\"format_version\":3"))
                .withModelJar(submitted.getModelJar());
        Scenario fork = submitted.asForkOf(stored, 0);

        for (Scenario scenario : List.of(stored, fork, submitted.asForkOf(fork, 0))) {
            assertEquals(expected, configureModel(scenario));
        }
        buildJar("int unused;", statements);
        for (Scenario scenario : List.of(submitted, readScenario(directory).asForkOf(fork, 0))) {
            Throwable error = assertThrows(Throwable.class, () -> configureModel(scenario));
            assertTrue(error.toString().contains("Iterating over an IdentityHashMap"), error.toString());
        }
    }

    /** Returns the text of the jar's {@code result}. */
    public static String configureModel(Path directory) throws IOException {
        return configureModel(readScenario(directory));
    }

    private static Scenario readScenario(Path directory) throws IOException {
        Path file = Files.writeString(directory.resolve("scenario.toml"), "ticks = 1\n[model]\njar = 'model.jar'");
        return Scenario.readFile(file, List.of());
    }

    private static String configureModel(Scenario scenario) {
        return ModelJars.getJarProgram(ModelLoader.loadModel(scenario, GRAPH, scenario.getModelJar()))
                .toString();
    }

    /** The jar lacks the class {@code Absent}. */
    private void buildJar(String members, String statements) throws IOException {
        ModelJars.buildJar(directory, SOURCE.replace("MEMBERS", members).replace("STATEMENTS", statements));
        Path classes = directory.resolve("classes");
        Files.delete(classes.resolve("lab/Absent.class"));
        runTool("jar", "-cf", directory.resolve("model.jar").toString(), "-C", classes.toString(), ".");
    }
}
