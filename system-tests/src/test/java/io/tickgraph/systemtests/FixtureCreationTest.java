package io.tickgraph.systemtests;

import static io.tickgraph.systemtests.CompatibilityTest.FIXTURE_DIRECTORY;
import static io.tickgraph.systemtests.CompatibilityTest.FORK_TICK;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import io.tickgraph.protocol.state.RunState;
import io.tickgraph.server.api.RunStatus;
import io.tickgraph.server.api.ShardStatus;
import io.tickgraph.systemtests.StoredRun.Kind;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Writes a fixture for {@link CompatibilityTest}. Run by {@code system-tests/create-fixture}. */
@EnabledIfSystemProperty(named = "fixtureVersion", matches = ".+")
class FixtureCreationTest extends SystemTestBase {
    /** With more finished runs, the commit log moves their records to a blob. */
    static final int PAGE_RUN_COUNT = 256;

    private static final List<String> PROCESS_NAMES = List.of("coordinator-1", "worker-1");
    private static final int SNAPSHOT_TICK = 10;

    /** Keeps a run's shards awake after its epidemic has ended. */
    private static final String DAILY_SEED = "model.seeds.1={tick=41, every=1, state='E', among='S', count=1}";

    private final List<StoredRun> storedRuns = new ArrayList<>();
    private final Map<Long, Workload> pausedWorkloads = new LinkedHashMap<>();
    private Path fixture;

    @BeforeEach
    void createFixtureDirectory() throws IOException {
        fixture = Files.createDirectory(createPath("fixture"));
    }

    @Test
    void createFixture() throws Exception {
        Path graph = Files.move(generateGraph(600, 3, "--profile", "regional"), fixture.resolve("graph"));
        var base = copyWorkload(FIXTURE_DIRECTORY.resolve("scenario.toml"), graph);
        cluster.createCluster(1, 1);
        long parentId = completeRun(base);
        long forkId = startPaused("fork", parentId, "--tick", FORK_TICK, "--set", UNREACHABLE_TICK_COUNT);

        storeRunPage();
        storeModelRuns(graph);
        long largeRunId = startLargeStateRun();
        waitForLargeCheckpoint(largeRunId);
        // Cancelling a completed run changes nothing, but appends an entry.
        while (!hasFile("coordinator-1", "snapshot.")) {
            cluster.getClient().cancelRun(parentId);
        }
        // An interpreted worker keeps the histories of the unfinished runs short.
        cluster.killProcesses(List.of("worker-1"));
        cli.addJavaOption("-Xint");
        cluster.startProcesses(List.of("worker-1"));
        interruptRuns(forkId, largeRunId);
        writeArchive();
    }

    /** Stores a history that leaves the commit log, and enough runs after it that its record leaves too. */
    private void storeRunPage() throws Exception {
        Path graph = Files.move(importGraph("0,1\n", "--shards", 1), fixture.resolve("pair-graph"));
        Workload audit = copyWorkload(createAuditWorkload(graph).scenario(), graph);
        storeResults(completeRun(audit.withOverrides("ticks=6000", "model.period=1000")), Kind.COMPLETED, 6000, graph);
        Path sweep = writeFile(
                "sweep.toml",
                "scenario = '%s'\nreplicates = %d\nset = { ticks = 1 }\n"
                        .formatted(audit.scenario(), PAGE_RUN_COUNT + 8));
        cluster.runCommand("sweep", sweep, "--graph", graph, "--output", createPath("sweep"));
    }

