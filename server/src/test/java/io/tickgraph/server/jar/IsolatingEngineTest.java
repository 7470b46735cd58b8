package io.tickgraph.server.jar;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.engine.CorruptStateException;
import io.tickgraph.engine.Engine;
import io.tickgraph.engine.ExecutorLostException;
import io.tickgraph.engine.IsolatedExecutor;
import io.tickgraph.engine.ModelException;
import io.tickgraph.engine.ShardExecutor;
import io.tickgraph.engine.ShardProgram;
import io.tickgraph.engine.StateCapture;
import io.tickgraph.engine.local.LocalRun;
import io.tickgraph.engine.shard.ShardedEngine;
import io.tickgraph.graph.GraphManifest;
import io.tickgraph.graph.generate.GeneratorSpec;
import io.tickgraph.graph.generate.GraphGenerator;
import io.tickgraph.graph.generate.Profile;
import io.tickgraph.scenario.Scenario;
import io.tickgraph.server.transport.ThreadScheduling;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
@EnabledOnOs(OS.LINUX)
class IsolatingEngineTest {
    private static final String SOURCE = """
            import io.tickgraph.api.*;
            import java.util.*;
            public final class Custom implements Model, VertexProgram {
                static final ThreadLocal<List<Object>> RETAINED = ThreadLocal.withInitial(LinkedList::new);
                String defect;
                Field value;
                SignalType signal;
                public String getName() { return "custom"; }
                public VertexProgram configure(ModelBuilder builder) {
                    defect = builder.getParameters().get("defect").asString();
                    value = builder.addField("value", FieldType.INT64);
                    signal = builder.addSignalType("value", 8).buildCombined(Combiner.of(Reduction.SUM));
                    while (defect.equals("configure-loop")) {}
                    return this;
                }
                public void initialize(Vertex vertex) { vertex.broadcast(signal, vertex.getId()); }
                public void update(Vertex vertex) {
                    vertex.setLong(value, Hashing.mix64(vertex.getLong(value) + vertex.getId() + vertex.getSignalCount(signal)));
                    if (vertex.getLong(value) % 8 != 0) vertex.broadcast(signal, vertex.getLong(value));
                    switch (defect) {
                        case "throw" -> throw new IllegalStateException("planted defect");
                        case "print" -> System.out.println("planted output");
                        case "table" -> {
                            while (RETAINED.get().size() < 200) RETAINED.get().add(java.lang.foreign.Arena.global().allocate(1 << 20).fill((byte) 1));
                        }
                        case "exit" -> System.exit(0);
                        case "halt" -> Runtime.getRuntime().halt(3);
                        case "heap-leak" -> { while (true) RETAINED.get().add(new long[1024]); }
                        case "wrapped" -> Thread.getDefaultUncaughtExceptionHandler()
                                .uncaughtException(Thread.currentThread(), new IllegalStateException(new OutOfMemoryError()));
                        case "native-leak" -> {
                            for (int index = 0; index < 700; index++) java.lang.foreign.Arena.global().allocate(1 << 20).fill((byte) 1);
                            while (true) {}
                        }
                        case "loop" -> { while (true) {} }
                        default -> Thread.currentThread().interrupt();
                    }
                }
            }
            """;

    @TempDir
    static Path directory;

    private static GraphManifest manifest;
    private static List<MemorySegment> shardFiles;

    private final IsolatingEngine engine = createEngine(createCommand());

    /** Graph files, batches and captures all exceed the buffer of a connection. */
    @BeforeAll
    static void createInputs() throws IOException {
        Path graphDirectory = Files.createDirectory(directory.resolve("graph"));
        manifest = new GraphGenerator(new GeneratorSpec(
                        GeneratorSpec.VERSION, Profile.UNIFORM, 100_000, 4, 0.45, 2, 1, false, 0, false, 1))
                .writeGraph(graphDirectory);
        shardFiles = LocalRun.mapShardFiles(graphDirectory, manifest, Arena.ofAuto());
        String classes = directory.resolve("classes").toString();
        Path source = Files.writeString(directory.resolve("Custom.java"), SOURCE);
        runTool("javac", "-cp", System.getProperty("java.class.path"), "-d", classes, source.toString());
        runTool("jar", "-cf", directory.resolve("model.jar").toString(), "-C", classes, ".");
    }

    @AfterEach
    void stopProcesses() {
        engine.close();
        listChildren().forEach(child -> child.onExit().join());
    }

