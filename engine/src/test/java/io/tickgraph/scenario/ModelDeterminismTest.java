package io.tickgraph.scenario;

import static io.tickgraph.engine.testing.JdkTools.runTool;
import static io.tickgraph.scenario.ScenarioTest.GRAPH;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.tickgraph.api.ModelDefinition;
import io.tickgraph.api.Vertex;
import io.tickgraph.scenario.jar.runtime.NondeterminismError;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Each line of a table is a Java expression that a jar evaluates in {@code update}, and optionally {@code => expected}. */
class ModelDeterminismTest {
    private static final String SOURCE = """
            package lab;
            import io.tickgraph.api.*;
            import java.time.*;
            import java.util.*;
            import java.util.concurrent.*;
            import java.util.function.*;
            import java.util.stream.*;
            public final class Custom implements Model, VertexProgram {
                enum Stage { A, B, C, D, E, F, G { } }
                record Pair(Object first, int second) {}
                static class Key implements Cloneable {
                    Object copy() { try { return clone(); } catch (Exception e) { throw new Error(e); } }
                }
                static class SubKey extends Key { public int hashCode() { return super.hashCode() + 1; } }
                static class SuperHashKey { public int hashCode() { return super.hashCode(); } }
                static class ConstantKey { public int hashCode() { return 7; } }
                static class Lazy { static final List<Object> KEYS = createKeys(_ -> new Key()); }
                static class ClassTable extends HashMap<Object, Integer> {
                    ClassTable() { put(Long.class, 8); put(Byte.class, 1); }
                    Collection<Integer> listValues() { return super.values(); }
                }
                static class NameSet extends HashSet<String> {
                    NameSet() { add("a"); add("b"); }
                    public Spliterator<String> spliterator() { return super.spliterator(); }
                    public String toString() { return "names" + super.toString(); }
                }
                static class Generator extends Random {}
                static class Task extends Thread {}
                interface Functions { static DoubleUnaryOperator getExp() { return Math::exp; } }
                static final Random UNUSED = new Random();
                List<Object> configuredKeys, fields, signalTypes, samples;
                Object result;
                public String getName() { return "custom"; }
                public VertexProgram configure(ModelBuilder builder) {
                    configuredKeys = createKeys(_ -> new Key());
                    fields = createKeys(i -> builder.addField("f" + i, FieldType.INT32));
                    samples = IntStream.range(0, 6).<Object>mapToObj(i -> builder.addSample("p" + i, 1, _ -> true)).toList();
                    signalTypes = IntStream.range(0, 6).<Object>mapToObj(
                            i -> builder.addSignalType("s" + i, 0).withEdgeFunction(_ -> true).buildCombined()).toList();
                    return this;
                }
                static List<Object> createKeys(IntFunction<Object> factory) {
                    return IntStream.range(0, 40).mapToObj(factory).toList();
                }
                static List<Integer> listHashOrder(List<?> keys) {
                    return new HashSet<>(keys).stream().map(keys::indexOf).toList();
                }
                static long countDifferences(DoubleUnaryOperator first, DoubleUnaryOperator second) {
                    return new Random(1).doubles(20_000, 0, 9).filter(x -> first.applyAsDouble(x) != second.applyAsDouble(x)).count();
                }
                static String getFailure(Runnable action) {
                    try { action.run(); return "none"; } catch (Exception e) { return e.getClass().getSimpleName(); }
                }
                public void initialize(Vertex vertex) {}
                public void update(Vertex vertex) { result = switch (vertex.getTick()) { CASES default -> ""; }; }
                public String toString() { return String.valueOf(result); }
            }
            class Versioned { static int getRelease() { return 8; } }
            """;

    @TempDir
    Path directory;