    private void storeModelRuns(Path graph) throws Exception {
        Path weighted = Files.move(
                generateGraph(300, 2, "--profile", "regional", "--weighted"), fixture.resolve("weighted-graph"));
        Workload endemic = copyWorkload(loadExample("endemic", graph).scenario(), graph)
                .withOverrides("model.seeds.0.fraction=0.05");
        Workload realistic = copyWorkload(loadExample("realistic", weighted).scenario(), weighted)
                .withOverrides(
                        "model.seeds.0.fraction=0.05", "model.interventions.1.threshold={counters='I', on=20, off=5}");
        Workload covid = copyWorkload(loadExample("covid", weighted).scenario(), weighted)
                .withOverrides(
                        "model.seeds.0.fraction=0.05",
                        "model.seeds.1={tick=15, every=7, state='E', variant='alpha', count=2, among='S'}",
                        "model.interventions.0.tests_per_day=10",
                        "model.interventions.2.start=20",
                        "model.interventions.2.cases_per_day=2",
                        "model.interventions.4.start=25",
                        "model.interventions.4.doses_per_day=1");
        Path example = Cli.REPOSITORY.resolve("examples/custom-model");
        buildJar(example.resolve("src/main/java/org/example/adoption/AdoptionModel.java"), "adoption.jar");
        Workload adoption = copyWorkload(writeFile("adoption.toml", """
                seed = 42
                ticks = 1
                [model]
                jar = "adoption.jar"
                class = "org.example.adoption.AdoptionModel"
                initial_fraction = 0.05
                required_neighbors = 3
                max_delay = 1000
                """), graph);
        Workload audit = copyWorkload(createAuditWorkload(graph).scenario(), graph)
                .withOverrides("model.stride=200", "model.relay_permille=5");

        for (Workload workload : List.of(endemic, realistic, covid, adoption, audit)) {
            long runId = completeRun(workload.withOverrides("ticks=40", "snapshot_ticks=[" + SNAPSHOT_TICK + "]"));
            storeResults(runId, Kind.COMPLETED, SNAPSHOT_TICK, workload.graph());
            if (workload.equals(realistic)) {
                String closure = "model.interventions.2={type='closure', factor=0.5}";
                storeResults(completeFork(runId, closure), Kind.COMPLETED, 40, weighted);
            }
            if (workload.equals(realistic)) {
                Workload unfinished = workload.withOverrides(UNREACHABLE_TICK_COUNT, DAILY_SEED);
                pausedWorkloads.put(
                        startPaused("fork", runId, "--tick", 40, "--set", UNREACHABLE_TICK_COUNT, "--set", DAILY_SEED),
                        unfinished);
            } else if (workload.equals(covid)) { // The worker has slots for four runs.
                Workload unfinished = workload.withOverrides(UNREACHABLE_TICK_COUNT);
                pausedWorkloads.put(startPaused("run", unfinished.listArguments(), "--detach"), unfinished);
            }
        }

        long campaignsId = completeRun(covid.withOverrides(
                "ticks=40",
                "snapshot_ticks=[" + SNAPSHOT_TICK + "]",
                "model.seeds.2={state='R', fraction=0.2}",
                "model.seeds.3={tick=5, state='E', among='S', count=20}",
                "model.interventions.5={type='vaccination', vaccine='mrna', start=30, from='S', doses_per_day=5}"));
        storeResults(campaignsId, Kind.COMPLETED, SNAPSHOT_TICK, weighted);
        storeResults(completeFork(campaignsId, "seed=43"), Kind.COMPLETED, 40, weighted);
    }

    private long startLargeStateRun() throws Exception {
        String edges = IntStream.range(0, 2250)
                .mapToObj(index -> 2 * index + "," + (2 * index + 1) + "\n")
                .collect(Collectors.joining());
        Path graph = Files.move(importGraph(edges, "--shards", 1), fixture.resolve("large-state-graph"));
        buildJar(FIXTURE_DIRECTORY.resolve("LargeStateModel.java"), "large-state.jar");
        String scenario = UNREACHABLE_TICK_COUNT + "\n[model]\njar = 'large-state.jar'\nclass = 'LargeStateModel'\n";
        Workload workload = copyWorkload(writeFile("large-state.toml", scenario), graph);
        long runId = startPaused("run", workload.listArguments(), "--detach");
        pausedWorkloads.put(runId, workload);
        return runId;
    }

    /** The run is paused most of the time, which keeps its history short until its changes are old enough for a checkpoint. */
    private void waitForLargeCheckpoint(long runId) throws Exception {
        Polling.waitUntil("a checkpoint of the large state", () -> {
            advanceRun(runId);
            Thread.sleep(3000);
            return getCheckpointTick(runId) > 1;
        });
    }

    /** Kills the processes at a time when each unfinished run has checkpoints and later committed ticks. */
    private void interruptRuns(long forkId, long largeRunId) throws Exception {
        List<Long> runIds = new ArrayList<>(pausedWorkloads.keySet());
        runIds.remove(largeRunId);
        runIds.add(forkId);
        for (long runId : runIds) {
            Polling.waitUntil("checkpoints of run " + runId, () -> {
                advanceRun(runId);
                Thread.sleep(1000);
                return getCheckpointTick(runId) > 50;
            });
        }
        runIds.add(largeRunId);
        List<Integer> ticks = new ArrayList<>();
        for (long runId : runIds) {
            ticks.add(cluster.getClient().setPaused(runId, false).committedTick());
        }
        for (int index = 0; index < runIds.size(); index++) {
            waitForCommitAfter(runIds.get(index), ticks.get(index));
        }
        cluster.killProcesses(List.of("worker-1"));
        for (Map.Entry<Long, Workload> entry : pausedWorkloads.entrySet()) {
            Workload workload = entry.getValue();
            storedRuns.add(new StoredRun(
                    entry.getKey(),
                    Kind.PAUSED,
                    cluster.getClient().setPaused(entry.getKey(), true).committedTick(),
                    fixture.relativize(workload.scenario()).toString(),
                    fixture.relativize(workload.graph()).toString(),
                    workload.overrides()));
        }
        Files.writeString(
                fixture.resolve("committed-tick"),
                Integer.toString(cluster.getClient().getRun(forkId).committedTick()));
        cluster.killProcesses(List.of("coordinator-1"));
    }

