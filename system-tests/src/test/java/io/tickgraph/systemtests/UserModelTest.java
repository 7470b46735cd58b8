package io.tickgraph.systemtests;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Models that are compiled against the API alone and reach the workers as a jar. */
class UserModelTest extends SystemTestBase {
    private static final String HEAP_EXHAUSTION =
            "for (var list = new java.util.ArrayList<long[]>(); ; ) list.add(new long[10_000_000]);";
    private static final String STATIC_STATE_READ = "vertex.setLong(value, COUNTER.incrementAndGet());";
    private static final String VERTEX_NUMBERING =
            "if (vertex.getTick() == 300) vertex.setLong(value, HISTORY.add(1) ? HISTORY.size() : 0);";

    /** No check sees the iteration of {@code String.format} over a table whose keys have identity hash codes. */
    private static final String IDENTITY_ORDER = """
            var table = new java.util.HashMap<int[], Integer>();
            for (int index = 0; index < 100; index++) table.put(new int[0], index);
            var order = java.util.regex.Pattern.compile("=([0-9]+)").matcher(String.format("%s", table))
                    .results().map(match -> Integer.valueOf(match.group(1))).toList();
            """;

    private static final String IDENTITY_ORDER_READ = "vertex.setLong(value, order.get((int) (vertex.getId() % 100)));";
    private static final String INFINITE_LOOP =
            "while (true) java.util.concurrent.locks.LockSupport.parkNanos(1_000_000);";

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
        assertEquals(3000, cluster.getClient().getRun(run.id()).verifiedTick());
        assertExportMatches(run, 500);
        cluster.runCommand("verify", run.id(), "--graph", run.workload().graph());
    }

    @Test
    void failsOnlyRunWhoseModelThrows() throws Exception {
        RunStatus failed = runFaultyModel(
                "if (vertex.getTick() == 30 && vertex.getId() == 0) throw new IllegalStateException(\"planted defect\");");
        assertMatches("shard 0 at tick 30.*planted defect\n +at FaultyModel", failed.reason());
        assertTrue(failed.committedTick() < 30, failed::toString);
    }

    @Test
    void failsOnlyRunWhoseModelReadsClock() throws Exception {
        assertMatches(
                "shard \\d+ at tick \\d+.*System.nanoTime at FaultyModel",
                runFaultyModel("vertex.setLong(value, System.nanoTime());").reason());
    }

    @Test
    void failsOnlyRunWhoseModelHasMutableStaticState() throws Exception {
        assertMatches(
                "shard \\d+ at tick \\d+", runFaultyModel(STATIC_STATE_READ).reason());
    }

    @Test
    void servesOnlySampledTicksBeforeIrreproducibleOne() throws Exception {
        Path jar = buildFaultyJar(
                "", "vertex.setLong(value, vertex.getTick()); if (vertex.getTick() == 30) " + STATIC_STATE_READ);
        cluster.createCluster(1, 3);
        TestRun run = submitRun(createJarWorkload(jar, "FaultyModel").withOverrides("ticks=30", "verify=sampled"));
        assertEquals(30, run.waitForState(RunState.FAILED).firstSuspectTick());

        Path results = createPath("results");
        assertMatches(
                "could not be reproduced",
                cluster.startCommand("results", run.id(), "--output", results)
                        .waitForExit(1)
                        .stderr());
        assertSameTables(runReference(run.workload().withOverrides("ticks=29")), results);
        cluster.startCommand("fork", run.id(), "--tick", 30).waitForExit(2);
    }

    /** With eight machines, each worker has one primary. One shard has no other order. */
    @ParameterizedTest
    @CsvSource({"1, 8", "8, 8", "2, 1"})
    void commitsNoTickThatDependsOnOrderOfShards(int machineCount, int shardCount) throws Exception {
        cluster.createCluster(1, machineCount);
        TestRun run = submitRun(createJarWorkload(buildFaultyJar("", VERTEX_NUMBERING), "FaultyModel", shardCount));

        RunStatus failed = run.waitForState(RunState.FAILED);

        assertMatches("at tick 300 .*not deterministic", failed.reason());
        assertTrue(failed.committedTick() < 300, failed::toString);
        assertEquals(failed.committedTick(), failed.verifiedTick());
    }

    @ParameterizedTest
    @ValueSource(strings = {"run", "sweep"})
    void failsOnOneMachineIfResultDependsOnIdentityHashes(String commandName) throws Exception {
        assertMatches(
                "at tick 1\\b.*not deterministic",
                runFailingCommand(commandName, buildFaultyJar(IDENTITY_ORDER, IDENTITY_ORDER_READ)));
    }

    @Test
    void failsLocalSweepThatDependsOnOrderOfShards() throws Exception {
        assertMatches("at tick 300\\b", runFailingCommand("sweep", buildFaultyJar("", VERTEX_NUMBERING)));
    }

    @Test
    void completesLocalSweepOfReproducibleJarWithTablesAndForks() throws Exception {
        Path jar = buildFaultyJar(
                """
                long step = builder.getParameters().get("step").asLong();
                Counter total = builder.addCounter("total");
                builder.addCounterTable("totals", java.util.List.of(), java.util.List.of(total));
                RowTable rows = builder.addRowTable("rows", "id", java.util.List.of(Column.ofInteger("step")));
                """, "vertex.setLong(value, step); vertex.addToCounter(total, step); vertex.emitRow(rows, step);");
        Workload workload = createJarWorkload(jar, "FaultyModel");
        Path sweep = Files.writeString(createPath("sweep.toml"), """
                scenario = '%s'
                replicates = 2
                set = { ticks = 6, "model.step" = 1 }
                fork = { tick = 3 }
                keep_states = true
                scenarios = [{ name = "same" }, { name = "double", set."model.step" = 2 }]
                """.formatted(workload.scenario()));
        Path study = createPath("study");

        cli.startCommand("sweep", sweep, "--graph", workload.graph(), "--output", study)
                .waitForExit(0);

        assertEquals(1 + 4 * 7, Files.readAllLines(study.resolve("sweep.csv")).size());

        String continuation = "continue_from = '" + study + "'\nadded_ticks = 2\n";
        Path continued = createPath("continued");
        Files.writeString(sweep, continuation);
        Object[] arguments = {"sweep", sweep, "--graph", workload.graph(), "--output", continued};
        assertMatches(
                "execute_jar = true", cli.startCommand(arguments).waitForExit(2).stderr());
        Files.writeString(sweep, continuation + "execute_jar = true");
        cli.startCommand(arguments).waitForExit(0);
        String lastRun =
                Files.readAllLines(continued.resolve("runs.csv")).getLast().replaceAll(".*,", "");
        cli.runCommand("verify", continued.resolve(lastRun), "--graph", workload.graph(), "--execute-jar");
    }

    /** Returns the stderr of a {@code run} or {@code sweep} of 400 ticks without a cluster. */
    private String runFailingCommand(String commandName, Path jar) throws Exception {
        Workload workload = createJarWorkload(jar, "FaultyModel");
        Path sweep = Files.writeString(
                createPath("sweep.toml"), "scenario = '" + workload.scenario() + "'\nset.ticks = 400");
        List<?> arguments = commandName.equals("run")
                ? workload.withOverrides("ticks=400").listArguments()
                : List.of(sweep, "--graph", workload.graph());
        return cli.startCommand(commandName, arguments, "--output", createPath("output"))
                .waitForExit(1)
                .stderr();
    }

    @Test
    void discardsLocalClusterOfIrreproducibleRun() throws Exception {
        Workload workload = createJarWorkload(buildFaultyJar("", STATIC_STATE_READ), "FaultyModel")
                .withOverrides("verify=sampled");
        Path results = createPath("results");

        Cli.Invocation command = cli.startCommand("run", workload.listArguments(), "--output", results);

        assertMatches("could not be reproduced", command.waitForExit(1).stderr());
        assertEquals(List.of(), Directories.listFiles(results, ".cluster-"));
    }

    @Test
    void failsLocalSweepOfIrreproducibleModel() throws Exception {
        Workload workload = createJarWorkload(buildFaultyJar("", STATIC_STATE_READ), "FaultyModel");
        Path sweep =
                Files.writeString(createPath("sweep.toml"), "scenario = '" + workload.scenario() + "'\nset.ticks = 5");

        Cli.Invocation command =
                cli.startCommand("sweep", sweep, "--graph", workload.graph(), "--output", createPath("study"));

        assertMatches("the model is not deterministic", command.waitForExit(1).stderr());
    }

    @ParameterizedTest
    @ValueSource(strings = {"vertex.setLong(value, new long[1_000_000_000].hashCode());", HEAP_EXHAUSTION})
    void failsOnlyRunWhoseModelExhaustsHeap(String statement) throws Exception {
        assertMatches(
                "shard 0 at tick 30.*exhausted its heap",
                runFaultyModel("if (vertex.getTick() == 30 && vertex.getId() == 0) {" + statement + "}")
                        .reason());
    }

    @Test
    void failsOnlyRunWhoseModelExits() throws Exception {
        assertMatches(
                "(?s)exited with status 3.*at FaultyModel",
                runFaultyModel("if (vertex.getTick() == 30) System.exit(3);").reason());
    }

    /** Small arrays leave no heap for any other thread. The second run needs the heap that the first one filled. */
    @Test
    void failsOnlyRunWhoseModelKeepsHeapFull() throws Exception {
        Path jar = buildFaultyJar(
                "", "if (vertex.getTick() >= 30 && vertex.getId() < 500) HISTORY.add(new long[20_000]);");
        TestRun healthy = startAuditRun(1, 3, "--worker-memory", "1G");
        Workload workload = createJarWorkload(jar, "FaultyModel");
        for (int attempt = 0; attempt < 2; attempt++) {
            RunStatus failed = submitRun(workload).waitForState(RunState.FAILED);
            assertMatches("(?s)exhausted its heap.*at FaultyModel", failed.reason());
            assertEquals(-1, failed.firstSuspectTick());
        }
        assertRunContinues(healthy);
    }

    /** The eight shards outnumber the cluster's six compute threads. */
    @Test
    void continuesOtherRunsBesideModelWithInfiniteLoop() throws Exception {
        TestRun healthy = startAuditRun(1, 3);
        TestRun looping = submitRun(createJarWorkload(
                buildFaultyJar("", "if (vertex.getTick() == 30) {" + INFINITE_LOOP + "}"), "FaultyModel"));
        looping.waitForTick(29);
        Polling.waitUntil(
                "the awaited shard in the status",
                () -> looping.getStatus().reason(),
                reason -> reason.matches("Tick 30 .*shard.*"));

        healthy.waitForProgress();
        assertEquals(29, cluster.getClient().cancelRun(looping.id()).committedTick());
        assertRunContinues(healthy);
        Polling.waitUntil(
                "the exit of the model processes", () -> listModelProcesses().isEmpty());
    }

    @Test
    void recoversFromKilledModelProcessesAndLeavesNoneBehind() throws Exception {
        cluster.createCluster(1, 3);
        TestRun run = submitRun(createJarWorkload(
                buildFaultyJar("", "vertex.setLong(value, 3 * vertex.getLong(value) + vertex.getId());"),
                "FaultyModel"));
        for (int killIndex = 0; killIndex < 4; killIndex++) {
            run.waitForProgress();
            List<ProcessHandle> processes = listModelProcesses();
            assertFalse(processes.isEmpty());
            processes.forEach(ProcessHandle::destroyForcibly);
        }
        run.waitForProgress();
        List<ProcessHandle> processes = listModelProcesses();
        List<String> workers = cluster.listWorkers();
        cluster.killProcesses(workers);
        // An orphan that no init process reaps stays a zombie, which has no command.
        Polling.waitUntil(
                "the exit of the orphans",
                () -> processes.stream()
                        .allMatch(process -> process.info().command().isEmpty()));
        cluster.startProcesses(workers);
        assertRunContinues(run);
    }

    @Test
    void continuesBesidePausedModelProcess() throws Exception {
        cluster.createCluster(1, 3);
        TestRun run = submitRun(createJarWorkload(
                buildFaultyJar("", "vertex.setLong(value, 3 * vertex.getLong(value) + vertex.getId());"),
                "FaultyModel"));
        run.waitForProgress();
        ProcessHandle paused = listModelProcesses().getFirst();
        try {
            assertEquals(
                    0,
                    new ProcessBuilder("bash", "-c", "kill -s STOP " + paused.pid())
                            .start()
                            .waitFor());
            Polling.waitUntil("the replacement of the paused process", () -> !paused.isAlive());
            assertRunContinues(run);
        } finally {
            paused.destroyForcibly();
        }
    }

    private List<ProcessHandle> listModelProcesses() {
        return cluster.listWorkers().stream()
                .flatMap(name -> ProcessHandle.of(cluster.getProcess(name).pid()).stream())
                .flatMap(ProcessHandle::children)
                .toList();
    }

    /** The command configures the model of a new run itself first, so only a fork shows what a coordinator does. */
    @Test
    void refusesForkWhoseConfigurationDoesNotReturn() throws Exception {
        Path jar = buildFaultyJar("""
                long defect = builder.getParameters().get("defect").asLong();
                if (defect == 1) throw new Error("planted defect");
                if (defect == 2) try { System.class.getMethod("exit", int.class).invoke(null, 3); } catch (Exception _) {}
                if (defect == 3) { %s }
                if (defect == 4) { %s }
                """.formatted(HEAP_EXHAUSTION, INFINITE_LOOP), "");
        cluster.createCluster(1, 3);
        TestRun parent = submitRun(createJarWorkload(jar, "FaultyModel").withOverrides("model.defect=0", "ticks=20"));
        parent.waitForState(RunState.COMPLETED);

        List<String> expectedErrors = List.of("planted defect", "status 3", "OutOfMemoryError", "longer than");
        for (int index = 0; index < expectedErrors.size(); index++) {
            assertMatches(
                    expectedErrors.get(index),
                    cluster.startCommand("fork", parent.id(), "--tick", 1, "--set", "model.defect=" + (index + 1))
                            .waitForExit(2)
                            .stderr());
        }
        cluster.runCommand(
                "wait", cluster.runCommand("fork", parent.id(), "--tick", 1).strip());
        assertRunCompletes(parent);
    }

    private Path buildFaultyJar(String configureStatement, String updateStatement) throws IOException {
        return buildJar(Files.writeString(
                directory.resolve("FaultyModel.java"), """
                import io.tickgraph.api.*;

                public final class FaultyModel implements Model {
                    static final java.util.Queue<Object> HISTORY = new java.util.concurrent.ConcurrentLinkedQueue<>();
                    static final java.util.concurrent.atomic.AtomicLong COUNTER =
                            new java.util.concurrent.atomic.AtomicLong(new int[0].toString().hashCode());

                    public String getName() {
                        return "faulty";
                    }

                    public VertexProgram configure(ModelBuilder builder) {
                        %s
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
                """.formatted(configureStatement, updateStatement)));
    }

    private RunStatus runFaultyModel(String updateStatement) throws Exception {
        Path jar = buildFaultyJar("", updateStatement);
        TestRun healthy = startAuditRun(1, 3, "--worker-memory", "1G");
        TestRun faulty = submitRun(createJarWorkload(jar, "FaultyModel"));
        RunStatus failed = faulty.waitForState(RunState.FAILED);
        assertMatches(
                "shard \\d+ at tick \\d+",
                cluster.startCommand("wait", faulty.id()).waitForExit(1).stderr());
        assertRunContinues(healthy);
        return failed;
    }

    private Workload createJarWorkload(Path jar, String className) throws Exception {
        return createJarWorkload(jar, className, 8);
    }

    private Workload createJarWorkload(Path jar, String className, int shardCount) throws Exception {
        return createWorkload(
                generateGraph(4000, shardCount), """
                seed = 1
                %s
                [model]
                jar = "%s"
                class = "%s"
                """.formatted(UNREACHABLE_TICK_COUNT, jar.getFileName(), className));
    }

    private Path buildJar(Path source) throws IOException {
        return ModelJars.buildJar(source, createPath("model"));
    }
}