    @TestFactory
    Stream<DynamicTest> replacesCalls() throws IOException {
        String table = """
                Set.of(5, 3, 9, 1, 7, 2) => [5, 3, 9, 1, 7, 2]
                Set.of(11, 10, 9, 8, 7, 6, 5, 1, 2, 3, 4) => [11, 10, 9, 8, 7, 6, 5, 1, 2, 3, 4]
                Map.of(5, 0, 3, 1, 9, 2, 1, 3, 7, 4) => {5=0, 3=1, 9=2, 1=3, 7=4}
                Map.ofEntries(Map.entry(5, 0), Map.entry(1, 1), Map.entry(9, 2), Map.entry(2, 3)) => {5=0, 1=1, 9=2, 2=3}
                Set.copyOf(List.of(5, 3, 5, 9, 1, 7)) => [5, 3, 9, 1, 7]
                Map.copyOf(new TreeMap<>(Map.of("x", 0, "ab", 1, "m", 2, "c", 3))) => {ab=1, c=3, m=2, x=0}
                Stream.of(5, 3, 5, 9, 1).collect(Collectors.toUnmodifiableSet()) => [5, 3, 9, 1]
                Stream.of(5, 3, 9, 1).collect(Collectors.toUnmodifiableMap(x -> x, x -> 1)) => {5=1, 3=1, 9=1, 1=1}
                Stream.of(5, 3, 5, 9, 1).collect(Collectors.toUnmodifiableMap(x -> x, x -> 1, Integer::sum)) => {5=2, 3=1, 9=1, 1=1}
                Optional.of(List.of(5, 3, 9, 1, 7)).map(Set::copyOf).get() => [5, 3, 9, 1, 7]
                ((BiFunction<Integer, Integer, Object>) Set::of).apply(2, 1) => [2, 1]
                getFailure(() -> Set.of(1, 1)) + getFailure(() -> Map.of(1, 1, 1, 2)) => IllegalArgumentExceptionIllegalArgumentException
                getFailure(() -> Map.of(1, null)) => NullPointerException
                getFailure(() -> Map.of(1, 1).entrySet().iterator().next().setValue(2)) => UnsupportedOperationException
                countDifferences(Functions.getExp(), StrictMath::exp) => 0
                countDifferences(x -> Math.pow(x, 1.7), x -> StrictMath.pow(x, 1.7)) => 0
                countDifferences(Math::log, StrictMath::log) + countDifferences(Math::log10, StrictMath::log10) => 0
                countDifferences(Math::sin, StrictMath::sin) + countDifferences(Math::cos, StrictMath::cos) => 0
                countDifferences(Math::tan, StrictMath::tan) + countDifferences(Math::tanh, StrictMath::tanh) => 0
                countDifferences(Math::cbrt, StrictMath::cbrt) => 0
                Long.toHexString(Double.doubleToRawLongBits(Double.longBitsToDouble(-1))) => 7ff8000000000000
                Long.toHexString(java.nio.ByteBuffer.allocate(8).putDouble(Double.longBitsToDouble(-1)).getLong(0)) => 7ff8000000000000
                Math.copySign(1, Double.longBitsToDouble(-1)) => 1.0
                List.of(1).parallelStream().isParallel() || IntStream.of(1).parallel().isParallel() => false
                StreamSupport.stream(List.of(1).spliterator(), true).isParallel() => false
                ((Supplier<Stream<Object>>) new ArrayList<Object>()::parallelStream).get().isParallel() => false
                Stream.of(new double[] {1, 2, 3}).peek(x -> Arrays.parallelPrefix(x, Double::sum)).toList().get(0)[2] => 6.0
                Stream.of(new long[1 << 16]).peek(x -> Arrays.parallelPrefix(x, (a, _) -> a + 1)).toList().get(0)[65535] => 65535
                Stream.of(new int[1 << 16]).peek(x -> Arrays.parallelPrefix(x, (a, _) -> a + 1)).toList().get(0)[65535] => 65535
                IntStream.range(0, 999).boxed().collect(Collectors.toConcurrentMap(i -> i, _ -> 1, (a, _) -> a, ConcurrentHashMap::new)).reduceValues(1, (a, _) -> a + 1) => 999
                IntStream.range(0, 999).boxed().collect(Collectors.toConcurrentMap(i -> i, _ -> 1, (a, _) -> a, ConcurrentHashMap::new)).reduceKeysToDouble(1, _ -> 1, 0, (a, _) -> a + 1) => 999.0
                ForkJoinPool.getCommonPoolParallelism() + " " + ForkJoinPool.commonPool().getParallelism() => 1 1
                Runtime.getRuntime().availableProcessors() => 1
                Locale.getDefault() + " " + ZoneId.systemDefault() => en_US UTC
                System.getProperty("java.version") + System.getProperty("lab.unset", "!") + Long.getLong("lab.unset", 4) => 25!4
                System.getenv("LAB_UNSET") => null
                new NameSet() + " " + new NameSet().removeIf(_ -> true) => names[a, b] true
                Objects.hash(String.class) == 31 + "java.lang.String".hashCode() => true
                new HashMap<>(Map.of(String.class, 1, Long.class, 2)).get(Long.class) => 2
                new HashMap<>(Map.of(2, new int[5], 1, new int[7])).entrySet().iterator().next().getValue().length => 7
                ServiceLoader.load(Model.class).findFirst().get().getName() => custom
                Optional.of(Model.class).map(ServiceLoader::load).get().findFirst().get().getName() => custom
                Thread.currentThread().getContextClassLoader() == getClass().getClassLoader() => true
                new HashSet<>(List.of("x", "ab", "m", "c")) => %s
                new Random(3).nextGaussian() => %s
                Stream.of(new Generator()).peek(x -> x.setSeed(3)).toList().get(0).nextLong() => %s
                """.formatted(
                new HashSet<>(List.of("x", "ab", "m", "c")), new Random(3).nextGaussian(), new Random(3).nextLong());
        return createTests(table, (result, expected) -> assertEquals(expected, result.get()));
    }