    @Test
    void matchesInProcessEngineAcrossCaptures() throws IOException {
        ShardProgram program = loadProgram(engine, "none");
        try (var expected = new LocalRun(loadProgram(new ShardedEngine(), "none"), shardFiles, 1);
                var actual = new LocalRun(program, shardFiles, 2)) {
            for (int tick = 0; tick < 6; tick++) {
                long expectedDigest = expected.executeNextTick().digest();
                Thread.interrupted();
                assertEquals(expectedDigest, actual.executeNextTick().digest());
                actual.reloadShard(tick % 2, program);
            }
            assertTrue(((IsolatedExecutor) actual.getExecutor(0)).verifyGraphCopy());
            actual.getExecutor(0).flipStateBit(5);
            assertThrows(CorruptStateException.class, () -> actual.reloadShard(0, program));
        }
    }

    @Test
    void continuesAfterFailedTransfers() throws IOException {
        ShardProgram program = loadProgram(engine, "none");
        try (var run = new LocalRun(program, shardFiles, 1);
                ShardExecutor restored = program.createExecutor(0, shardFiles.getFirst())) {
            run.executeNextTick();
            run.executeNextTick();
            ShardExecutor executor = run.getExecutor(0);
            OutputStream closedOutput = OutputStream.nullOutputStream();
            closedOutput.close();
            try (StateCapture capture = executor.captureState(false)) {
                assertThrows(IOException.class, () -> capture.writeTo(closedOutput));
            }
            executor.captureState(false).close();
            assertThrows(IOException.class, () -> restored.restoreState(new ByteArrayInputStream(new byte[3])));
            try (StateCapture capture = executor.captureState(false)) {
                assertEquals(executor.computeFullDigest(), capture.writeTo(OutputStream.nullOutputStream()));
            }
        }
    }