    private void advanceRun(long runId) throws Exception {
        waitForCommitAfter(runId, cluster.getClient().setPaused(runId, false).committedTick());
        cluster.getClient().setPaused(runId, true);
    }

    private void waitForCommitAfter(long runId, int tick) throws Exception {
        Polling.waitUntil(
                "a commit after tick " + tick,
                () -> cluster.getClient().getRun(runId),
                run -> run.committedTick() > tick);
    }

    private int getCheckpointTick(long runId) throws IOException {
        return cluster.getClient().getShards(runId).stream()
                .mapToInt(ShardStatus::checkpointTick)
                .min()
                .orElse(-1);
    }

    private boolean hasFile(String processName, String namePart) throws IOException {
        return Directories.listTree(cluster.getDataDirectory(processName)).stream()
                .anyMatch(file -> String.valueOf(file.getFileName()).contains(namePart));
    }

    private Workload copyWorkload(Path scenario, Path graph) throws IOException {
        return new Workload(Files.copy(scenario, fixture.resolve(scenario.getFileName())), graph, List.of());
    }

    private void buildJar(Path source, String name) throws IOException {
        Files.move(ModelJars.buildJar(source, createPath("jar")), fixture.resolve(name));
    }

    private long completeRun(Workload workload) throws Exception {
        return Long.parseLong(
                cluster.runCommand("run", workload.listArguments()).strip());
    }

    private long completeFork(long parentId, String override) throws Exception {
        String runId = cluster.runCommand("fork", parentId, "--tick", SNAPSHOT_TICK, "--set", override)
                .strip();
        cluster.runCommand("wait", runId);
        return Long.parseLong(runId);
    }

    /** Runs a command that prints the id of a new run, and pauses that run as soon as it exists. */
    private long startPaused(Object... arguments) throws Exception {
        List<Long> oldIds = listRunIds();
        Cli.Invocation command = cluster.startCommand(arguments);
        long runId = Polling.waitUntil(
                        "the new run",
                        () -> listRunIds().stream()
                                .filter(id -> !oldIds.contains(id))
                                .toList(),
                        ids -> !ids.isEmpty())
                .getFirst();
        cluster.getClient().setPaused(runId, true);
        assertEquals(runId, Long.parseLong(command.waitForExit(0).stdout().strip()));
        return runId;
    }

    private List<Long> listRunIds() throws IOException {
        return cluster.getClient().listRuns().stream().map(RunStatus::runId).toList();
    }

    private void storeResults(long runId, Kind kind, int exportTick, Path graph) throws Exception {
        assertEquals(RunState.COMPLETED, cluster.getClient().getRun(runId).state());
        var run = new StoredRun(
                runId, kind, exportTick, "", fixture.relativize(graph).toString(), List.of());
        Path results = run.getResultDirectory(fixture);
        cluster.runCommand("results", runId, "--output", results);
        cluster.runCommand("export", runId, "--tick", exportTick, "--output", results.resolve("state.csv"));
        for (Path file : Directories.listFiles(results, "")) {
            if (!file.toString().endsWith(".csv")) {
                Directories.deleteTree(file);
            }
        }
        storedRuns.add(run);
    }

    private void writeArchive() throws IOException {
        StoredRun.writeList(fixture, storedRuns);
        Files.writeString(fixture.resolve("cluster-id"), cluster.readClusterId());
        for (String name : PROCESS_NAMES) {
            Directories.copyTree(cluster.getDataDirectory(name), fixture.resolve(name));
        }
        for (Path file : Directories.listTree(fixture)) {
            if (file.toString().endsWith(".lock")) {
                Files.delete(file); // Ratis writes the host name into its lock file.
            }
        }
        assertNoPathOrToken();
        Path archive = FIXTURE_DIRECTORY.resolve("cluster-" + System.getProperty("fixtureVersion") + ".zip");
        Files.deleteIfExists(archive);
        try (FileSystem zip = FileSystems.newFileSystem(archive, Map.of("create", true))) {
            Directories.copyTree(fixture, zip.getPath("/fixture"));
        }
    }

    private void assertNoPathOrToken() throws IOException {
        List<String> forbiddenTexts = List.of(
                directory.toString(),
                Cli.REPOSITORY.toString(),
                cluster.readClusterFile().token(),
                "PRIVATE KEY");
        for (Path file : Directories.listTree(fixture)) {
            String content = Files.isRegularFile(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
            assertFalse(forbiddenTexts.stream().anyMatch(content::contains), file::toString);
        }
    }
}