    @TestFactory
    Stream<DynamicTest> refusesCallsOnlyWhenExecuted() throws IOException {
        String table = """
                System.nanoTime() => java.lang.System.nanoTime
                ((LongSupplier) System::currentTimeMillis).getAsLong() => java.lang.System.currentTimeMillis
                getFailure(() -> LocalDate.now()) => java.time.LocalDate.now
                ((Supplier<Date>) Date::new).get() => new java.util.Date
                Math.random() => java.lang.Math.random
                UNUSED.nextInt(5) => java.util.Random() without a seed
                new Generator().doubles(1).sum() => java.util.Random() without a seed
                ((Supplier<Random>) Random::new).get().nextGaussian() => java.util.Random() without a seed
                ThreadLocalRandom.current() => ThreadLocalRandom.current
                getFailure(() -> Collections.shuffle(new ArrayList<>())) => Collections.shuffle
                UUID.randomUUID() => UUID.randomUUID
                getFailure(() -> new Task().start()) => Task.start
                CompletableFuture.supplyAsync(() -> 1) => supplyAsync
                new CompletableFuture<>().completeOnTimeout(1, 1, TimeUnit.SECONDS) => completeOnTimeout
                getFailure(() -> ((Executor) ForkJoinPool.commonPool()).execute(() -> {})) => ForkJoinPool.execute
                Gatherers.mapConcurrent(2, x -> x) => Gatherers.mapConcurrent
                java.nio.file.Files.exists(java.nio.file.Path.of("rates.csv")) => Files.exists
                System.getProperty("user.dir") => system property user.dir
                System.getenv("PATH") => environment variable PATH
                listHashOrder(createKeys(i -> new int[i])) => key of int[]
                listHashOrder(createKeys(i -> new Pair(List.of(new int[i]), i))) => key of lab.Custom$Pair
                listHashOrder(createKeys(_ -> new ConstantKey())) => equal hash codes
                new ArrayList<>(Collections.unmodifiableSet(new HashSet<>(List.of(Long.class, Byte.class)))) => key of java.lang.Class
                new IdentityHashMap<>(Map.of(1, 1, 2, 2)).values() => IdentityHashMap
                getFailure(() -> new ClassTable().replaceAll((_, value) -> value)) => key of java.lang.Class
                new HashSet<>(List.of(Long.class, Byte.class)).removeIf(_ -> false) => key of java.lang.Class
                new ClassTable().toString() => key of java.lang.Class
                "table=" + new ClassTable() => key of java.lang.Class
                new StringBuilder().append(new ClassTable()) => key of java.lang.Class
                new ClassTable().listValues() => key of java.lang.Class
                ZoneId.SHORT_IDS.keySet() => that the JDK created
                """;
        return createTests(table, (result, expected) -> {
            String message = String.valueOf(
                    assertThrows(NondeterminismError.class, result::get).getMessage());
            assertTrue(
                    message.contains(expected) && message.matches("(?s).* at lab.Custom(\\$ClassTable)?\\..*"),
                    message);
        });
    }