    @Test
    void reportsStackTraceOfModelException() throws IOException {
        ShardProgram program = loadProgram(engine, "throw");
        assertMessageMatches(
                "tick=1.*planted defect\n +at Custom.update\\(Custom.java:\\d+\\)$",
                assertThrows(ModelException.class, () -> executeTwoTicks(program)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            exit        | exited with status 0.*at Custom.update
            halt        | exited with status 3
            heap-leak   | exhausted its heap.*at Custom.update
            wrapped     | exhausted its heap
            native-leak | memory limit of 400 MiB
            """)
    void reportsSecondCrashAsRecurrent(String defect, String expectedMessage) throws IOException {
        ShardProgram program = loadProgram(engine, defect);
        for (boolean isRecurrent : List.of(false, true, true)) {
            ExecutorLostException loss = assertThrows(ExecutorLostException.class, () -> executeTwoTicks(program));
            assertEquals(isRecurrent, loss.isRecurrent());
            assertMessageMatches(expectedMessage, loss);
        }
    }

    @Test
    void countsShutdownOfWorkerAsNoCrash() throws IOException {
        IsolatingEngine stoppedEngine = createEngine(createCommand());
        ShardProgram program = loadProgram(stoppedEngine, "halt");
        assertThrows(ExecutorLostException.class, () -> executeTwoTicks(program));
        try (ShardExecutor executor = program.createExecutor(0, shardFiles.getFirst())) {
            stoppedEngine.close();
            listChildren().forEach(child -> child.onExit().join());

            assertFalse(assertThrows(ExecutorLostException.class, executor::verifyState)
                    .isRecurrent());
        }
    }

    @Test
    void refusesGraphFileThatChangedBeforeItsTransfer() throws IOException {
        ShardProgram program = loadProgram(engine, "none");
        byte[] content = shardFiles.getFirst().toArray(ValueLayout.JAVA_BYTE);
        content[content.length / 2] ^= 1;

        assertThrows(CorruptStateException.class, () -> program.createExecutor(0, MemorySegment.ofArray(content)));
    }

    /** Each table has 200 MiB, so that one process fits into the limit and two do not. */
    @Test
    void evictsTheProcessOfTheHigherRankWithoutFailingItsRun() throws Exception {
        ShardProgram evicted = loadProgram(engine, "table");
        evicted.setProcessRank(1);
        for (int attempt = 0; attempt < 3; attempt++) {
            ShardProgram preferred = loadProgram(engine, "table");
            preferred.setProcessRank(0);
            executeTwoTicks(evicted);
            ProcessHandle evictedChild = listChildren().getFirst();
            executeTwoTicks(preferred);
            evictedChild.onExit().get();

            ExecutorLostException loss = assertThrows(ExecutorLostException.class, () -> executeTwoTicks(evicted));
            assertMessageMatches("was evicted", loss);
            assertFalse(loss.isRecurrent() || loss.isLocal());
            assertTrue(evicted.getPeakProcessBytes() + preferred.getPeakProcessBytes() > engine.getProcessLimitBytes());
            executeTwoTicks(preferred);
            ProcessHandle preferredChild = listChildren().getFirst();
            preferred.releaseProcess();
            preferredChild.onExit().get();
        }
    }

    /** Three kills without a tick in between fail a run, unless the processes of another run share the memory. */
    @Test
    void lowersItsLimitAfterAKernelKillBesideAnotherRun() throws Exception {
        var killCount = new AtomicLong();
        var clock = new AtomicLong();
        var limit = new ProcessLimit(4L << 30, killCount::get, clock::get);
        try (var limitedEngine = new IsolatingEngine(new ShardedEngine(), createCommand(), directory, limit)) {
            ShardProgram neighbour = loadProgram(limitedEngine, "none");
            neighbour.estimateStateBytes(0);
            ProcessHandle neighbourChild = listChildren().getFirst();
            ShardProgram program = loadProgram(limitedEngine, "none");
            for (int attempt = 1; attempt <= 6; attempt++) {
                program.estimateStateBytes(0);
                while (program.getPeakProcessBytes() == 0) {
                    Thread.sleep(10);
                }
                killCount.incrementAndGet();
                listChildren().stream()
                        .filter(child -> !child.equals(neighbourChild))
                        .forEach(ProcessHandle::destroyForcibly);
                ExecutorLostException loss =
                        assertThrows(ExecutorLostException.class, () -> program.estimateStateBytes(0));
                assertMessageMatches("ran out of memory", loss);
                assertEquals(attempt == 6, loss.isRecurrent());
                if (attempt == 3) {
                    assertTrue(limitedEngine.getProcessLimitBytes()
                            < neighbour.getPeakProcessBytes() + program.getPeakProcessBytes());
                    neighbour.releaseProcess();
                }
            }
            clock.addAndGet(ProcessLimit.REDUCTION_DURATION.toNanos());
            assertEquals(limit.maxBytes, limitedEngine.getProcessLimitBytes());
        }
    }

    /** The kernel truncates the name, by which the slack scheduler selects the threads for the idle policy. */
    @ParameterizedTest
    @CsvSource({"5, false", "16, true"})
    void servesBackgroundCallerWithBackgroundThread(int niceIncrement, boolean isBackground) throws Exception {
        ShardProgram program = loadProgram(engine, "none");
        CompletableFuture.runAsync(
                        () -> {
                            new ThreadScheduling(niceIncrement, -1).applyToCurrentThread();
                            program.estimateStateBytes(0);
                        },
                        Thread.ofPlatform()::start)
                .get();
        var names = new ArrayList<String>();
        try (Stream<Path> threads =
                Files.list(Path.of("/proc/" + listChildren().getFirst().pid() + "/task"))) {
            for (Path thread : threads.toList()) {
                try {
                    names.add(Files.readString(thread.resolve("comm")).strip());
                } catch (IOException _) {
                    // A compiler thread has ended.
                }
            }
        }
        assertEquals(isBackground, names.contains("background-mode"), names::toString);
    }

    @Test
    void writesPrintedTextToTheOutputLog() throws Exception {
        executeTwoTicks(loadProgram(engine, "print"));
        Path file = directory.resolve(OutputLog.FILE_NAME);
        while (!Files.exists(file) || !Files.readString(file).contains("planted output")) {
            Thread.sleep(10);
        }
        assertTrue(Files.readString(file)
                .contains("pid=" + listChildren().getFirst().pid()));
    }

    @Test
    void restartsKilledProcessWhileRunMakesProgress() throws IOException {
        ShardProgram program = loadProgram(engine, "none");
        int[] tickCounts = {1, 2, 3, 3, 3};
        for (int index = 0; index < tickCounts.length; index++) {
            try (var run = new LocalRun(program, shardFiles, 1)) {
                for (int tick = 0; tick < tickCounts[index]; tick++) {
                    run.executeNextTick();
                }
                listChildren().forEach(ProcessHandle::destroyForcibly);
                ExecutorLostException loss = assertThrows(ExecutorLostException.class, run::executeNextTick);
                assertMessageMatches("killed by signal 9", loss);
                assertEquals(index == tickCounts.length - 1, loss.isRecurrent());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"loop", "configure-loop"})
    void deprioritizesAndStopsInfiniteLoop(String defect) throws Exception {
        ShardProgram program = loadProgram(engine, defect);
        CompletableFuture<ExecutorLostException> loss = CompletableFuture.supplyAsync(
                () -> assertThrows(ExecutorLostException.class, () -> executeTwoTicks(program)),
                Thread.ofPlatform()::start);
        while (!hasDeprioritizedThread()) {
            Thread.sleep(100);
        }
        program.stopExecutors();
        assertFalse(loss.get().isRecurrent());
        assertEquals(List.of(), listChildren());
    }

    /** Three kills without a tick in between would fail the run. */
    @Test
    void replacesPausedProcessWithoutFailingRun() throws Exception {
        ShardProgram program = loadProgram(engine, "none");
        for (int pauseIndex = 0; pauseIndex < 3; pauseIndex++) {
            try (var run = new LocalRun(program, shardFiles, 1)) {
                run.executeNextTick();
                String pid = Long.toString(listChildren().getFirst().pid());
                assertEquals(
                        0,
                        new ProcessBuilder("sh", "-c", "kill -STOP " + pid)
                                .start()
                                .waitFor());
                ExecutorLostException loss = assertThrows(ExecutorLostException.class, run::executeNextTick);
                assertMessageMatches("was paused", loss);
                assertFalse(loss.isRecurrent() || loss.isLocal());
            }
        }
        executeTwoTicks(program);
    }

    @ParameterizedTest
    @CsvSource({"0, /missing/java, Cannot start", "1, -XX:+MissingOption, while it started.*MissingOption"})
    void reportsFailedStartAsLocal(int argumentIndex, String argument, String expectedMessage) throws IOException {
        List<String> command = new ArrayList<>(createCommand());
        command.add(argumentIndex, argument);
        try (IsolatingEngine brokenEngine = createEngine(command)) {
            ShardProgram program = loadProgram(brokenEngine, "none");
            for (int attempt = 0; attempt < 3; attempt++) {
                ExecutorLostException loss = assertThrows(ExecutorLostException.class, () -> executeTwoTicks(program));
                assertTrue(loss.isLocal());
                assertMessageMatches(expectedMessage, loss);
            }
        }
    }

    private static List<String> createCommand() {
        return ChildJvm.createCommand(
                List.of("-XX:ActiveProcessorCount=2", "-XX:-UsePerfData", "-XX:MaxDirectMemorySize=1g"),
                96 << 20,
                JarProcessMain.class);
    }

    private static IsolatingEngine createEngine(List<String> command) {
        return new IsolatingEngine(new ShardedEngine(), command, directory, 400 << 20);
    }

    private static boolean hasDeprioritizedThread() {
        for (ProcessHandle child : listChildren()) {
            try (Stream<Path> threads = Files.list(Path.of("/proc/" + child.pid() + "/task"))) {
                for (Path thread : threads.toList()) {
                    if (readNiceValue(thread) > readNiceValue(Path.of("/proc/self"))) {
                        return true;
                    }
                }
            } catch (IOException _) {
                return false; // A thread ended during the scan.
            }
        }
        return false;
    }

    private static int readNiceValue(Path procDirectory) throws IOException {
        String stat = Files.readString(procDirectory.resolve("stat"));
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')')).split(" ", -1)[17]);
    }

    private static List<ProcessHandle> listChildren() {
        return ProcessHandle.current().children().toList();
    }

    private static void executeTwoTicks(ShardProgram program) {
        try (var run = new LocalRun(program, shardFiles, 1)) {
            run.executeNextTick();
            run.executeNextTick();
        }
    }

    private static ShardProgram loadProgram(Engine engine, String defect) throws IOException {
        Path file = Files.writeString(
                directory.resolve("scenario.toml"),
                "ticks = 9\n[model]\njar = 'model.jar'\nclass = 'Custom'\ndefect = '" + defect + "'");
        Scenario scenario = Scenario.readFile(file, List.of());
        return engine.loadProgram(scenario.toJson(), manifest.toJson(), scenario.getModelJar());
    }

    private static void assertMessageMatches(String regex, Throwable failure) {
        assertTrue(
                Pattern.compile(regex, Pattern.DOTALL)
                        .matcher(String.valueOf(failure.getMessage()))
                        .find(),
                failure::toString);
    }

    private static void runTool(String name, String... arguments) {
        assertEquals(0, ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments));
    }
}