    /** The second instance evaluates the expressions in reverse order, as a worker with other shards might. */
    @Test
    void ordersIdentityKeysEquallyInEveryInstance() throws IOException {
        List<String> expressions = """
                listHashOrder(List.of(Stage.values()))
                listHashOrder(createKeys(i -> new Pair(Stage.values()[i % 7], i)))
                listHashOrder(createKeys(_ -> new Key()))
                listHashOrder(createKeys(_ -> new SubKey()))
                listHashOrder(createKeys(_ -> new SuperHashKey()))
                listHashOrder(createKeys(_ -> new Object()))
                listHashOrder(Stream.generate(Object::new).limit(40).toList())
                listHashOrder(createKeys(_ -> ((Key) configuredKeys.get(0)).copy()))
                listHashOrder(createKeys(i -> new Pair(new Key(), i)))
                listHashOrder(configuredKeys)
                listHashOrder(configuredKeys.reversed())
                new Key().hashCode() + " " + listHashOrder(Lazy.KEYS) + new Key()
                listHashOrder(Lazy.KEYS.reversed()) + " " + System.identityHashCode(new Key())
                listHashOrder(fields) + " " + listHashOrder(signalTypes) + listHashOrder(samples)
                listHashOrder(List.of(DayOfWeek.values()))
                Stream.of(Stage.values()).collect(Collectors.groupingByConcurrent(x -> x)).keySet()
                """.lines().toList();
        buildJar(expressions);
        ModelDefinition first = loadModel();
        ModelDefinition second = loadModel();
        List<String> expected = IntStream.range(0, expressions.size())
                .mapToObj(index -> evaluateExpression(first, index))
                .toList();
        for (int index = expressions.size() - 1; index >= 0; index--) {
            assertEquals(expected.get(index), evaluateExpression(second, index), expressions.get(index));
        }
    }

    @Test
    void loadsLatestSupportedVersionOfMultiReleaseJar() throws IOException {
        buildJar(List.of("Versioned.getRelease()"));
        Path classes = directory.resolve("classes");
        for (int release : List.of(11, 21, 99)) {
            Path source = Files.writeString(
                    directory.resolve("Versioned.java"),
                    "package lab; class Versioned { static int getRelease() { return " + release + "; } }");
            runTool(
                    "javac",
                    "-d",
                    classes.resolve("META-INF/versions/" + release).toString(),
                    source.toString());
        }
        for (boolean isMultiRelease : List.of(true, false)) {
            Files.writeString(classes.resolve("META-INF/MANIFEST.MF"), "Multi-Release: " + isMultiRelease + "\n");
            runTool("jar", "-cMf", directory.resolve("model.jar").toString(), "-C", classes.toString(), ".");
            assertEquals(isMultiRelease ? "21" : "8", evaluateExpression(loadModel(), 0));
        }
    }

    private Stream<DynamicTest> createTests(String table, BiConsumer<Supplier<String>, String> assertion)
            throws IOException {
        List<String[]> rows = table.lines().map(line -> line.split(" => ", 2)).toList();
        buildJar(rows.stream().map(row -> row[0]).toList());
        ModelDefinition model = loadModel();
        return IntStream.range(0, rows.size())
                .mapToObj(index -> dynamicTest(
                        rows.get(index)[0],
                        () -> assertion.accept(() -> evaluateExpression(model, index), rows.get(index)[1])));
    }

    private void buildJar(List<String> expressions) throws IOException {
        String cases = IntStream.range(0, expressions.size())
                .mapToObj(index -> "case " + index + " -> " + expressions.get(index) + ";\n")
                .collect(Collectors.joining());
        ModelJars.buildJar(directory, SOURCE.replace("CASES", cases));
    }

    private ModelDefinition loadModel() throws IOException {
        Path file = Files.writeString(directory.resolve("scenario.toml"), "ticks = 1\n[model]\njar = 'model.jar'");
        Scenario scenario = Scenario.readFile(file, List.of());
        return ModelLoader.loadModel(scenario, GRAPH, scenario.getModelJar());
    }

    /** The jar selects the expression by {@link Vertex#getTick}. */
    private static String evaluateExpression(ModelDefinition model, int index) {
        model.program().update((Vertex) Proxy.newProxyInstance(
                Vertex.class.getClassLoader(), new Class<?>[] {Vertex.class}, (_, _, _) -> index));
        return ModelJars.getJarProgram(model).toString();
    }
}
